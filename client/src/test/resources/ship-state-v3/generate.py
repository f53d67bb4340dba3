"""Writes the state files in this directory. Usage: generate.py EDGETOPK, the launcher of version 0.1 (d948698).

A stub site acknowledges every batch except the one with the key `pending`, so each state has a batch in flight.
"""

import gzip
import json
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

OUTPUT_DIRECTORY = Path(__file__).parent
received_keys: set[str] = set()


class StubSite(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_json(200, {"site": "s1", "log_id": "log", "watermark": 0})

    def do_POST(self) -> None:
        keys = self.rfile.read(int(self.headers["Content-Length"])).decode().split()
        self.send_json(503 if "pending" in keys else 200, {"site": "s1", "first": 1, "watermark": len(keys)})
        received_keys.update(keys)

    def send_json(self, status: int, value: object) -> None:
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(value).encode())


def append_line(path: Path, key: str) -> None:
    with path.open("a") as file:
        file.write(key + "\n")
    time.sleep(0.3)


def wait_for_key(key: str) -> None:
    while key not in received_keys:
        time.sleep(0.05)
    received_keys.remove(key)


def rotate_log(live: Path) -> None:
    """Rotates as logrotate does with delaycompress."""
    first, second, third = (live.with_name(live.name + suffix) for suffix in (".1", ".2.gz", ".3.gz"))
    if second.exists():
        second.rename(third)
    if first.exists():
        second.write_bytes(gzip.compress(first.read_bytes()))
        shutil.copystat(first, second)
        first.unlink()
    live.rename(first)


def save_fixture(name: str, root: Path) -> None:
    """Copies the state file. Lists the directory, the state's name, and each log's name, inode, times and keys."""
    (state_file,) = (root / "state").rglob("*.state")
    shutil.copy(state_file, OUTPUT_DIRECTORY / f"{name}.state")
    lines = [str(root), state_file.relative_to(root / "state").parts[0]]
    for path in sorted(root.glob("access.log*")):
        content = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
        metadata = subprocess.check_output(["stat", "-c", "%i %.9W %.9Y", path], text=True).replace(".", "")
        lines.append(" ".join([path.name, *metadata.split(), *content.decode().split()]))
    (OUTPUT_DIRECTORY / f"{name}.files").write_text("\n".join(lines) + "\n")
    shutil.rmtree(root)


def start_shipper(port: int, root: Path, *options: str) -> subprocess.Popen[bytes]:
    url = f"--url=http://127.0.0.1:{port}"
    return subprocess.Popen([sys.argv[1], "ship", url, "--state-dir", root / "state", *options, root / "access.log"])


def main() -> None:
    server = ThreadingHTTPServer(("127.0.0.1", 0), StubSite)
    threading.Thread(target=server.serve_forever, daemon=True).start()

    root = Path(tempfile.mkdtemp())
    live = root / "access.log"
    append_line(live, "excluded")
    rotate_log(live)
    shipper = start_shipper(server.server_port, root, "--follow", "--rotation-wait=1s")
    time.sleep(3)
    for key in ("archived", "rotated"):
        append_line(live, key)
        wait_for_key(key)
        rotate_log(live)
    for key in ("live", "pending"):
        append_line(live, key)
        wait_for_key(key)
        time.sleep(2)
    shipper.kill()
    shipper.wait()
    save_fixture("followed", root)

    root = Path(tempfile.mkdtemp())
    for key in ("live", "pending"):
        append_line(root / "access.log", key)
        start_shipper(server.server_port, root, "--retry-timeout=0s").wait()
    save_fixture("one-shot", root)


if __name__ == "__main__":
    main()
