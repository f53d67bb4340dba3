"""Full disks: each node's data directory is on a tmpfs of its own, which a filler file takes up."""

import contextlib
import ctypes
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from cluster import Node, wait_until
from faults import FaultTable
from ranking_faults import RankingFaults

CLONE_NEWNS = 0x20000
FULL_SECONDS = 8.0
CAPACITY_BYTES = 4 << 30  # A tmpfs takes memory only for its files.


def can_mount() -> bool:
    return subprocess.run(["unshare", "--mount", "true"], stderr=subprocess.DEVNULL).returncode == 0


def enter_mount_namespace() -> None:
    """The later mounts are seen by this thread and its children alone, and end with them."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS):
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


def set_capacity(mount_point: Path, byte_count: int) -> bool:
    return subprocess.run(["mount", "-o", f"remount,size={byte_count}", mount_point]).returncode == 0


class FullDiskFaults(RankingFaults):
    def prepare_cluster(self) -> None:
        enter_mount_namespace()
        nodes = self.cluster.get_nodes()
        self.cluster.kill_nodes(nodes)
        for node in nodes:
            mount_point = self.get_mount_point(node)
            mount_point.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={CAPACITY_BYTES}", "tmpfs", mount_point], check=True)
            node.data_directory = shutil.copytree(node.data_directory, mount_point / "data")
            node.set_option("--data-dir", str(node.data_directory))
        self.cluster.start_nodes(nodes)
        self.cluster.wait_until_ready()
        super().prepare_cluster()

    def create_faults(self) -> FaultTable:
        faults: FaultTable = {}
        for target in ("site", "mirror", "leader", "follower", "everything"):
            faults[f"full disk of {target}"] = partial(self.fill_target, target, lambda nodes: None)
        for target in ("site", "everything"):
            faults[f"full disk of {target}, kill"] = partial(self.fill_target, target, self.restart_nodes)
        faults["full disk of site, ranking created and deleted"] = partial(self.fill_target, "site", self.create_and_delete)
        return faults

    def get_mount_point(self, node: Node) -> Path:
        return self.cluster.directory / f"{node.id}.disk"

    @contextlib.contextmanager
    def fill_disk(self, node: Node) -> Iterator[None]:
        mount_point = self.get_mount_point(node)
        wait_until(lambda: set_capacity(mount_point, shutil.disk_usage(mount_point).used + (8 << 20)), "a smaller tmpfs")
        with contextlib.suppress(OSError), open(mount_point / "filler", "wb", buffering=0) as filler:
            while filler.write(bytes(1 << 20)):
                pass
        yield
        set_capacity(mount_point, CAPACITY_BYTES)
        (mount_point / "filler").unlink()

    def fill_target(self, target: str, inject_fault: Callable[[list[Node]], None]) -> None:
        nodes = self.select_nodes(target)
        with contextlib.ExitStack() as stack:
            for node in nodes:
                stack.enter_context(self.fill_disk(node))
            time.sleep(FULL_SECONDS / 2)
            inject_fault(nodes)
            time.sleep(FULL_SECONDS / 2)
        if exited_ids := [node.id for node in nodes if not node.is_running()]:
            raise RuntimeError(f"the nodes {exited_ids} exited on a full disk")

    def restart_nodes(self, nodes: list[Node]) -> None:
        self.cluster.kill_nodes(nodes)
        self.cluster.start_nodes(nodes)

    def create_and_delete(self, nodes: list[Node]) -> None:
        lifetime = self.create_ranking("changing", self.definitions["recent"], is_undisturbed=False)
        time.sleep(3.0)
        self.delete_ranking(lifetime)
