"""A longer grace does not reach a period that still waits: it becomes final early, and omits events saved within the grace."""

import json
import signal
import time

from cluster import (
    HarnessError, create_time_zone, format_time, get_counts, run_scenario, send_request, sleep_until, wait_until)

LONG_GRACE_S = 25


def put_ranking(cluster, definition):
    status, body = send_request(cluster.get_port("c1"), "PUT", "/v1/admin/rankings/hourly", json.dumps(definition))
    if status != 200:
        raise HarnessError(f"PUT answered status={status} body={body}")


def check_longer_grace(cluster, is_control):
    cluster.start_cluster({"s1": [], "s2": []})
    boundary_s = int(time.time()) + 18
    definition = {"window": "hour", "time_zone": create_time_zone(boundary_s)}
    put_ranking(cluster, {**definition, "grace": "0s"})
    cluster.send_events("s1", {"/a": 10})
    cluster.wait_for_watermarks("hourly", {"s1": 10})
    cluster.stop_node("s2", signal.SIGKILL)
    if is_control:
        put_ranking(cluster, {**definition, "grace": f"{LONG_GRACE_S}s"})
    if time.time() > boundary_s:
        raise HarnessError("the set-up ended after the period's boundary")
    sleep_until(boundary_s + 4)
    path = f"/v1/rankings/hourly/history?period={format_time(boundary_s - 1)}"
    event_time_ms = (boundary_s - 1) * 1000
    cluster.send_events("s1", {"/late": 1}, event_time_ms)

    # The period is not final, because s2 is down.
    put_ranking(cluster, {**definition, "grace": f"{LONG_GRACE_S}s"})
    cluster.send_events("s1", {"/backlog": 50}, event_time_ms)
    wait_until("s2 is retired", lambda: (
        send_request(cluster.get_port("c1"), "POST", "/v1/admin/sites/s2/retire")[0] == 200))
    if time.time() > boundary_s + LONG_GRACE_S - 6:
        raise HarnessError("the set-up ended too near the end of the longer grace")
    final = cluster.wait_for_answer(path, "the answer is final", lambda answer: answer["final"])
    delay_s = time.time() - boundary_s
    return delay_s >= LONG_GRACE_S and get_counts(final).get("/backlog") == 50, (
        f"expected: final after {LONG_GRACE_S} s, with the 50 events that were saved within that grace;"
        f" actual: final after {delay_s:.0f} s, counts={get_counts(final)}")


run_scenario(check_longer_grace)
