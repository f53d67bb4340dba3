"""A firewall drops every packet of the leader's site port, and passes Raft."""

from cluster import run_scenario, wait_until
from faults import drop_packets, find_leader, measure_delay


def check_delay(cluster, _):
    cluster.start_cluster({"s1": []})
    wait_until("a delay below 2 s without the fault", lambda: measure_delay(cluster, "c1") < 2)
    port = cluster.get_port(find_leader(cluster)) + 10
    drop_packets(f"th dport {port}", f"th sport {port}")
    delay_s = measure_delay(cluster, "c1")
    return delay_s <= 2, f"expected: a delay of at most 2 s; actual: {delay_s:.1f} s"


run_scenario(check_delay, coordinator_count=3)
