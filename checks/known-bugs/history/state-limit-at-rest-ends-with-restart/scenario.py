"""A ranking at rest stays at state_limit although its proof fits the entry limit: a coordinator restart alone proves it.

The control sends one event every 2 s after the last burst, so that the counts are not at rest.
"""
import json
import pathlib
import time

from cluster import run_scenario

K = 10
ENTRY_LIMIT = 400


def wait_for_live_answer(cluster, total, timeout_s):
    deadline = time.monotonic() + timeout_s
    while True:
        answer = cluster.read_json("/v1/topk")
        if (answer["status"] == "live" and answer["total"] == total) or time.monotonic() > deadline:
            return answer
        time.sleep(0.2)


def check_progress(cluster, is_control):
    cluster.extra_arguments["c1"] = ["--max-tracked-entries", str(ENTRY_LIMIT), "--k", str(K)]
    cluster.start_all()
    cluster.send_admin_request("DELETE", "/rankings/default")
    cluster.send_admin_request("PUT", "/rankings/default", {"k": K, "weight": "w"})
    total = 0
    for burst in json.loads(pathlib.Path(__file__).with_name("bursts.json").read_text()):
        for site_id, weights in burst.items():
            cluster.send_records(site_id, [{"key": f"/{key}", "w": weight} for key, weight in weights])
            total += sum(weight for _, weight in weights)
        answer = wait_for_live_answer(cluster, total, 8)
        time.sleep(2)
    if answer["total"] == total:
        return True, "the last burst was proved"
    for _ in range(30 if is_control else 0):
        cluster.send_records("s1", [{"key": "/0", "w": 1}])
        total += 1
        if wait_for_live_answer(cluster, total, 2)["total"] == total:
            return True, "single events ended state_limit"
    answer = wait_for_live_answer(cluster, total, 30)
    if answer["total"] == total:
        return True, "state_limit ended by itself"
    if answer.get("blocked_reason") != "state_limit":
        return True, f"the ranking is late with blocked_reason={answer.get('blocked_reason')}"
    cluster.stop_node("c1")
    cluster.start_node("c1")
    if wait_for_live_answer(cluster, total, 15)["total"] != total:
        return True, "the proof does not fit after a restart either"
    return False, (f"expected: state_limit only if the proof needs more than {ENTRY_LIMIT} entries; actual: blocked_reason="
                   f"{answer.get('blocked_reason')} for 38 s, and live after a restart of the coordinator"
                   " with the same limit and events")


run_scenario(check_progress, 1, 2)
