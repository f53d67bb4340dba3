"""A period that waits for a site closes without its events if the site is retired right after its successful merge."""

import json
import signal
import time

from cluster import HarnessError, create_time_zone, format_time, get_counts, run_scenario, send_request, sleep_until


def put_ranking(cluster, definition):
    status, body = send_request(cluster.get_port("c1"), "PUT", "/v1/admin/rankings/hourly", json.dumps(definition))
    if status != 200:
        raise HarnessError(f"PUT answered status={status} body={body}")


def check_final_answer(cluster, is_control):
    cluster.start_cluster({"s1": [], "s2": []})
    boundary_s = int(time.time()) + 20
    put_ranking(cluster, {"window": "hour", "grace": "0s", "time_zone": create_time_zone(boundary_s)})
    cluster.send_events("s1", {"/a": 30})
    cluster.send_events("s2", {"/b": 50})
    cluster.wait_for_watermarks("hourly", {"s1": 30, "s2": 50})
    cluster.stop_node("s2", signal.SIGKILL)
    if time.time() > boundary_s:
        raise HarnessError("the set-up ended after the period's boundary")
    sleep_until(boundary_s + 3)
    path = f"/v1/rankings/hourly/history?period={format_time(boundary_s - 1)}"
    cluster.wait_for_answer(path, "the period waits for s2 alone", lambda answer: answer["awaited_sites"] == ["s2"])

    print(cluster.merge_directory("s2", "s1").stdout, end="")
    if is_control:
        time.sleep(4)
    status, body = send_request(cluster.get_port("c1"), "POST", "/v1/admin/sites/s2/retire")
    if status != 200:
        raise HarnessError(f"retire answered status={status} body={body}")
    final = cluster.wait_for_answer(path, "the answer is final", lambda answer: answer["final"])
    actual = f"counts={get_counts(final)} excluded_sites={final['excluded_sites']}"
    return get_counts(final) == {"/b": 50, "/a": 30}, (
        f"expected: s2 was merged before the period closed, so its 50 events are in the final answer; actual: {actual}")


run_scenario(check_final_answer)
