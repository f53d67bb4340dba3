"""Two concurrent PUTs change different settings of one ranking. The control sends them sequentially."""

import json
from concurrent.futures import ThreadPoolExecutor

from cluster import HarnessError, run_scenario, send_request

ROUND_COUNT = 10


def put_ranking(cluster, **settings):
    body = json.dumps({"window": "hour", **settings})
    status, reply = send_request(cluster.get_port("c1"), "PUT", "/v1/admin/rankings/hourly", body)
    if status != 200:
        raise HarnessError(f"PUT {body} answered status={status} body={reply}")


def read_settings(cluster):
    rankings = cluster.read_json("/v1/rankings")["rankings"]
    definition = next(ranking["definition"] for ranking in rankings if ranking["name"] == "hourly")
    return definition["k"], definition["grace"]


def check_concurrent_changes(cluster, is_control):
    cluster.start_cluster({"s1": []})
    changes = [{"k": 500}, {"grace": "30m"}]
    serial_results = []
    for ordered_changes in (changes, changes[::-1]):
        put_ranking(cluster, k=10, grace="1m")
        for change in ordered_changes:
            put_ranking(cluster, **change)
        serial_results.append(read_settings(cluster))
    anomalies = []
    with ThreadPoolExecutor(1 if is_control else 2) as executor:
        for _ in range(ROUND_COUNT):
            put_ranking(cluster, k=10, grace="1m")
            list(executor.map(lambda change: put_ranking(cluster, **change), changes))
            if (settings := read_settings(cluster)) not in serial_results:
                anomalies.append(settings)
    return not anomalies, (f"expected: (k, grace) in {serial_results} after two replies of 200; "
                           f"actual: {len(anomalies)} of {ROUND_COUNT} rounds gave {sorted(set(anomalies))}")


run_scenario(check_concurrent_changes)
