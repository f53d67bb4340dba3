"""A site runs briefly with a fast clock, gives an event that time, and restarts later with the right clock."""

import os
import signal
import time

from cluster import HarnessError, get_counts, parse_time_ms, run_scenario, sleep_until
from faults import create_clock_environment, create_ranking

CLOCK_ERROR_S = 25


def check_event_time(cluster, _):
    cluster.start_cluster({"s1": []})
    create_ranking(cluster, "hot", window=f"{CLOCK_ERROR_S}s", step="1s")
    cluster.wait_for_answer("/v1/rankings/hot", "a live answer", lambda answer: answer["sites"] and answer["status"] == "live")
    cluster.send_events("s1", {"/checked": 1})
    cluster.stop_node("s1")
    cluster.environment = dict(os.environ, **create_clock_environment(CLOCK_ERROR_S))
    cluster.start_site("s1")
    cluster.wait_until_ready("s1")
    given_time_ms = cluster.send_events("s1", {"/mistimed": 1})["time_ms"]
    true_time_ms = round(time.time() * 1000)
    cluster.stop_node("s1", signal.SIGKILL)
    sleep_until(given_time_ms / 1000 + 1)  # The wrong time is then in the past, and so plausible.
    cluster.environment = dict(os.environ)
    cluster.start_site("s1")
    cluster.wait_until_ready("s1")
    if time.time() * 1000 > true_time_ms + (2 * CLOCK_ERROR_S - 5) * 1000:
        raise HarnessError("the restart took nearly as long as the window")

    def get_excess_ms(answer):
        return parse_time_ms(answer["sites"][0]["window_start"]) - true_time_ms

    answer = cluster.wait_for_answer("/v1/rankings/hot", "a live window that starts after the event", lambda found: (
        found["status"] == "live" and found["sites"][0]["watermark"] == 2 and get_excess_ms(found) > 3000))
    return "/mistimed" not in get_counts(answer), (
        f"expected: a live answer omits an event from {get_excess_ms(answer)} ms before window_start;"
        f" actual: counts={get_counts(answer)}, with a time that is wrong by {given_time_ms - true_time_ms} ms")


run_scenario(check_event_time)
