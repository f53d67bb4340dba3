"""A site is replaced while it reaches the leader and not its mirror. The mirror's disk is then restored from a backup."""

import runpy
import shutil
import signal
import time
from pathlib import Path

from cluster import Node, poll_until, run_scenario, wait_until

# Unlike the proxy of this part, this one closes its connections when its link is cut.
TcpProxy = runpy.run_path(str(Path(__file__).parents[2] / "operator/lib/cluster.py"))["TcpProxy"]


def check_fence(cluster, is_control):
    old_site, mirror = cluster.sites[0], cluster.mirrors[0]
    port = old_site.http_port
    new_site = Node(cluster, "s1", "site", port + 20, list(old_site.options))
    new_site.data_directory, new_site.log_path = cluster.directory / "s1-new", cluster.directory / "s1-new.log"
    old_mirror_proxy, new_mirror_proxy = TcpProxy(port + 22, port + 2), TcpProxy(port + 23, port + 2)
    leader_proxy = TcpProxy(port + 24, cluster.coordinator.http_port + 1)
    old_site.options[-1], new_site.options[-1] = f"127.0.0.1:{port + 22}", f"127.0.0.1:{port + 23}"
    old_site.options[1] = f"127.0.0.1:{port + 24}"
    cluster.start()
    cluster.nodes.append(new_site)
    wait_until(lambda: old_site.post_events("/a\n", "producer", 1)[0] == 200, "the first acknowledgement")
    time.sleep(3)
    mirror.send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    shutil.copytree(mirror.data_directory, cluster.directory / "backup")
    mirror.send_signal(signal.SIGCONT)

    old_mirror_proxy.set_connected(False)
    new_site.start()
    wait_until(lambda: "another process" in str(new_site.request("GET", "/readyz")), "the leader refuses the new process")
    new_mirror_proxy.set_connected(False)
    mirror.stop()
    if not is_control:
        shutil.rmtree(mirror.data_directory)
        shutil.move(cluster.directory / "backup", mirror.data_directory)
    wait_until(lambda: old_site.get_mirror_states() != ["in_sync"], "the old process loses the mirror")
    mirror.start()
    old_mirror_proxy.set_connected(True)
    wait_until(lambda: old_site.get_mirror_states() in (["in_sync"], ["superseded"]), "the mirror's state")
    leader_proxy.set_connected(False)
    is_acknowledged = old_site.post_events("/b\n" * 50, "producer", 2)[0] == 200
    print(f"old process: mirrors={old_site.get_mirror_states()} is_acknowledged={is_acknowledged}")
    old_site.stop()
    new_mirror_proxy.set_connected(True)

    expected_total = 51 if is_acknowledged else 1
    wait_until(lambda: new_site.get_mirror_states() in (["in_sync"], ["conflict"], ["unverified"]), "the mirror of the new process")
    time.sleep(5)
    poll_until(lambda: (cluster.get_answer() or {}).get("total") == expected_total, 15)
    answer = wait_until(cluster.get_answer, "an answer")
    return answer["total"] == expected_total or answer["status"] != "live", f"total={expected_total}, or a flag", (
        f"total={answer['total']} status={answer['status']} sites={answer['sites']} mirrors={new_site.get_mirror_states()}")


run_scenario(check_fence, mirror_count=1)
