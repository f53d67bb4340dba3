"""Replaces replicas under new ids by the steps of docs/operations.md, with and without a failure during the change."""

import contextlib
import itertools
import json
import subprocess
import time
from collections.abc import Iterator
from functools import partial
from urllib.parse import urlsplit

from api import call_node, get_json, open_connection, send_request
from cluster import LAUNCHER, Node, wait_until
from faults import Faults, FaultTable

PORT_OFFSET = 20  # Replica n uses three ports from 20 + 3n. `edgetopk cluster` leaves 30 to 99 free.
COMMAND_TIMEOUT_SECONDS = 30.0  # Above the 25 s after which the leader answers 504.
DETECTION_SECONDS = 3.0  # Above the age of the leader's view of its peers.


def get_raft_address(node: Node) -> str:
    return dict(peer.split("=") for peer in node.get_option("--peers").split(","))[node.id]


def format_peers(nodes: list[Node]) -> str:
    return ",".join(f"{node.id}={get_raft_address(node)}" for node in nodes)


def get_member_ids(node: Node) -> set[str]:
    return {replica["id"] for replica in get_json(node.url, "/v1/status").get("replicas", [])}


class MembershipFaults(Faults):
    def create_faults(self) -> FaultTable:
        self.replica_numbers = itertools.count(len(self.cluster.coordinators) + 1)
        self.base_port = urlsplit(self.cluster.coordinators[0].url).port or 0
        faults: FaultTable = {"refused membership changes": self.send_refused_changes}
        for target in ("leader", "everything"):
            faults[f"kill {target}"] = partial(self.restart_target, target)
        for target in ("dead follower", "follower", "leader"):
            faults[f"replace {target}"] = partial(self.replace_replica, target)
            phases = ("catch-up", "addition") if target == "follower" else ("addition",)
            for action, victim, phase in itertools.product(("kill", "pause"), ("leader", "new replica"), phases):
                name = f"replace {target}, {action} {victim} at {phase}"
                faults[name] = partial(self.replace_replica, target, action, victim, phase)
        return faults

    def create_replica(self, peers: list[Node]) -> Node:
        """Returns a stopped replica with a new id, certificate and ports, which lists itself and `peers`."""
        number, template = next(self.replica_numbers), self.cluster.coordinators[0]
        port = self.base_port + PORT_OFFSET + 3 * number
        data_directory = template.data_directory.with_name(f"c{number}")
        node = Node(f"c{number}", f"http://127.0.0.1:{port}", 0, data_directory, list(template.command))
        tls_directory = data_directory.with_name("tls")
        subprocess.check_output([LAUNCHER, "certs", "--dir", tls_directory, "--coordinator", node.id])
        node.set_option("--id", node.id)
        node.set_option("--data-dir", str(data_directory))
        node.set_option("--tls-dir", str(tls_directory / node.id))
        node.set_option("--listen", f"127.0.0.1:{port}")
        node.set_option("--site-listen", f"127.0.0.1:{port + 1}")
        node.set_option("--peers", f"{node.id}=127.0.0.1:{port + 2}")
        node.set_option("--peers", format_peers([*peers, node]))
        return node

    def start_replica(self, node: Node) -> None:
        self.cluster.start_nodes([node])
        wait_until(lambda: call_node(node.url, "/healthz")[0] == 200, f"/healthz of {node.id}")

    def write_log(self, line: str) -> None:
        with open(self.cluster.directory / "membership.log", "a") as log:
            print(f"{self.history.intervals[-1].name}: {line}", file=log)

    @contextlib.contextmanager
    def start_command(self, members: list[Node]) -> Iterator[subprocess.Popen[bytes]]:
        """Runs `replicas set` during the block, and then waits for its exit."""
        command = [str(LAUNCHER), "replicas", "set", "--url", ",".join(node.url for node in members), format_peers(members)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
            try:
                yield process
                output, _ = process.communicate(timeout=2 * COMMAND_TIMEOUT_SECONDS)
                self.write_log(f"exit code {process.returncode}, {output.decode().strip()}")
            finally:
                process.kill()

    def run_command(self, members: list[Node]) -> bool:
        with self.start_command(members) as process:
            pass
        return process.returncode == 0

    def replace_replica(self, target: str, action: str = "", victim: str = "", phase: str = "") -> None:
        [old] = self.select_nodes(target)
        dead_nodes = [old] if target == "dead follower" else []
        self.cluster.kill_nodes(dead_nodes)
        kept = [node for node in self.cluster.coordinators if node is not old]
        new = self.create_replica(kept)
        members = [*kept, new]
        self.cluster.coordinators.append(new)
        self.start_replica(new)
        self.clients.start_pollers(new)
        leader = self.cluster.find_leader()
        with self.start_command(members) as process:
            if action:
                # No sleep between the polls, because a step takes milliseconds.
                while process.poll() is None and not has_reached_phase(phase, leader, new):
                    pass
                self.interrupt_change(action, leader if victim == "leader" else new, dead_nodes)
        if process.returncode != 0:
            wait_until(lambda: self.run_command(members), "`replicas set` to succeed")
        self.check_membership(members)
        time.sleep(2.0)  # The pollers still read from the removed replica.
        self.retire_replica(old)

    def interrupt_change(self, action: str, victim: Node, dead_nodes: list[Node]) -> None:
        if action == "pause":
            victim.pause_process()
        else:
            self.cluster.kill_nodes([victim])
        time.sleep(self.random.uniform(3.0, 4.5))
        self.write_log(str({node.id: sorted(get_member_ids(node)) for node in self.cluster.get_responsive_coordinators()}))
        if action == "pause":
            victim.resume_process()
        for node in self.cluster.coordinators:  # Like a service manager. A replica also exits when it sees its removal.
            if not node.is_running() and node not in dead_nodes:
                self.start_replica(node)
        if action == "kill" and dead_nodes:
            # The docs prescribe this for a replica with an intact disk that waits for a peer that is gone.
            time.sleep(DETECTION_SECONDS)
            if get_json(victim.url, "/v1/status").get("role") == "recovering":
                reply = call_node(victim.url, "/v1/admin/force-recovery", b"", {"Content-Type": "application/json"})
                self.write_log(f"force-recovery of {victim.id}: {reply}")

    def check_membership(self, members: list[Node]) -> None:
        actual, expected = get_member_ids(self.cluster.find_leader()), {node.id for node in members}
        if actual and actual != expected:  # Empty if that leader has just left.
            evidence = f"the leader lists {sorted(actual)}, expected {sorted(expected)}"
            self.report_violation("membership", f"{evidence} in {self.history.intervals[-1].name}")
        wait_until(lambda: all(get_member_ids(node) == expected for node in members), f"the membership {sorted(expected)}")

    def retire_replica(self, old: Node) -> None:
        """Stops `old`, requires reports from the sites with their old options, and then updates every node's."""
        old.is_removed = True
        with contextlib.suppress(ProcessLookupError):
            self.cluster.kill_nodes([old] if old.is_running() else [])
        members = self.cluster.coordinators
        members.remove(old)
        for node in members:
            node.set_option("--peers", format_peers(members))
        for site in self.cluster.sites:
            self.wait_for_report(site)
            site.set_option("--coordinators", ",".join(node.get_option("--site-listen") for node in members))
        self.cluster.kill_nodes(self.cluster.sites)
        self.cluster.start_nodes(self.cluster.sites)

    def send_refused_changes(self) -> None:
        members = self.cluster.coordinators
        foreign = self.create_replica([])
        self.require_refusal([*members, foreign], "a replica that does not answer")
        try:
            self.start_replica(foreign)
            self.require_refusal([*members, foreign], "a replica of another group")
        finally:
            self.cluster.kill_nodes([foreign])
        [follower] = self.select_nodes("follower")
        self.cluster.kill_nodes([follower])
        time.sleep(DETECTION_SECONDS)
        self.require_refusal([self.cluster.find_leader(), follower], "no reachable majority")
        self.cluster.start_nodes([follower])
        self.check_membership(members)

    def require_refusal(self, members: list[Node], description: str) -> None:
        body = json.dumps({"replicas": {node.id: get_raft_address(node) for node in members}}).encode()
        with contextlib.closing(open_connection(self.cluster.find_leader().url, COMMAND_TIMEOUT_SECONDS)) as connection:
            status, reply = send_request(connection, "/v1/admin/replicas", body, {"Content-Type": "application/json"})
        self.write_log(f"{description}: {status} {reply!r}")
        if status != 409:
            self.report_violation("membership", f"{description}: expected 409, got {status} {reply!r}")


def has_reached_phase(phase: str, leader: Node, new: Node) -> bool:
    """`catch-up` begins when `new` hears from the leader, and `addition` when the leader lists it as a member."""
    if phase == "addition":
        return new.id in get_member_ids(leader)
    return bool(get_json(new.url, "/v1/status").get("leader"))
