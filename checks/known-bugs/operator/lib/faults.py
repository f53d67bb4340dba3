"""Backups, second processes, wrong clocks and other faults for a Cluster."""

import glob
import json
import shutil
import signal
import subprocess
import time

from cluster import HarnessError, find_site, poll_until, send_request, wait_until


def copy_running_node(cluster, node_id, directory_name):
    """A copy of a paused process's directory is an atomic snapshot."""
    cluster.processes[node_id].send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    shutil.copytree(cluster.get_path(node_id), cluster.get_path(directory_name))
    cluster.processes[node_id].send_signal(signal.SIGCONT)


def restore_directory(cluster, node_id, directory_name):
    shutil.rmtree(cluster.get_path(node_id))
    shutil.move(cluster.get_path(directory_name), cluster.get_path(node_id))


def start_second_process(cluster, *arguments):
    """Starts s1 again, on the directory and port of s2, with a direct link to c1."""
    address = f"127.0.0.1:{cluster.get_port('c1') + 10}"
    cluster.start_process("site", "s2", ["--coordinators", address, *arguments], certified_id="s1")


def is_acknowledged(cluster, site_id, key, timeout_s):
    """Repeats a batch of one event, which counts once, until it gets 200."""
    headers = {"Producer-Id": key, "Producer-Sequence": "1"}
    return bool(poll_until(
        lambda: send_request(cluster.get_port(site_id), "POST", "/v1/events", key + "\n", headers)[0] == 200, timeout_s))


def post_body(cluster, site_id, body, content_type="text/plain"):
    """Repeats the batch after 429 and 503, and returns the last (status, reply)."""
    def post_once():
        reply = send_request(cluster.get_port(site_id), "POST", "/v1/events", body, {"Content-Type": content_type}, 60)
        return reply if reply[0] not in (429, 503) else None
    return wait_until(f"a reply from {site_id}", post_once)


def send_keys(cluster, site_id, keys):
    status, reply = post_body(cluster, site_id, "".join(key + "\n" for key in keys))
    if status != 200:
        raise HarnessError(f"site {site_id} answered status={status} body={reply}")
    return reply


def create_ranking(cluster, name, **definition):
    wait_until(f"ranking {name} is created", lambda: send_request(
        cluster.get_port("c1"), "PUT", f"/v1/admin/rankings/{name}", json.dumps(definition))[0] in (200, 201))


def wait_for_settled_site(cluster, site_id, ranking_name="default"):
    """Returns an answer in which a restarted site is fresh or log_lost. Its earlier process is stale after the sleep."""
    time.sleep(3)
    return cluster.wait_for_answer(f"/v1/rankings/{ranking_name}", f"{site_id} is fresh or log_lost", lambda answer: (
        (site := find_site(answer, site_id)) and (site["state"] == "log_lost" or not site["stale"])))


def is_serving_or_exited(cluster, node_id):
    return cluster.processes[node_id].poll() is not None or send_request(cluster.get_port(node_id), "GET", "/readyz")[0] == 200


def create_clock_environment(offset_s):
    """Returns the variables that shift a process's wall clock by offset_s."""
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        raise HarnessError("libfaketime is not installed")
    return {"LD_PRELOAD": libraries[0], "FAKETIME": f"{offset_s:+d}", "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0"}


def drop_packets(*matches):
    """Adds a firewall rule for each nftables match, in the case's own network namespace."""
    rules = "".join(f"{match} drop; " for match in matches)
    subprocess.run(["nft", f"table inet faults {{ chain input {{ type filter hook input priority 0; {rules}}}; }}"], check=True)


def find_leader(cluster):
    return wait_until("s1 has a leader", lambda: send_request(cluster.get_port("s1"), "GET", "/v1/status")[1].get("leader"))


def measure_delay(cluster, replica_id):
    """Returns the seconds from an acknowledgement by s1 to the first answer of replica_id that counts the event."""
    watermark = cluster.send_events("s1", {"/a": 1})["watermark"]
    start_time = time.monotonic()

    def is_counted():
        status, answer = send_request(cluster.get_port(replica_id), "GET", "/v1/topk", timeout_s=2)
        return status == 200 and (find_site(answer, "s1") or {}).get("watermark") == watermark

    wait_until(f"watermark={watermark} at {replica_id}", is_counted, 90)
    return time.monotonic() - start_time


def start_coordinator_with_clock(cluster, offset_s):
    environment = cluster.environment
    cluster.environment = {**environment, **create_clock_environment(offset_s)}
    cluster.start_coordinator("c1")
    cluster.environment = environment


def restart_coordinator(cluster):
    cluster.stop_node("c1")
    cluster.start_coordinator("c1")
    cluster.wait_until_ready("c1")


def start_cluster_with_clock(cluster, site_ids, offset_s):
    """Starts a cluster in which only the coordinator's clock is shifted by offset_s."""
    start_coordinator_with_clock(cluster, offset_s)
    for site_id in site_ids:
        cluster.start_site(site_id, [])
    cluster.initialize_cluster()
    cluster.wait_until_ready(*site_ids, "c1")


def send_records(cluster, site_id, records):
    status, reply = post_body(cluster, site_id, "".join(json.dumps(record) + "\n" for record in records), "application/x-ndjson")
    if status != 200:
        raise HarnessError(f"site {site_id} answered status={status} body={reply}")


def retain_fields(cluster, fields):
    cluster.run_admin_command("records", "retain", "--fields", fields)


def start_query(cluster, **fields):
    status, body = send_request(cluster.get_port("c1"), "POST", "/v1/queries", json.dumps({"from": "20m", **fields}))
    if status != 200:
        raise HarnessError(f"the query {fields} got status={status} body={body}")
    return f"/v1/queries/{body['id']}"


def wait_for_total(cluster, ranking_name, total):
    return cluster.wait_for_answer(f"/v1/rankings/{ranking_name}", f"{ranking_name} has total={total}", lambda answer: answer["total"] == total)
