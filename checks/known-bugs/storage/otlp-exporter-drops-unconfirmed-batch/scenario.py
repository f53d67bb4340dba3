"""An OTLP exporter sends a batch while the link to the only mirror is cut. The site's disk is then lost."""

import shutil

from cluster import run_scenario, wait_until
from otlp import RETRYABLE_STATUSES, create_body, export_logs
from proxy import TcpProxy


def check_delivery(cluster, _):
    site = cluster.sites[0]
    proxy_port = site.http_port + 102
    proxy = TcpProxy(proxy_port, site.http_port + 2)
    site.options[-1] = f"127.0.0.1:{proxy_port}"
    cluster.start()
    wait_until(lambda: export_logs(site.http_port, create_body("/first")) == 200, "the first acknowledgement")
    proxy.drops_requests = True
    body = create_body("/second")
    status = export_logs(site.http_port, body)
    site.stop()
    shutil.rmtree(site.data_directory)
    proxy.drops_requests = False
    site.start().wait_until_ready()
    if status in RETRYABLE_STATUSES:
        wait_until(lambda: export_logs(site.http_port, body) == 200, "the retry is acknowledged")
    watermark = site.request("GET", "/v1/status")[1]["watermark"]
    return watermark == 2, "both records are saved", f"status={status}, and then watermark={watermark}"


run_scenario(check_delivery, mirror_count=1)
