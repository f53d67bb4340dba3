"""The default ranking, which is over all time, gets three equal rounds of single-use keys. The control repeats the first round."""

import contextlib
import random

from cluster import run_scenario, wait_until

ROUND_COUNT = 3
BATCH_COUNT = 100
BATCH_KEY_COUNT = 5000


def measure_directory_bytes(directory):
    byte_count = 0
    for path in directory.iterdir():
        with contextlib.suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return byte_count


def check_disk_use(cluster, is_control):
    site = cluster.sites[0]
    cluster.start()
    sizes = []
    for round_index in range(ROUND_COUNT):
        generator = random.Random(0 if is_control else round_index)
        for batch_index in range(BATCH_COUNT):
            body = "".join(generator.randbytes(64).hex() + "\n" for _ in range(BATCH_KEY_COUNT))
            sequence = round_index * BATCH_COUNT + batch_index + 1
            wait_until(lambda: site.post_events(body, "keys", sequence)[0] == 200, "a batch")
        sizes.append(measure_directory_bytes(site.data_directory))
    return sizes[-1] < 2 * sizes[0], "the data directory stops growing", f"bytes after each round: {sizes}"


run_scenario(check_disk_use)
