#!/usr/bin/env python3
"""Prints each key that enters a ranking, as a cache pre-warmer would fetch it.

Usage: watch_entries.py RANKING COORDINATOR_URL...
It follows the current view, which also advances while sites are down.
After a reconnect, every ranked key enters again. For HTTPS, set SSL_CERT_FILE=ca.crt and EDGETOPK_TOKEN.
"""

import http.client
import itertools
import json
import os
import sys
import time
import urllib.error
import urllib.request


def print_entry(rank: int, key: str) -> None:
    """Exits if the output fails, as when its reader has ended. The caller would take that for a lost connection."""
    try:
        print(rank, json.dumps(key), flush=True)
    except OSError as error:
        sys.exit(f"cannot write to standard output: {error}")


def print_entries(coordinator_url: str, ranking: str) -> None:
    request = urllib.request.Request(f"{coordinator_url}/v1/rankings/{ranking}/current/stream?changes=true")
    if token := os.environ.get("EDGETOPK_TOKEN"):
        request.add_header("Authorization", f"Bearer {token}")
    with urllib.request.urlopen(request, timeout=5) as response:  # A healthy stream has a heartbeat every second.
        for line in response:
            if line.startswith(b"data:") and line.endswith(b"\n"):
                for entry in json.loads(line.removeprefix(b"data:"))["entered"]:
                    print_entry(entry["rank"], entry["key"])


if __name__ == "__main__":
    for url in itertools.cycle(sys.argv[2:]):
        try:
            print_entries(url, sys.argv[1])
        except (OSError, http.client.HTTPException) as error:
            if isinstance(error, urllib.error.HTTPError) and error.code < 500 and error.code != 429:
                sys.exit(error.read().decode())
            print(f"{url}: {error}", file=sys.stderr)
        time.sleep(0.2)
