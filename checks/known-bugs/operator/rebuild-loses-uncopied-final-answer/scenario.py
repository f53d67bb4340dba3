"""Every coordinator disk is lost while the leader copies a large final answer to the sites."""

import random
import time

from cluster import create_time_zone, format_time, poll_until, run_scenario, send_request, sleep_until, wait_until
from faults import create_ranking


def check_final_answer(cluster, _):
    cluster.start_cluster({"s1": []})
    period_end_s = int(time.time()) + 12
    create_ranking(cluster, "hourly", window="hour", k=1000, grace="0s", time_zone=create_time_zone(period_end_s))
    cluster.wait_for_watermarks("hourly", {"s1": 0})
    generator = random.Random(1)  # The keys' 500 kB take 8 s to copy.
    cluster.send_events("s1", {"/" + generator.randbytes(500).hex(): 1 for _ in range(1000)}, (period_end_s - 5) * 1000)
    sleep_until(period_end_s)
    path = f"/v1/rankings/hourly/history?period={format_time(period_end_s - 5)}"
    final_answer = cluster.wait_for_answer(path, "a final answer", lambda answer: answer["final"])
    time.sleep(2)  # The site deletes the closed period's counts.

    cluster.rebuild_cluster(["s1"])
    cluster.wait_for_answer("/v1/rankings/hourly", "a live answer", lambda answer: answer["status"] == "live")
    poll_until(lambda: (cluster.find_json(path) or {}).get("final"), 20)
    status, answer = wait_until("200 or 404", lambda: (
        (reply := send_request(cluster.get_port("c1"), "GET", path))[0] in (200, 404) and reply))
    expected = f"expected: final=True total={final_answer['total']} as before"
    if status == 404:
        return False, f"{expected}; actual: {answer}"
    return answer["final"] and answer["ranking"] == final_answer["ranking"], (
        f"{expected}; actual: final={answer['final']} total={answer['total']}")


run_scenario(check_final_answer)
