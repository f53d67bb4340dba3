"""`rankings create` with a new --k also resets the omitted --grace, which closes a period that was within its grace."""

import time

from cluster import HarnessError, create_time_zone, format_time, get_counts, poll_until, run_scenario, sleep_until

DEFAULT_GRACE_S = 60


def check_grace_is_kept(cluster, is_control):
    cluster.start_cluster({"s1": []})
    boundary_s = int(time.time()) + 15
    create = ["rankings", "create", "hourly", "--window", "hour", "--time-zone", create_time_zone(boundary_s)]
    options = ["--grace", "30m", "--exact-counts"]
    cluster.run_admin_command(*create, *options)
    if time.time() > boundary_s:
        raise HarnessError("the ranking was created after the period's boundary")
    print(cluster.run_admin_command(*create, "--k", "50", *(options if is_control else [])).stdout, end="")
    definition = next(
        ranking["definition"] for ranking in cluster.read_json("/v1/rankings")["rankings"]
        if ranking["name"] == "hourly")

    sleep_until(boundary_s + DEFAULT_GRACE_S + 3)
    cluster.send_events("s1", {"/backlog": 50}, (boundary_s - 1) * 1000)
    path = f"/v1/rankings/hourly/history?period={format_time(boundary_s - 1)}"
    final = poll_until(lambda: (answer := cluster.find_json(path)) and answer["final"] and answer, 6)
    return not final and definition["grace"] == "30m" and definition["exact_counts"], (
        f"expected: only k changes, so the period stays open for 30m; actual: grace={definition['grace']}"
        f" exact_counts={definition['exact_counts']}, " + (f"final with counts={get_counts(final)}" if final else "open"))


run_scenario(check_grace_is_kept)
