"""The reply to an OTLP exporter's request is lost, and the exporter repeats the request."""

from cluster import run_scenario, wait_until
from otlp import create_body, export_logs
from proxy import TcpProxy


def check_retry(cluster, _):
    site = cluster.sites[0]
    cluster.start()
    proxy_port = site.http_port + 100
    TcpProxy(proxy_port, site.http_port).drops_replies = True
    body = create_body("/a")
    export_logs(proxy_port, body, timeout_s=1)
    wait_until(lambda: (cluster.get_answer() or {}).get("total") == 1, "the first request is counted")
    wait_until(lambda: export_logs(site.http_port, body) == 200, "the retry is acknowledged")
    watermark = site.request("GET", "/v1/status")[1]["watermark"]
    return watermark == 1, "the one record is saved once", f"watermark={watermark}"


run_scenario(check_retry)
