"""One element of a JSON array has a field name beyond the limit. As NDJSON, only that record is rejected."""
import json

from cluster import HarnessError, run_check, send_request


def check_batch(cluster, is_control):
    cluster.start()
    records = [{"key": "/a"}, {"key": "/b", "x" * 1025: 1}, {"key": "/c"}]
    body, content_type = ("\n".join(map(json.dumps, records)), "x-ndjson") if is_control else (json.dumps(records), "json")
    status, reply = send_request(cluster.get_port("s1"), "POST", "/v1/events", body, {"Content-Type": f"application/{content_type}"})
    if status not in (200, 400):
        raise HarnessError(f"the batch has status={status}")
    return status == 200, f"expected: status=200; actual: status={status} {reply}"


run_check(check_batch, coordinator_count=1, site_count=1)
