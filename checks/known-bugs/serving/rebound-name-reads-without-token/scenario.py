"""Sends what a browser sends for a page whose own DNS name leads to a server with --allow-insecure-http and no token."""
from cluster import run_check, send_request


def check_read(cluster, _):
    cluster.extra_arguments = {"c1": ["--allow-insecure-http"]}
    cluster.start()
    headers = {"Host": "rebound.example", "User-Agent": "Mozilla/5.0", "Referer": "http://rebound.example/"}
    status = send_request(cluster.get_port("c1"), "GET", "/v1/rankings", headers=headers)[0]
    if status not in (200, 403):
        raise RuntimeError(f"the read has status={status}")
    return status == 403, f"expected: status=403; actual: status={status}"


run_check(check_read, coordinator_count=1, site_count=1)
