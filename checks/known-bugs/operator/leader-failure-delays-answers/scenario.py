"""With the default election timeout, the leader is paused between an event's acknowledgement and its report."""

import signal
import threading

from cluster import run_scenario, wait_until
from faults import find_leader, measure_delay


def check_delay(cluster, _):
    peers = ",".join(f"{node_id}=127.0.0.1:{cluster.get_port(node_id) + 20}" for node_id in cluster.coordinator_ids)
    for node_id in cluster.coordinator_ids:
        cluster.start_process("coordinator", node_id, ["--site-listen", f"127.0.0.1:{cluster.get_port(node_id) + 10}", "--peers", peers])
    cluster.start_site("s1")
    cluster.initialize_cluster()
    for pause_after_s in (0.8, 1.2, 0.6, 1.0):
        cluster.wait_until_ready("s1", *cluster.coordinator_ids)
        # This ends just after a report, so the next event waits for most of a tick.
        wait_until("a delay below 2 s without a fault", lambda: measure_delay(cluster, "c1") < 2)
        leader_id = find_leader(cluster)
        timer = threading.Timer(pause_after_s, cluster.processes[leader_id].send_signal, [signal.SIGSTOP])
        timer.start()
        delay_s = measure_delay(cluster, next(node_id for node_id in cluster.coordinator_ids if node_id != leader_id))
        timer.join()
        cluster.processes[leader_id].send_signal(signal.SIGCONT)
        if delay_s > 2:
            return False, f"expected: a delay of at most 2 s; actual: {delay_s:.1f} s"
    return True, "no failover delayed an event by over 2 s"


run_scenario(check_delay, coordinator_count=3)
