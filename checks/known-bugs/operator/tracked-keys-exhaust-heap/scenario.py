"""The default entry limit ignores the heap and the keys' length. Both are scaled: 256 MiB, and keys of 8,000 bytes."""

from pathlib import Path

from cluster import HarnessError, run_scenario, wait_until
from faults import send_keys

BATCH_COUNT = 12
BATCH_KEY_COUNT = 2000


def check_heap(cluster, _):
    cluster.environment["EDGETOPK_JAVA_OPTS"] = "-Xmx256m -XX:NewSize=32m -XX:MaxNewSize=32m"
    cluster.start_coordinator("c1")
    del cluster.environment["EDGETOPK_JAVA_OPTS"]
    site_ids = ("s1", "s2")
    for site_id in site_ids:
        cluster.start_process("site", site_id, [
            "--coordinators", f"127.0.0.1:{cluster.get_port('c1') + 10}", "--link-kbit", "1000000"])
    cluster.initialize_cluster()
    cluster.wait_until_ready(*site_ids)
    for batch in range(BATCH_COUNT):
        for site_id in site_ids:
            send_keys(cluster, site_id, (f"/{number}/{batch}/{site_id}/".ljust(8000, "x") for number in range(BATCH_KEY_COUNT)))

    def has_ended():
        answer = cluster.find_json("/v1/topk") or {}
        return (cluster.processes["c1"].poll() is not None or answer.get("blocked_reason") == "state_limit"
                or answer.get("total") == 2 * BATCH_COUNT * BATCH_KEY_COUNT)

    wait_until("a proof, state_limit, or the coordinator's exit", has_ended, 180)
    if cluster.processes["c1"].poll() is None:
        return True, "the coordinator keeps running"
    if "OutOfMemoryError" not in Path(cluster.get_path("c1.log")).read_text():
        raise HarnessError("the coordinator exited for another reason")
    return False, "expected: a proof, or state_limit; actual: the coordinator exited with OutOfMemoryError"


run_scenario(check_heap)
