"""A path drops the large packets of the Raft connections from the leader to its followers."""

import random
import time

from cluster import run_scenario, wait_until
from faults import drop_packets, find_leader, measure_delay, send_keys


def check_delay(cluster, _):
    cluster.start_cluster({"s1": []})
    wait_until("a delay below 2 s without the fault", lambda: measure_delay(cluster, "c1") < 2)
    leader_id = find_leader(cluster)
    follower_ids = [node_id for node_id in cluster.coordinator_ids if node_id != leader_id]
    drop_packets(*(f"tcp dport {cluster.get_port(node_id) + 20} meta length > 1400" for node_id in follower_ids))
    start_time = time.monotonic()
    key = "/" + random.Random(1).randbytes(1000).hex()
    send_keys(cluster, "s1", [key, key[::-1]])
    # All nodes have one address, so the rule affects the next leader too, and the answer's delay is at least this.
    wait_until("the leader is replaced", lambda: find_leader(cluster) != leader_id, 120)
    delay_s = time.monotonic() - start_time
    return delay_s <= 2, f"expected: another leader within 2 s; actual: {delay_s:.1f} s"


run_scenario(check_delay, coordinator_count=3)
