"""Writes cluster-VERSION.zip in 3 minutes. Usage: generate-cluster.py JAR VERSION.

The versions are 0.2.0 (15f7ca6), 0.3.0 (5f2a227), 0.4.0 (2d298932) and 0.5.0 (741e124b). From 0.4.0 on, the cluster has three coordinators and
a final answer, and ends with SIGKILL.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

PROGRAM = ["java", "-jar", str(Path(sys.argv[1]).resolve())]
SITES = ["s1", "s2"]
RANKINGS = {
    "week": "--window=7d --k=20",
    "today": "--window=day --time-zone=Europe/Berlin --k=20 --exact-counts",
    "heavy": "--weight=bytes --window=1h --k=20",
    "errors": "--key=client --where=status>=500 --k=5",
}
TIED_KEY_COUNT = 6000
IS_CRASHED = sys.argv[2] not in ["0.2.0", "0.3.0"]
COORDINATORS = ["c1", "c2", "c3"] if IS_CRASHED else ["c1"]


def fetch_json(url: str) -> Any:
    with urllib.request.urlopen(url) as response:
        return json.load(response)


def ship_keys(root: Path, site: str, url: str, indexes: list[int]) -> None:
    with open(root / f"{site}.log", "a") as log:
        for index in indexes:
            record = {"key": f"/k{index}", "client": f"c{index % 37}", "bytes": 1000 + index}
            print(json.dumps(record | {"status": 503 if index % 3 == 0 else 200}), file=log)
    arguments = ["ship", f"--url={url}", "--format=json", "--state-dir=ship", f"{site}.log"]
    subprocess.run([*PROGRAM, *arguments], cwd=root, check=True)


def write_cluster(root: Path) -> None:
    manifest = json.loads((root / "data/cluster.json").read_text())
    url = manifest["coordinators"][0]["url"]
    site_urls = {site["id"]: site["url"] for site in manifest["sites"]}
    if IS_CRASHED:  # An hour of this zone ends in 45 s.
        zone = "+00:%02d:%02d" % divmod(-int(time.time() + 45) % 3600, 60)
        RANKINGS["hourly"] = f"--window=hour --time-zone={zone} --grace=5s --k=20"
    for name, options in RANKINGS.items():
        subprocess.run([*PROGRAM, "rankings", "create", name, f"--url={url}", *options.split()], check=True)
    # The keys tie at rank k, so the sites track them all, and make the oldest dormant as more arrive.
    for start in range(0, TIED_KEY_COUNT, 1000):
        for number, site in enumerate(SITES):
            indexes = [index for index in range(start, start + 1000) for _ in range(1 + (index + number) % 2)]
            ship_keys(root, site, site_urls[site], indexes)
        time.sleep(5)
    # Enough entries for a snapshot of the coordinator, which then has the dormant keys.
    while not list(root.glob("data/c1/raft/*/sm/snapshot.*")):
        urllib.request.urlopen(urllib.request.Request(f"{url}/v1/admin/rankings/errors", method="PUT", data=json.dumps(
            {"key": ["client"], "where": ["status>=500"], "k": 5}).encode())).close()
    for site in SITES:
        ship_keys(root, site, site_urls[site], [index for index in range(0, 300, 10) for _ in range(index // 10)])
    time.sleep(65)
    periods = {"hourly": fetch_json(f"{url}/v1/rankings/hourly/history?period=last")} if IS_CRASHED else {}
    assert all(period["final"] and period["ranking"] for period in periods.values())
    now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    expected = {
        name: {
            "answer": fetch_json(f"{url}/v1/rankings/{name}"),
            "stored": fetch_json(f"{url}/v1/rankings/{name}/history?at={now}"),
            "points": fetch_json(f"{url}/v1/rankings/{name}/history?key=/k290&to={now}"),
        }
        for name in ["default", *RANKINGS]
        if name not in periods
    }
    for ranking in expected.values():  # Release 0.3.0 appends a point of the current view, which is not stored.
        ranking["points"]["points"] = [point for point in ranking["points"]["points"] if point["time"] < f"{now[:16]}:01"]
    assert all(ranking["answer"]["status"] == "live" for ranking in expected.values())
    (root / "expected.json").write_text(json.dumps({"time": now, "rankings": expected, "periods": periods}))
    for node in manifest["coordinators"] + manifest["sites"] + manifest["mirrors"] if IS_CRASHED else []:
        os.kill(node["pid"], signal.SIGKILL)


with tempfile.TemporaryDirectory() as directory:
    root = Path(directory)
    arguments = ["cluster", "--data-dir=data", "--sites=2", "--mirrors=1", "--base-port=0"]
    arguments.append(f"--coordinators={len(COORDINATORS)}")
    with subprocess.Popen([*PROGRAM, *arguments], cwd=root) as cluster:
        try:
            while not (root / "data/cluster.json").exists():
                time.sleep(0.2)
            write_cluster(root)
        finally:
            cluster.terminate()
    for path in (root / "data").iterdir():
        if path.name not in [*COORDINATORS, "layout.json", *SITES, *(f"{site}.m1" for site in SITES)]:
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    for path in root.glob("data/*/reserve") if IS_CRASHED else []:  # Random bytes, which a start writes again.
        path.unlink()
    for path in root.glob("data/*/volatile-record-id"):  # Two tests would share its record, and the second would look like a restore.
        path.unlink()
    shutil.make_archive(str(Path(__file__).with_name(f"cluster-{sys.argv[2]}")), "zip", root)
