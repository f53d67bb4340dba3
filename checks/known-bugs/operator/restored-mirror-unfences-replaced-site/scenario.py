"""A site is replaced, and its only mirror is then restored from a backup. The old process acknowledges again."""

import signal

from cluster import HarnessError, TcpProxy, run_scenario, send_request, wait_until
from faults import copy_running_node, is_acknowledged, restore_directory, start_second_process


def check_fencing(cluster, _):
    mirror_port, proxy_port = cluster.get_port("s1.m1") + 50, cluster.base_port + 498
    mirror_proxy = TcpProxy(proxy_port, mirror_port)
    cluster.add_proxies("s1")
    cluster.start_mirror("s1.m1")
    cluster.start_cluster({"s1": ["--mirror", f"127.0.0.1:{proxy_port}"]})
    cluster.send_events("s1", {"/first": 1})
    cluster.wait_for_watermarks("default", {"s1": 1})
    copy_running_node(cluster, "s1.m1", "backup")
    mirror_proxy.set_connected(False)
    cluster.set_link_connected("s1", False)
    start_second_process(cluster, "--mirror", f"127.0.0.1:{mirror_port}")
    if not is_acknowledged(cluster, "s2", "/successor", 90):
        raise HarnessError("the successor acknowledges nothing")
    # The pause keeps the successor from reaching the restored mirror first.
    cluster.processes["s2"].send_signal(signal.SIGSTOP)
    cluster.stop_node("s1.m1", signal.SIGKILL)
    restore_directory(cluster, "s1.m1", "backup")
    cluster.start_mirror("s1.m1")
    wait_until("the mirror listens", lambda: send_request(cluster.get_port("s1.m1"), "GET", "/healthz")[0] == 200)
    mirror_proxy.set_connected(True)
    has_acknowledged = is_acknowledged(cluster, "s1", "/replaced", 30)
    return not has_acknowledged, (
        f"expected: the replaced process acknowledges no event that its successor lacks; actual: acknowledged={has_acknowledged}")


run_scenario(check_fencing)
