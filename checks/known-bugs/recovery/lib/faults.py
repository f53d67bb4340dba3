"""Bandwidth limits on loopback, load threads, and set-up steps that the scenarios share. Needs a network namespace."""

import base64
import os
import threading
import time

from cluster import HarnessError, log_step, run_tool, wait_until


class BandwidthLimiter:
    """Limits the TCP traffic to a port. Each port has its own queue of 50 ms."""

    def __init__(self, cluster):
        if len(run_tool("ip", "-o", "link", "show", "up").splitlines()) > 1:
            raise HarnessError("the scenario changes the loopback device, so it needs its own network namespace")
        run_tool("ip", "link", "set", "lo", "mtu", 1500, "gso_max_segs", 1)
        run_tool("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
        cluster.cleanup_actions.append(lambda: run_tool("tc", "qdisc", "del", "dev", "lo", "root"))
        self.class_ids = {}

    def set_rate(self, port, rate_kbit, direction="dport"):
        is_new = (port, direction) not in self.class_ids
        class_id = self.class_ids.setdefault((port, direction), f"1:{len(self.class_ids) + 1}")
        run_tool("tc", "class", "replace", "dev", "lo", "parent", "1:", "classid", class_id, "htb", "rate", f"{rate_kbit}kbit",
                 "burst", max(3000, rate_kbit), "cburst", max(3000, rate_kbit), "quantum", 1514)
        run_tool("tc", "qdisc", "replace", "dev", "lo", "parent", class_id, "bfifo", "limit", max(9000, rate_kbit * 50 // 8))
        if is_new:
            run_tool("tc", "filter", "add", "dev", "lo", "parent", "1:", "protocol", "ip", "u32", "match", "ip", "protocol", 6, "0xff",
                     "match", "ip", direction, port, "0xffff", "flowid", class_id)


def start_periodic_task(cluster, action, interval_s):
    """Calls `action` every `interval_s` until the returned event is set or the cluster closes."""
    stop_event = threading.Event()

    def run():
        while not stop_event.is_set():
            start_s = time.monotonic()
            action()
            stop_event.wait(max(0, interval_s - (time.monotonic() - start_s)))

    threading.Thread(target=run, daemon=True).start()
    cluster.cleanup_actions.append(stop_event.set)
    return stop_event


def create_random_key(length):
    return base64.urlsafe_b64encode(os.urandom(length)).decode()[:length]


def post_until_saved(site, records):
    wait_until(lambda: site.post_records(records)[0] == 200, f"a batch at {site.node_id}")


def fill_large_ranking(cluster, key_count, key_length):
    """Creates the ranking `large` with k=key_count, which adds about key_count * key_length bytes to a replica's snapshot."""
    cluster.create_ranking("large", key=["url"], weight="bytes", k=key_count)
    records = [{"key": "a", "url": create_random_key(key_length), "bytes": 1000 * (index + 1)} for index in range(key_count)]
    for start in range(0, key_count, 500):
        post_until_saved(cluster.sites[0], records[start:start + 500])

    def is_complete():
        answer = cluster.get_json("/v1/rankings/large")
        return answer and answer["status"] == "live" and len(answer["ranking"]) == key_count
    wait_until(is_complete, "a live answer of ranking large", 180)


def list_snapshots(replica):
    """Returns {log index: size in bytes}."""
    try:
        return {int(path.name.rsplit("_", 1)[1]): path.stat().st_size for path in replica.data_directory.rglob("sm/snapshot.*")
                if path.name.rsplit("_", 1)[1].isdigit()}
    except OSError:
        return {}


def erase_raft_log(cluster, replicas):
    """Deletes a temporary ranking, and waits until `replicas` have replaced their Raft log with a snapshot."""
    create_and_delete_ranking(cluster)
    time.sleep(28)
    wait_until(lambda: all(list_snapshots(replica) for replica in replicas), "the snapshots")
    log_step("snapshots:", {replica.node_id: list_snapshots(replica) for replica in replicas})


def create_and_delete_ranking(cluster):
    """Stands for a ranking with `--ttl`, or one that an operator removes. It counts nothing."""
    cluster.create_ranking("temporary", key=["other"])
    cluster.delete_ranking("temporary")
    log_step("deleted a ranking")
