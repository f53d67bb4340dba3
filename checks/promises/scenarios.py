"""Runs one cluster under one workload through a seeded permutation of the faults."""

import time
import traceback
from dataclasses import dataclass
from pathlib import Path
from random import Random

import workloads
from api import get_json
from burst_faults import BurstFaults, LeaderRateFaults, StateLimitFaults
from clients import Clients
from clock_faults import ClockFaults
from cluster import Cluster, wait_for_json
from combined_period_faults import CombinedPeriodFaults
from faults import Faults, drain_producers
from flood_faults import FloodFaults
from full_disk_faults import FullDiskFaults
from history import Finding, History, Interval
from identity_faults import IdentityFaults
from label_faults import LabelFaults
from link_faults import LinkFaults
from membership_faults import MembershipFaults
from merged_period_faults import MergedPeriodFaults
from mirror_faults import MirrorFaults
from partition_faults import PartitionFaults
from period_faults import PeriodFaults
from power_faults import PowerFaults
from query_faults import QueryFaults
from ranking_faults import MergeFaults, RankingFaults

RECOVERY_SECONDS = 3.0  # Two ticks, from the moment at which every node is ready.


@dataclass(frozen=True)
class Scenario:
    name: str
    workload: workloads.Workload
    site_count: int
    k: int
    mirror_count: int = 0
    exact_counts: bool = False
    is_stable: bool = False
    link_kbit: int = 8000
    fault_type: type[Faults] = Faults


SCENARIOS = [
    Scenario("skewed", workloads.generate_skewed, 4, 100, is_stable=True),
    Scenario("regional", workloads.generate_regional, 2, 20, mirror_count=2, is_stable=True, fault_type=MirrorFaults),
    Scenario("ties", workloads.generate_ties, 3, 100),
    Scenario("churn", workloads.generate_churn, 3, 30, mirror_count=1, exact_counts=True, fault_type=MirrorFaults),
    Scenario("slow-links", workloads.generate_few_keys, 2, 24, link_kbit=64, fault_type=BurstFaults),
    Scenario("fast-links", workloads.generate_few_keys, 3, 24, link_kbit=1_000_000, fault_type=BurstFaults),
    Scenario("membership", workloads.generate_churn, 2, 30, fault_type=MembershipFaults),
    Scenario("many-links", workloads.generate_few_keys, 10, 24, link_kbit=1_000_000, fault_type=LeaderRateFaults),
    Scenario("state-limit", workloads.generate_few_keys, 3, 24, link_kbit=1_000_000, fault_type=StateLimitFaults),
    Scenario("rankings", workloads.generate_light_churn, 3, 30, fault_type=RankingFaults),
    Scenario("mirrored-rankings", workloads.generate_light_churn, 2, 30, mirror_count=1, fault_type=RankingFaults),
    Scenario("merge", workloads.generate_light_churn, 4, 30, fault_type=MergeFaults),
    Scenario("links", workloads.generate_light_churn, 3, 30, fault_type=LinkFaults),
    Scenario("identity", workloads.generate_light_churn, 2, 30, fault_type=IdentityFaults),
    Scenario("labels", workloads.generate_light_churn, 3, 30, fault_type=LabelFaults),
    Scenario("periods", workloads.generate_light_churn, 2, 30, fault_type=PeriodFaults),
    Scenario("clocks", workloads.generate_light_churn, 2, 30, fault_type=ClockFaults),
    Scenario("flood", workloads.generate_few_keys, 2, 10, link_kbit=512, fault_type=FloodFaults),
    Scenario("partitions", workloads.generate_light_churn, 2, 30, fault_type=PartitionFaults),
    Scenario("power", workloads.generate_light_churn, 2, 30, fault_type=PowerFaults),
    Scenario("mirrored-power", workloads.generate_light_churn, 2, 30, mirror_count=1, fault_type=PowerFaults),
    Scenario("full-disks", workloads.generate_light_churn, 2, 30, mirror_count=1, fault_type=FullDiskFaults),
    Scenario("merged-periods", workloads.generate_light_churn, 4, 30, fault_type=MergedPeriodFaults),
    Scenario("combined-periods", workloads.generate_light_churn, 4, 30, fault_type=CombinedPeriodFaults),
    Scenario("queries", workloads.generate_light_churn, 3, 30, fault_type=QueryFaults),
    Scenario("mirrored-queries", workloads.generate_light_churn, 2, 30, mirror_count=1, fault_type=QueryFaults),
]


def record_healthy_interval(history: History, duration: float) -> None:
    time.sleep(RECOVERY_SECONDS)
    start_time = time.monotonic()
    time.sleep(duration)
    history.intervals.append(Interval("healthy", start_time, time.monotonic()))


def read_site_totals(cluster: Cluster) -> tuple[int, int]:
    """Returns the messages in both directions and the events, summed over the sites."""
    statuses = [wait_for_json(site.url, "/v1/status") for site in cluster.sites]
    message_count = sum(status["wan"]["messages_sent"] + status["wan"]["messages_received"] for status in statuses)
    return message_count, sum(status["watermark"] for status in statuses)


def measure_idle_message_rates(cluster: Cluster, history: History) -> dict[str, float]:
    """Returns the messages per second that each site sends during a healthy interval."""

    def count_messages() -> list[int]:
        return [wait_for_json(site.url, "/v1/status")["wan"]["messages_sent"] for site in cluster.sites]

    start_time, start_counts = time.monotonic(), count_messages()
    record_healthy_interval(history, 7.0)
    counts = zip(cluster.sites, start_counts, count_messages())
    return {site.id: (end - start) / (time.monotonic() - start_time) for site, start, end in counts}


def run_phases(scenario: Scenario, cluster: Cluster, clients: Clients, history: History, seed: str, deadline: float) -> None:
    faults = scenario.fault_type(cluster, clients, history, Random(seed))
    faults.prepare_cluster()
    record_healthy_interval(history, 2.0)
    message_count, event_count = read_site_totals(cluster)
    record_healthy_interval(history, 7.0)
    if scenario.is_stable:
        totals = read_site_totals(cluster)
        history.stable_message_count, history.stable_event_count = totals[0] - message_count, totals[1] - event_count
    for name, inject_fault in faults.list_faults():
        if time.monotonic() > deadline:
            print(f"{scenario.name}: not run before --duration ended: {name}", flush=True)
            continue
        history.intervals.append(interval := Interval(name, time.monotonic(), float("inf")))
        inject_fault()
        cluster.wait_until_ready()
        interval.end_time = time.monotonic()
        record_healthy_interval(history, 1.5)
    drain_producers(clients.producers)
    record_healthy_interval(history, 2.0)
    if scenario.is_stable:
        history.idle_message_rates = measure_idle_message_rates(cluster, history)
    history.final_answer = cluster.wait_for_answer(lambda answer: answer["status"] == "live", "a live answer at rest")


def run_scenario(scenario: Scenario, directory: Path, base_port: int, seed: int, duration: float) -> History:
    deadline = time.monotonic() + duration
    sites = [f"s{index + 1}" for index in range(scenario.site_count)]
    history = History(scenario.k, sites, scenario.exact_counts, scenario.link_kbit)
    arguments = [f"--sites={scenario.site_count}", "--coordinators=3", f"--k={scenario.k}", f"--base-port={base_port}"]
    arguments += [f"--mirrors={scenario.mirror_count}", f"--site-arg=--link-kbit={scenario.link_kbit}"]
    arguments += ["--exact-counts"] * scenario.exact_counts
    arguments += [f"--coordinator-arg={argument}" for argument in scenario.fault_type.coordinator_arguments]
    cluster = Cluster(directory, arguments)
    history.restarts = cluster.restarts
    try:
        cluster.load_nodes()
        cluster.wait_until_ready()
        scenario_seed = f"{seed}/{scenario.name}"
        clients = Clients(history, cluster, scenario_seed, scenario.workload, issubclass(scenario.fault_type, RankingFaults))
        try:
            run_phases(scenario, cluster, clients, history, scenario_seed, deadline)
        except Exception as error:  # The history up to the failure is still checked.
            traceback.print_exc()
            statuses = [get_json(node.url, "/v1/status") for node in cluster.get_nodes()]
            (directory / "statuses.txt").write_text("\n".join(map(str, [*statuses, cluster.get_answer()])))
            history.fault_findings.append(
                Finding("liveness", "recovery", f"{error!r} in {[i.name for i in history.intervals[-1:]]}")
            )
        clients.stop_clients()
    finally:
        cluster.stop_cluster()
    return history
