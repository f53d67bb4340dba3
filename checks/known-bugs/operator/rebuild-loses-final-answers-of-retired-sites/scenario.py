"""The only site of a regional ranking is retired, and every coordinator disk is then lost while another site runs."""

import time

from cluster import Cluster, create_time_zone, format_time, poll_until, run_scenario
from faults import create_ranking


def check_final_answer(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_cluster({"s1": ["--label", "region=eu"], "s2": []})
    period_end_s = int(time.time()) + 20
    create_ranking(cluster, "eu", window="hour", grace="0s", time_zone=create_time_zone(period_end_s), sites={"region": "eu"})
    cluster.send_events("s1", {"/a": 3}, (period_end_s - 5) * 1000)
    path = f"/v1/rankings/eu/history?period={format_time(period_end_s - 5)}"
    cluster.wait_for_answer(path, "a final answer", lambda answer: answer["final"])
    time.sleep(8)  # The leader copies the answer to the sites.
    if not is_control:
        cluster.stop_node("s1")
        cluster.retire_site("s1")

    cluster.rebuild_cluster(["s1", "s2"] if is_control else ["s2"])
    cluster.read_json("/v1/topk")
    is_restored = bool(poll_until(lambda: (cluster.find_json(path) or {}).get("final"), 20))
    return is_restored, f"expected: the final answer as before; actual: is_restored={is_restored}"


run_scenario(check_final_answer)
