"""The request of an OTLP/HTTP exporter, and the statuses after which the OTLP specification lets it retry."""

import json
import time

from cluster import send_request

NETWORK_ERROR = 0
RETRYABLE_STATUSES = (NETWORK_ERROR, 429, 502, 503, 504)


def create_body(key):
    record = {"timeUnixNano": str(time.time_ns()), "attributes": [{"key": "key", "value": {"stringValue": key}}]}
    return json.dumps({"resourceLogs": [{"scopeLogs": [{"logRecords": [record]}]}]})


def export_logs(port, body, timeout_s=30):
    """Returns the status."""
    return send_request(port, "POST", "/v1/logs", body, {"Content-Type": "application/json"}, timeout_s)[0]
