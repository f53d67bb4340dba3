"""Rebuilds a data directory as a power loss could leave it, from the record that synced_state.c keeps."""

import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path
from random import Random

SECTOR_BYTES = 512


def compile_library(output_directory: Path) -> Path:
    library = output_directory / "synced_state.so"
    subprocess.run(["gcc", "-O2", "-Wall", "-shared", "-fPIC", "-o", library, Path(__file__).with_suffix(".c")], check=True)
    return library


def tear_content(synced: bytes, current: bytes, random: Random) -> bytes:
    """Takes each sector from either version, up to a size between theirs. A sector beyond `synced` may read as zeros."""
    if len(current) < len(synced):
        return random.choice([synced, current])
    versions = [synced.ljust(len(current), b"\0"), current]
    sectors = (random.choice(versions)[start : start + SECTOR_BYTES] for start in range(0, len(current), SECTOR_BYTES))
    return b"".join(sectors)[: random.randint(len(synced), len(current))]


@dataclass
class SyncedState:
    data_directory: Path
    synced_directory: Path

    def create_command_prefix(self, library: Path) -> list[str]:
        return [
            "env",
            f"LD_PRELOAD={library}",
            f"DATA_DIRECTORY={self.data_directory}",
            f"SYNCED_DIRECTORY={self.synced_directory}",
        ]

    def mark_all_synced(self) -> None:
        shutil.rmtree(self.synced_directory, ignore_errors=True)
        self.synced_directory.mkdir()
        self.save_names()
        for path in self.synced_directory.glob("*.current"):
            shutil.copy(path, path.with_suffix(".synced"))

    def save_names(self) -> None:
        with open(self.synced_directory / "names", "w") as names:
            for path in [self.data_directory, *sorted(self.data_directory.rglob("*"))]:
                inode = path.stat().st_ino if path.is_file() else 0
                print(inode, path, file=names)
                if inode and not (link := self.synced_directory / f"{inode}.current").exists():
                    link.hardlink_to(path)

    def hold_syncs(self, pattern: str, completed_count: int) -> None:
        """From the first sync of a path that matches `pattern`, lets `completed_count` syncs complete and blocks all others."""
        (self.synced_directory / "hold").write_text(f"{pattern} {completed_count}\n")

    def has_held_sync(self) -> bool:
        return (self.synced_directory / "held").exists()

    def clear_hold(self) -> list[str]:
        """Lets the next process sync. Returns the paths whose syncs the stopped process was blocked in."""
        held = self.synced_directory / "held"
        paths = held.read_text().splitlines() if held.exists() else []
        held.unlink(missing_ok=True)
        (self.synced_directory / "hold").unlink(missing_ok=True)
        return paths

    def drop_unsynced_writes(self, random: Random, is_torn: bool) -> int:
        """Drops all unsynced writes of the stopped process, or some if `is_torn`. Returns the number of files that lost any."""
        if is_torn and random.random() < 0.5:
            self.save_names()  # A file system also commits its journal without a sync.
        shutil.rmtree(self.data_directory)
        changed_count = 0
        for line in (self.synced_directory / "names").read_text().splitlines():
            inode, path = line.split(" ", 1)
            if inode == "0":
                Path(path).mkdir()
                continue
            synced_path = self.synced_directory / f"{inode}.synced"
            synced = synced_path.read_bytes() if synced_path.exists() else b""
            current = synced_path.with_suffix(".current").read_bytes()
            content = tear_content(synced, current, random) if is_torn else synced
            Path(path).write_bytes(content)
            changed_count += content != current
        self.mark_all_synced()
        return changed_count


def verify_library(library: Path, output_directory: Path) -> None:
    """Requires that a synced write survives, and that a later write and a later file do not."""
    state = SyncedState(output_directory / "probe", output_directory / "probe.synced")
    state.data_directory.mkdir()
    state.mark_all_synced()
    script = "printf synced >log && sync log && printf unsynced >>log && printf unsynced >other"
    subprocess.run([*state.create_command_prefix(library), "sh", "-c", script], cwd=state.data_directory, check=True)
    state.drop_unsynced_writes(Random(1), False)
    contents = {path.name: path.read_text() for path in state.data_directory.iterdir()}
    assert contents == {"log": "synced"}, f"a modelled power loss left {contents}"
