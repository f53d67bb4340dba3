"""Starts `edgetopk cluster`, and signals and restarts the processes of its cluster.json."""

import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from api import call_node, get_json
from history import Interval
from history import Json

LAUNCHER = Path(__file__).resolve().parents[2] / "bin" / "edgetopk"
Result = TypeVar("Result")


def wait_until(condition: Callable[[], Result], description: str, timeout: float = 45.0) -> Result:
    """Returns the first true result of `condition`."""
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout of {timeout} s while waiting for {description}")
        time.sleep(0.1)
    return result


def wait_for_json(url: str, path: str) -> Json:
    """Repeats a GET until it gets 200. A node that is starting, or that takes part in an election, gives none."""
    return wait_until(lambda: get_json(url, path), f"{path} of {url}")


@dataclass
class Node:
    id: str
    url: str
    pid: int
    data_directory: Path
    command: list[str]
    process: subprocess.Popen[bytes] | None = None
    paused: bool = False
    is_removed: bool = False

    def get_option(self, name: str) -> str:
        return self.command[self.command.index(name) + 1]

    def set_option(self, name: str, value: str) -> None:
        self.command[self.command.index(name) + 1] = value

    def is_running(self) -> bool:
        return self.process.poll() is None if self.process else Path(f"/proc/{self.pid}").exists()

    def pause_process(self) -> None:
        os.kill(self.pid, signal.SIGSTOP)
        self.paused = True

    def resume_process(self) -> None:
        os.kill(self.pid, signal.SIGCONT)
        self.paused = False

    def copy_directory(self, destination: Path) -> None:
        """Takes a crash-consistent copy of the data directory while the process is stopped."""
        self.pause_process()
        time.sleep(0.3)  # System calls in progress complete after SIGSTOP.
        shutil.copytree(self.data_directory, destination)
        self.resume_process()

    def replace_directory(self, source: Path | None) -> None:
        """Replaces the data directory with `source`, or with an empty one if `source` is None."""
        shutil.rmtree(self.data_directory)
        if source:
            source.rename(self.data_directory)
        else:
            self.data_directory.mkdir()


class Cluster:
    def __init__(self, directory: Path, arguments: list[str]) -> None:
        self.directory = directory
        self.coordinators: list[Node] = []
        self.sites: list[Node] = []
        self.mirrors: list[Node] = []
        self.restarts: list[Interval] = []
        self.exit_times: dict[str, float] = {}
        with open(directory / "cluster.log", "ab") as log:
            command = [str(LAUNCHER), "cluster", "--data-dir", str(directory / "data"), *arguments]
            self.launcher = subprocess.Popen(command, stdout=log, stderr=log)

    def load_nodes(self) -> None:
        path = self.directory / "data" / "cluster.json"
        wait_until(lambda: path.exists() or self.launcher.poll() is not None, str(path), 120.0)
        description = json.loads(path.read_text())
        self.coordinators, self.sites, self.mirrors = (
            [Node(n["id"], n["url"], n["pid"], Path(n["data_dir"]), n["command"]) for n in description.get(role, [])]
            for role in ("coordinators", "sites", "mirrors")
        )

    def get_nodes(self) -> list[Node]:
        return self.coordinators + self.sites + self.mirrors

    def kill_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            os.kill(node.pid, signal.SIGKILL)
            node.paused = False
        wait_until(lambda: not any(node.is_running() for node in nodes), "the killed processes to exit")
        self.exit_times |= {node.id: time.monotonic() for node in nodes}

    def start_nodes(self, nodes: list[Node]) -> None:
        start_time = time.monotonic()
        for node in nodes:
            with open(self.directory / f"{node.id}.restarted.log", "ab") as log:
                node.process = subprocess.Popen(node.command, stdout=log, stderr=log)
            node.pid = node.process.pid
            self.restarts.append(Interval(node.id, self.exit_times.pop(node.id, start_time), start_time))

    def get_responsive_coordinators(self) -> list[Node]:
        return [node for node in self.coordinators if node.is_running() and not node.paused]

    def find_leader(self) -> Node:
        leaders: list[Node] = []

        def collect_leaders() -> list[Node]:
            nodes = self.get_responsive_coordinators()
            leaders.extend(node for node in nodes if get_json(node.url, "/v1/status").get("role") == "leader")
            return leaders

        wait_until(collect_leaders, "a leader")
        return leaders[0]

    def get_answer(self) -> Json:
        answers = (get_json(node.url, "/v1/topk") for node in self.get_responsive_coordinators())
        return next((answer for answer in answers if answer), {})

    def wait_for_answer(self, condition: Callable[[Json], bool] = bool, description: str = "an answer") -> Json:
        """Returns the answer that met `condition`, because a second read can get 503."""
        return wait_until(lambda: answer if (answer := self.get_answer()) and condition(answer) else {}, description)

    def get_site_entry(self, site: Node) -> Json:
        return next((entry for entry in self.get_answer().get("sites", []) if entry["id"] == site.id), {})

    def run_admin_command(self, path: str, body: Json | None = None) -> None:
        """Repeats a command while it gets 503, which guarantees that nothing changed."""

        def send_command() -> bool:
            payload = json.dumps(body).encode() if body else b""
            url = self.find_leader().url
            status, reply = call_node(url, f"/v1/admin/{path}", payload, {"Content-Type": "application/json"})
            if status == 409 and not path.endswith("retire") or status == 400:
                raise RuntimeError(f"admin command {path} got {status} {reply!r}")
            # After 504 or a timeout the outcome is unknown, and the caller waits for the effect.
            return status not in (409, 503)

        wait_until(send_command, f"admin command {path}")

    def wait_until_ready(self) -> None:
        for node in self.get_nodes():
            wait_until(lambda: call_node(node.url, "/readyz")[0] == 200, f"/readyz of {node.id}")
        for site in self.sites if self.mirrors else []:
            wait_until(
                lambda: {m["state"] for m in get_json(site.url, "/v1/mirrors").get("mirrors", [])} == {"in_sync"},
                f"the mirrors of {site.id} to be in_sync",
            )

    def stop_cluster(self) -> None:
        for node in self.get_nodes():
            if node.paused:
                node.resume_process()
            if node.process:
                node.process.kill()
                node.process.wait()
        self.launcher.terminate()
        self.launcher.wait()
