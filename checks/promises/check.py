#!/usr/bin/env python3
"""Checks edgetopk's promises on local clusters that fail under load. Exit code 1: a violation; 3: timing misses only."""

import argparse
import os
import subprocess
import sys
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from all_rules import check_history
from cluster import LAUNCHER
from full_disk_faults import FullDiskFaults, can_mount
from history import Finding, History, load_history, save_history
from rate_rules import measure_peak_rates
from rules import count_skipped_versions, measure_failovers, measure_healthy_delays
from scenarios import SCENARIOS, Scenario, run_scenario
from self_test import find_missed_errors, find_untested_rules
from site_logs import build_logs

PORTS_PER_SCENARIO = 200
# All ports are below the product's defaults, and those of the Java tests, which CI runs at the same time.
DEFAULT_BASE_PORT = 1800
CORES_PER_SCENARIO = 4  # A cluster whose JVMs keep restarting uses about 3.


def format_report(name: str, history: History, findings: list[Finding]) -> str:
    answers = [read.answer for read in history.reads if read.answer]
    versions = {(read.series, read.answer["version"]) for read in history.reads if read.answer}
    delays = [delay for _, delay in measure_healthy_delays(history, build_logs(history))]
    loads = [load for _, load in history.load_averages]
    lines = [
        f"{name}: {sum(i.name != 'healthy' for i in history.intervals)} faults, "
        f"{sum(len(b.keys) for b in history.batches if b.reply)} events, {len(answers)} answers, {len(versions)} versions, "
        f"load average {min(loads):.0f} to {max(loads):.0f}",
        f"  maximum delay {max(delays, default=0):.2f} s in {len(delays)} healthy reads; "
        f"failovers {[round(delay, 2) for _, delay in measure_failovers(history)]} s; "
        f"{history.stable_message_count} messages for {history.stable_event_count} stable events",
        f"  most consecutive versions skipped: {count_skipped_versions(history)}",
    ]
    scopes = Counter(
        read.answer.get("scope") for read in history.reads + history.ranking_reads if read.answer and read.series == "current"
    )
    lines.append(f"  current views by scope: {dict(scopes)}")
    if history.ranking_reads:
        answered = Counter(read.resource for read in history.ranking_reads if read.answer)
        lines.append(f"  {len(history.rankings)} definitions; answers by resource: {dict(answered)}")
    if history.unsynced_file_count:
        lines.append(f"  {history.unsynced_file_count} files lost unsynced writes")
    if history.wan_samples:
        lines.append(f"  peak bytes/s in a burst: {measure_peak_rates(history)}")
    groups: dict[tuple[str, str], list[str]] = defaultdict(list)
    for finding in findings:
        groups[finding.severity, finding.rule].append(finding.evidence)
    for (severity, rule), evidence in sorted(groups.items()):
        lines += [f"  {severity.upper()} {rule}: {len(evidence)}", *(f"    {line:.1000}" for line in evidence[:3])]
    return "\n".join(lines)


def check_scenario(scenario: Scenario, options: argparse.Namespace) -> set[str]:
    """Prints the report of `scenario`, and returns the severities of its findings."""
    directory: Path = options.output_directory.resolve() / scenario.name
    if options.recheck:
        history = load_history(directory / "history.pickle.gz")
    elif scenario.fault_type is FullDiskFaults and not can_mount():
        print(f"{scenario.name}: not run, because it needs the privilege to mount a tmpfs", flush=True)
        return set()
    else:
        directory.mkdir(parents=True)
        base_port = options.base_port + PORTS_PER_SCENARIO * SCENARIOS.index(scenario)
        history = run_scenario(scenario, directory, base_port, options.seed, options.duration)
        save_history(history, directory / "history.pickle.gz")
    findings = check_history(history)
    (directory / "findings.txt").write_text("".join(f"{finding}\n" for finding in findings))
    print(format_report(scenario.name, history, findings), flush=True)
    if missed := find_missed_errors(history):
        raise AssertionError(f"{scenario.name}: the checker missed the planted errors {missed}")
    print(f"{scenario.name}: every planted error was reported", flush=True)
    return {finding.severity for finding in findings}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a new directory for data, logs and histories")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=600.0, help="seconds after which no further fault starts")
    parser.add_argument("--base-port", type=int, default=DEFAULT_BASE_PORT, help=f"each scenario uses {PORTS_PER_SCENARIO} ports")
    parser.add_argument("--scenario", action="append", choices=[scenario.name for scenario in SCENARIOS])
    default_job_count = max(1, len(os.sched_getaffinity(0)) // CORES_PER_SCENARIO)
    parser.add_argument("--jobs", type=int, default=default_job_count, help="clusters at once (default: one for 4 cores)")
    parser.add_argument("--recheck", action="store_true", help="check the histories in output_directory again")
    options = parser.parse_args()
    if untested_rules := find_untested_rules():
        raise AssertionError(f"the rules {untested_rules} report no planted error")
    if not options.recheck:
        subprocess.run([LAUNCHER, "--help"], check=True, stdout=subprocess.DEVNULL)  # Builds the jar once.
    scenarios = [scenario for scenario in SCENARIOS if not options.scenario or scenario.name in options.scenario]
    with ProcessPoolExecutor(options.jobs) as executor:
        severities = set().union(*executor.map(check_scenario, scenarios, [options] * len(scenarios)))
    return 1 if severities & {"safety", "liveness"} else 3 if "timing" in severities else 0


if __name__ == "__main__":
    sys.exit(main())
