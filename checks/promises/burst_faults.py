"""Bursts of new, tied keys that exceed the links' or the leader's rate, with a fault in the middle of the resolution."""

import time
from collections.abc import Callable
from functools import partial

from cluster import Node, wait_for_json, wait_until
from faults import Faults, FaultTable
from history import Finding, Json, WanSample
from rate_rules import MIN_WINDOW_SECONDS, compute_leader_budget

BURST_LINK_SECONDS = 5
MAX_BURST_BYTES = 12_000_000  # Four bursts stay below a site's 500,000 entries of 128 bytes (docs/internals/protocol.md).
MAX_BATCH_KEYS = 4000
MIN_SAMPLING_SECONDS = 20.0


class BurstFaults(Faults):
    burst_count = 0
    max_burst_bytes = MAX_BURST_BYTES

    def create_faults(self) -> FaultTable:
        faults: FaultTable = {"burst": self.measure_burst}
        for target in ("site", "leader"):
            faults[f"burst, kill {target}"] = partial(self.interrupt_burst, partial(self.restart_target, target))
        faults["burst, pause leader"] = partial(self.interrupt_burst, partial(self.pause_target, "leader"))
        return faults

    def queue_keys(self, site: Node, keys: list[bytes]) -> None:
        starts = range(0, len(keys), MAX_BATCH_KEYS)
        self.get_producers(site)[0].queued_batches += [keys[start : start + MAX_BATCH_KEYS] for start in starts]

    def generate_keys(self, key_count: int, key_length: int) -> list[bytes]:
        return [self.random.randbytes(key_length // 2).hex().encode() for _ in range(key_count)]

    def queue_burst(self) -> int:
        """Gives each site its own new keys, each once more than in the burst before. The proof needs most of them.

        Returns the bytes of one site's keys.
        """
        self.burst_count += 1
        burst_bytes = min(self.max_burst_bytes, BURST_LINK_SECONDS * 125 * self.history.link_kbit)
        key_length = 4000 if burst_bytes == self.max_burst_bytes else 200
        for site in self.cluster.sites:
            keys = self.generate_keys(burst_bytes // key_length, key_length)
            for _ in range(self.burst_count):
                self.queue_keys(site, keys)
        return burst_bytes

    def wait_for_acknowledgements(self) -> None:
        wait_until(lambda: not any(producer.queued_batches for producer in self.clients.producers), "the burst to be saved")

    def wait_for_resolution(self) -> None:
        self.wait_for_acknowledgements()
        self.cluster.wait_until_ready()
        for site in self.cluster.sites:
            self.wait_for_report(site)
        wait_until(lambda: self.cluster.get_answer().get("status") == "live", "a live answer after the burst")

    def interrupt_burst(self, inject_fault: Callable[[], None]) -> None:
        self.queue_burst()
        self.wait_for_acknowledgements()
        time.sleep(self.random.uniform(0.5, 2.0))
        inject_fault()
        self.history.leader_failure_times.clear()  # The failover time is not promised during a burst.
        self.history.site_outages.clear()  # Nor is the delay of the ranking that has it.
        self.wait_for_resolution()

    def measure_burst(self) -> None:
        self.sample_wan_counters()
        burst_bytes = self.queue_burst()
        end_time = time.monotonic() + MIN_SAMPLING_SECONDS

        def sample_until_half_is_sent() -> bool:
            """With fewer bytes the rates would not be tested. The keys compress to about 57%."""
            time.sleep(0.15)
            self.sample_wan_counters()
            sent_bytes = (samples[-1].bytes_sent - samples[0].bytes_sent for samples in self.history.wan_samples.values())
            return time.monotonic() > end_time and max(sent_bytes) >= burst_bytes / 2

        wait_until(sample_until_half_is_sent, f"a site to send half of the burst's {burst_bytes} bytes", 120.0)
        self.wait_for_resolution()

    def sample_wan_counters(self) -> None:
        for site in self.cluster.sites:
            start_time = time.monotonic()
            wan = wait_for_json(site.url, "/v1/status")["wan"]
            sample = WanSample(start_time, time.monotonic(), wan["bytes_sent"], wan["bytes_received"])
            self.history.wan_samples.setdefault(site.id, []).append(sample)


class LeaderRateFaults(BurstFaults):
    """One burst on so many sites that they would exceed the leader's rate if nothing limited them."""

    max_burst_bytes = 24_000_000

    def create_faults(self) -> FaultTable:
        return {"burst": self.measure_leader_burst}

    def measure_leader_burst(self) -> None:
        self.measure_burst()
        self.sample_wan_counters()
        sent_bytes = sum(samples[-1].bytes_sent - samples[0].bytes_sent for samples in self.history.wan_samples.values())
        min_bytes = 3 * compute_leader_budget(MIN_WINDOW_SECONDS)
        if sent_bytes < min_bytes:
            raise RuntimeError(f"the sites sent {sent_bytes} bytes, and the rule leader-rate needs {min_bytes:.0f}")


class StateLimitFaults(BurstFaults):
    """More tied keys than the cluster may track: each site's 4,000 keys of 4,000 bytes take 128,000 entries."""

    coordinator_arguments = ("--max-tracked-entries=100000",)

    def create_faults(self) -> FaultTable:
        return {"state limit": self.exceed_state_limit}

    def exceed_state_limit(self) -> None:
        site_keys = [(site, self.generate_keys(4000, 4000)) for site in self.cluster.sites]
        for site, keys in site_keys:
            self.queue_keys(site, keys)
        first_version = self.observe_state_limit("the burst")
        for target in ("leader", "site"):
            self.restart_target(target)
            self.history.leader_failure_times.clear()
            self.history.site_outages.clear()
            self.observe_state_limit(f"a restart of the {target}")
        # With counts of 1 to 4 the borders sum to less than the k-th count, and the leader asks for the tied keys.
        for site, keys in site_keys:
            for start in (1000, 2000, 3000):
                self.queue_keys(site, keys[start:])
        self.observe_state_limit("ties above the borders", 30.0)  # The sites first exchange keys.
        for answer in self.list_answers(first_version):
            if answer.get("blocked_reason") != "state_limit":
                self.report_answer(answer, f"is {answer['status']} with blocked_reason {answer.get('blocked_reason')}")
        for site in self.cluster.sites:  # With the workload's 20 keys, these four complete a ranking of 24.
            self.queue_keys(site, [b"/frequent%d" % index for index in range(1, 5) for _ in range(1000 * index)])
        self.wait_for_resolution()

    def observe_state_limit(self, cause: str, duration: float = 10.0) -> int:
        """Waits for a version with every site at its limit, and returns it. No site may then become unreachable."""

        def is_every_site_full(answer: Json) -> bool:
            is_full = answer.get("blocked_reason") == "state_limit" and answer["blocked_by"] == self.history.sites
            return is_full and all(site["reachable"] for site in answer["sites"])

        self.wait_for_acknowledgements()
        self.cluster.wait_until_ready()
        version: int = self.cluster.wait_for_answer(is_every_site_full, f"state_limit after {cause}")["version"]
        time.sleep(duration)
        for answer in self.list_answers(version):
            if unreachable := [site["id"] for site in answer["sites"] if not site["reachable"]]:
                self.report_answer(answer, f"flags {unreachable} as unreachable without a fault, after {cause}")
        return version

    def list_answers(self, min_version: int) -> list[Json]:
        answers = [read.answer for read in list(self.history.reads) if read.answer and read.series == "topk"]
        return list({answer["version"]: answer for answer in answers if answer["version"] >= min_version}.values())

    def report_answer(self, answer: Json, evidence: str) -> None:
        self.history.fault_findings.append(Finding("liveness", "state-limit", f"version {answer['version']} {evidence}"))
