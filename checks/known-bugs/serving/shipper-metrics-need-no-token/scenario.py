"""A shipper serves its metrics on every address of this network namespace, without HTTPS or a token. A node refuses to."""
from pathlib import Path

from cluster import run_check, send_request, wait_until


def check_metrics(cluster, _):
    cluster.start()
    log_path = Path(cluster.directory, "keys.txt")
    log_path.write_text("/a\n")
    port = cluster.base_port + 50
    cluster.start_process("ship", [
        cluster.program, "ship", "--url", f"http://127.0.0.1:{cluster.get_port('s1')}", "--format", "keys", "--follow",
        "--state-dir", f"{cluster.directory}/state", "--metrics-listen", f"0.0.0.0:{port}", str(log_path)])
    outcome = wait_until(lambda: send_request(port, "GET", "/metrics")[0] if cluster.is_running("ship") else "exit", 60, "the metrics")
    return outcome != 200, f"expected: a refusal; actual: {outcome} {cluster.read_log('ship')[-200:]!r}"


run_check(check_metrics, coordinator_count=1, site_count=1)
