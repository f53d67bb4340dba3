"""A site with a wrong clock is stale in a windowed ranking, and fresh in `default`."""

import os
import re

from cluster import poll_until, run_scenario, wait_until
from faults import create_clock_environment, create_ranking


def check_metric(cluster, _):
    cluster.start_cluster({"s1": []})
    create_ranking(cluster, "hot", window="5m")
    cluster.environment = dict(os.environ, **create_clock_environment(30))
    cluster.start_site("s2", [])
    cluster.wait_until_ready("s2")

    def is_stale_only_in_window():
        states = [[site["stale"] for site in cluster.read_json(f"/v1/rankings/{name}")["sites"]] for name in ("default", "hot")]
        return states == [[False, False], [False, True]]

    def get_metric():
        return float(re.search(r'edgetopk_site_late\{.*"s2".*\} (\S+)', cluster.read_json("/metrics"))[1])

    wait_until("s2 is stale only in hot", is_stale_only_in_window)
    is_reported = poll_until(get_metric, 3)
    wait_until("s2 is still stale only in hot", is_stale_only_in_window)
    return is_reported, f"expected: edgetopk_site_late=1 for s2; actual: {is_reported or 0}"


run_scenario(check_metric)
