"""A power loss leaves an old commit mark, which is never synced, and one byte of the last acknowledged frame is damaged."""

import signal
from pathlib import Path

from cluster import run_scenario, send_request, wait_until
from faults import is_serving_or_exited

KEY = "/last-acknowledged"


def check_damaged_frame(cluster, _):
    cluster.add_proxies("s1")
    cluster.start_cluster({"s1": []})
    cluster.send_events("s1", {"/a": 10})
    cluster.wait_for_watermarks("default", {"s1": 10})
    cluster.set_link_connected("s1", False)  # The power fails before the next report.
    directory = Path(cluster.get_path("s1"))
    old_mark = (directory / "commit-mark").read_bytes()
    cluster.send_events("s1", {KEY: 1})
    cluster.stop_node("s1", signal.SIGKILL)
    (directory / "commit-mark").write_bytes(old_mark)
    segment = max(directory.glob("log-*"))
    content = bytearray(segment.read_bytes())
    content[content.index(KEY.encode())] ^= 1
    segment.write_bytes(content)
    cluster.set_link_connected("s1", True)
    cluster.start_site("s1")
    wait_until("s1 serves or exits", lambda: is_serving_or_exited(cluster, "s1"))
    if cluster.processes["s1"].poll() is not None:
        return True, "the site refuses to start"
    watermark = send_request(cluster.get_port("s1"), "GET", "/v1/status")[1]["watermark"]
    return watermark == 11, f"expected: an error, or the acknowledged watermark=11; actual: ready, with watermark={watermark}"


run_scenario(check_damaged_frame)
