"""A site whose only ranking has a window of 10 s gets new keys while the coordinator is down."""

import itertools
import time

from cluster import run_scenario, wait_until

TIMEOUT_S = 35


def check_expiry(cluster, _):
    site = cluster.sites[0]
    cluster.start()
    cluster.create_ranking("hot", window="10s")
    cluster.delete_ranking("default")
    batch_numbers = itertools.count()

    def send_batch():
        batch = next(batch_numbers)
        site.post_events("".join(f"/{number}/{batch}/".ljust(200, "x") + "\n" for number in range(2000)))
        return {path for pattern in ("ranking-*", "shared-*") for path in site.data_directory.glob(pattern) if path.suffix != ".tmp"}

    wait_until(lambda: (cluster.get_answer("hot") or {}).get("sites"), "the site counts the ranking")
    time.sleep(2)
    cluster.coordinator.stop()
    first_runs = wait_until(send_batch, "the first spill")
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline:
        runs = send_batch()
        time.sleep(0.3)
    # A run's name ends with its first and its end spill, and a merged run keeps the first.
    first_spills = {path.name.rpartition("-")[0] for path in first_runs}
    old_runs = [path.name for path in runs if path.name.rpartition("-")[0] in first_spills]
    if old_runs:
        cluster.coordinator.start()
        wait_until(lambda: not any(path.name in old_runs for path in send_batch()), "their deletion with a coordinator")
    return not old_runs, f"the first spill is deleted within {TIMEOUT_S} s", f"{len(runs)} runs, with {old_runs}, until the coordinator returned"


run_scenario(check_expiry, site_options=["--memory-limit", "16MiB"])
