"""A burst of new keys in the only ranking, a window of 20 s, fills the only mirror's disk. The control fills the site's disk instead."""

import os
import random
import subprocess

from cluster import HarnessError, poll_until, run_scenario

TIMEOUT_S = 75


def check_recovery(cluster, full_node):
    site = cluster.sites[0]
    cluster.start()
    cluster.delete_ranking("default")
    cluster.create_ranking("default", window="20s", k=1)
    generator = random.Random(1)
    for sequence in range(1, 400):
        body = "/hot\n" * 100 + "".join(generator.randbytes(100).hex() + "\n" for _ in range(2000))
        if site.post_events(body, "burst", sequence)[0] != 200:
            break
    else:
        raise HarnessError("the burst did not fill the disk")
    expected = "the site acknowledges batches again once the burst has left the window"
    is_recovered = poll_until(lambda: site.post_events(body, "burst", sequence)[0] == 200, TIMEOUT_S, interval_s=1)
    statistics = os.statvfs(full_node.data_directory)
    usage = f"total={cluster.get_answer()['total']}, and {full_node.node_id} has free_bytes={statistics.f_bavail * statistics.f_frsize}"
    if is_recovered:
        return True, expected, f"status=200; {usage}"
    return False, expected, f"after {TIMEOUT_S} s: {site.post_events(body, 'burst', sequence)}; {usage}"


def check_on_small_disk(cluster, is_control):
    node = cluster.sites[0] if is_control else cluster.mirrors[0]
    node.data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=40m", "tmpfs", node.data_directory], check=True)
    try:
        return check_recovery(cluster, node)
    finally:
        node.stop()
        subprocess.run(["umount", node.data_directory])


run_scenario(check_on_small_disk, mirror_count=1)
