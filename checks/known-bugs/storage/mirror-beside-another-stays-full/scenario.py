"""A ranking fills one of two mirrors, and is then deleted. What remains would fit that disk. The control fills no disk."""

import json
import random
import subprocess

from cluster import poll_until, run_scenario, wait_until

DISK_MIB = 16
TIMEOUT_S = 60


def check_recovery(cluster):
    site = cluster.sites[0]
    cluster.start()
    cluster.create_ranking("clients", key=["client"])
    generator = random.Random(1)
    for sequence in range(1, 201):
        records = [{"key": generator.randbytes(10).hex(), "client": generator.randbytes(100).hex()} for _ in range(1000)]
        body = "\n".join(map(json.dumps, records))
        wait_until(lambda: site.post_events(body, "burst", sequence, "application/x-ndjson")[0] == 200, "a batch")
    cluster.delete_ranking("clients")
    is_recovered = poll_until(lambda: site.get_mirror_states() == ["in_sync", "in_sync"], TIMEOUT_S, interval_s=1)
    return bool(is_recovered), f"both mirrors are in_sync within {TIMEOUT_S} s", site.request("GET", "/v1/mirrors")[1]


def check_on_small_disk(cluster, is_control):
    mirror = cluster.mirrors[0]
    mirror.data_directory.mkdir()
    size_mib = 10 * DISK_MIB if is_control else DISK_MIB
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", mirror.data_directory], check=True)
    try:
        return check_recovery(cluster)
    finally:
        mirror.stop()
        subprocess.run(["umount", mirror.data_directory])


run_scenario(check_on_small_disk, mirror_count=2)
