"""A site has had 999 interrupted merges. Each is the first request of `edgetopk merge`, with another attempt id."""

import http.server
import json
import threading

from cluster import HarnessError, run_scenario, send_request

ATTEMPT_COUNT = 999
ID_FIELD = b"attemptId"


def record_first_step(cluster):
    """Runs the command against a proxy that forwards reads and refuses the first step, and returns that step."""
    steps = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            status, body = send_request(cluster.get_port("s1"), "GET", self.path)
            self.send_response(status)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

        def do_POST(self):
            steps.append(self.rfile.read(int(self.headers["Content-Length"])))
            self.send_error(400)

    port = cluster.base_port + 499
    with http.server.HTTPServer(("127.0.0.1", port), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        result = cluster.run_command("merge", "--url", f"http://127.0.0.1:{port}", cluster.get_path("s2"), must_succeed=False)
        server.shutdown()
    if not steps:
        raise HarnessError("the command sent no step: " + result.stderr)
    return steps[0]


def check_merge(cluster, _):
    cluster.start_cluster({"s1": [], "s2": []})
    cluster.send_events("s2", {"/b": 20})
    cluster.wait_for_watermarks("default", {"s2": 20})
    cluster.stop_node("s2")
    cluster.retire_site("s2")
    step = record_first_step(cluster)
    id_index = step.index(ID_FIELD) + len(ID_FIELD) + 2  # Within the CBOR integer, which is random and so has 8 bytes.
    for attempt in range(ATTEMPT_COUNT):
        body = step[:id_index] + attempt.to_bytes(2, "big") + step[id_index + 2:]
        status, reply = send_request(cluster.get_port("s1"), "POST", "/v1/admin/merge", body, {"Content-Type": "application/cbor"})
        if status != 200:
            raise HarnessError(f"attempt={attempt} gave status={status}: {reply}")
    result = cluster.merge_directory("s2", "s1", must_succeed=False)
    if result.returncode != 0 and "merge attempts" not in result.stderr:
        raise HarnessError(result.stderr)
    return result.returncode == 0, f"expected: the repeated merge succeeds; actual: {result.stderr.strip() or 'it does'}"


run_scenario(check_merge)
