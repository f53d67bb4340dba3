#!/usr/bin/env python3
"""Sends records to a site so that a retry counts once. Usage: send_records.py SITE_URL"""

import http.client
import json
import os
import sys
import time
import urllib.error
import urllib.request
import uuid


def send_batch(site_url: str, producer_id: str, sequence: int, records: list[dict[str, object]]) -> dict[str, object]:
    """Returns the acknowledgement. sequence is 1 for the producer's first batch, then one more for each."""
    headers = {"Content-Type": "application/x-ndjson", "Producer-Id": producer_id, "Producer-Sequence": str(sequence)}
    if token := os.environ.get("EDGETOPK_TOKEN"):
        headers["Authorization"] = f"Bearer {token}"
    body = "\n".join(json.dumps(record) for record in records).encode()
    request = urllib.request.Request(f"{site_url}/v1/events?key_field=host,path", body, headers)
    while True:
        try:
            with urllib.request.urlopen(request, timeout=30) as response:
                return json.load(response)
        except (OSError, http.client.HTTPException) as error:
            if isinstance(error, urllib.error.HTTPError) and error.code < 500 and error.code not in (408, 429):
                sys.exit(error.read().decode())
            print(f"retrying: {error}", file=sys.stderr)
            time.sleep(1)


if __name__ == "__main__":
    batch: list[dict[str, object]] = [
        {"host": "cdn.example", "path": "/a.mp4", "status": 200, "bytes": 4096},
        {"host": "cdn.example", "path": "/a.mp4", "status": 206, "bytes": 512},
        {"host": "cdn.example", "path": "/b.mp4", "status": 200, "bytes": 1024},
    ]
    print(send_batch(sys.argv[1], f"example-{uuid.uuid4()}", 1, batch))
