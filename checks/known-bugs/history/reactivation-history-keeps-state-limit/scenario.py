"""A ranking at rest stays at state_limit with free entries. A coordinator restart proves it.

It replays the bursts, pauses and changes of k in steps.json, up to the first that stays unproved. The order of the reports decides whether the stall occurs.
The control has an entry limit of 4,000.
"""
import json
import pathlib
import signal
import time

from cluster import run_scenario

ENTRY_LIMIT = 900


def wait_for_live_answer(cluster, total, k, timeout_s):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        answer = cluster.read_json("/v1/topk")
        if (answer["status"], answer["total"], answer["k"]) == ("live", total, k):
            return True
        time.sleep(0.2)
    return False


def check_progress(cluster, is_control):
    script = json.loads(pathlib.Path(__file__).with_name("steps.json").read_text())
    cluster.environment["EDGETOPK_JAVA_OPTS"] = "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
    cluster.extra_arguments["c1"] = ["--max-tracked-entries", str(4000 if is_control else ENTRY_LIMIT)]
    cluster.start_all()
    cluster.send_admin_request("DELETE", "/rankings/default")
    cluster.send_admin_request("PUT", "/rankings/default", {"k": script["k"], "weight": "w", "exact_counts": script["exact_counts"]})
    total = 0
    for step in script["steps"]:
        paused_id = step.get("lost")
        if step["action"] in ("k", "lower_k"):
            cluster.send_admin_request("PUT", "/rankings/default", {"k": step["k"], "weight": "w"})
        if paused_id:
            cluster.processes[paused_id].send_signal(signal.SIGSTOP)
        for site_id in sorted(cluster.site_ids, key=lambda candidate: candidate == paused_id):
            if site_id == paused_id:
                time.sleep(5)
                cluster.processes[site_id].send_signal(signal.SIGCONT)
            if weights := step["batches"].get(site_id):
                cluster.send_records(site_id, [{"key": f"/{key}", "w": weight} for key, weight in weights])
                total += sum(weight for _, weight in weights)
        k = step["k"]
        if not wait_for_live_answer(cluster, total, k, 20):
            break
    else:
        return True, "every burst was proved"
    reason = cluster.read_json("/v1/topk").get("blocked_reason")
    if reason != "state_limit":
        return True, f"the ranking is late with blocked_reason={reason}"
    entry_count = cluster.read_json("/v1/status")["statistics"]["tracked_entries"]
    cluster.stop_node("c1")
    cluster.start_node("c1")
    if not wait_for_live_answer(cluster, total, k, 10):
        return True, "the proof does not fit after a restart either"
    return False, (f"expected: a live answer; actual: blocked_reason={reason} for 20 s with {entry_count} of {ENTRY_LIMIT} entries,"
                   " and live after a restart of the coordinator")


run_scenario(check_progress, 1, 3)
