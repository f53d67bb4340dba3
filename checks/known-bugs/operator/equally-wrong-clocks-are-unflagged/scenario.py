"""The clocks of the coordinator and the site are ahead by the same amount."""

import os
import time

from cluster import parse_time_ms, run_scenario
from faults import create_clock_environment, create_ranking

CLOCK_ERROR_S = 120
WINDOW_S = 20


def check_window_start(cluster, _):
    cluster.environment = dict(os.environ, **create_clock_environment(CLOCK_ERROR_S))
    cluster.start_cluster({"s1": []})
    create_ranking(cluster, "hot", window=f"{WINDOW_S}s", step="1s")
    answer = cluster.wait_for_answer("/v1/rankings/hot", "an answer with a window", lambda found: (
        found["sites"] and "window_start" in found["sites"][0] and not found["sites"][0]["stale"]))
    error_s = parse_time_ms(answer["sites"][0]["window_start"]) / 1000 - (time.time() - WINDOW_S)
    return error_s < 2, f"expected: a fresh window starts {WINDOW_S} s ago; actual: it starts {error_s:.0f} s later"


run_scenario(check_window_start)
