"""Every node restarts two hours later on a JDK in which the ranking's zone has moved by half an hour."""

import os
import shutil
import subprocess
from pathlib import Path

from cluster import HarnessError, parse_time_ms, run_scenario
from faults import create_clock_environment, create_ranking


def create_java_home(directory):
    """Links to the installed JDK, except for a zone database in which Asia/Tokyo has the rules of Asia/Kabul."""
    java_home = Path(os.environ.get("JAVA_HOME") or Path(shutil.which("java")).resolve().parent.parent)
    subprocess.run(["cp", "--recursive", "--symbolic-link", f"{java_home.resolve()}/.", directory], check=True)
    database = Path(directory, "lib", "tzdb.dat")
    content = database.read_bytes()
    # The file has the names, the rules, and then a (name index, rule index) pair for each name.
    names, position = [], content.index(b"\x00\x0eAfrica/Abidjan")
    for _ in range(int.from_bytes(content[position - 2:position], "big")):
        length = int.from_bytes(content[position:position + 2], "big")
        names.append(content[position + 2:position + 2 + length])
        position += 2 + length
    rule_count, position = int.from_bytes(content[position:position + 2], "big"), position + 2
    for _ in range(rule_count):
        position += 2 + int.from_bytes(content[position:position + 2], "big")
    tokyo, kabul = (position + 2 + 4 * names.index(name) + 2 for name in (b"Asia/Tokyo", b"Asia/Kabul"))
    database.unlink()
    database.write_bytes(content[:tokyo] + content[kabul:kabul + 2] + content[tokyo + 2:])


def get_start_minute(cluster, name, watermark):
    answer = cluster.wait_for_watermarks(name, {"s1": watermark})
    return parse_time_ms(answer["sites"][0]["window_start"]) // 60_000 % 60


def check_period_start(cluster, _):
    cluster.start_cluster({"s1": []})
    create_ranking(cluster, "existing", window="hour", time_zone="Asia/Tokyo")
    cluster.wait_for_watermarks("existing", {"s1": 0})
    cluster.stop_node("s1")
    cluster.stop_node("c1")
    create_java_home(cluster.get_path("jdk"))
    cluster.environment.update(create_clock_environment(7200), EDGETOPK_JAVA_OPTS=f"-Djava.home={cluster.get_path('jdk')}")
    cluster.start_coordinator("c1")
    cluster.start_site("s1")
    cluster.wait_until_ready("c1", "s1")
    create_ranking(cluster, "control", window="hour", time_zone="Asia/Tokyo")
    cluster.wait_for_watermarks("control", {"s1": 0})
    cluster.send_events("s1", {"/a": 1})
    if get_start_minute(cluster, "control", 1) != 30:
        raise HarnessError("a new ranking does not use the changed rules")
    minute = get_start_minute(cluster, "existing", 1)
    return minute == 30, f"expected: the hour starts at minute 30 UTC, as in a new ranking; actual: minute {minute}"


run_scenario(check_period_start)
