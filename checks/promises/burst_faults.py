"""Bursts of new, tied keys that exceed the links' or the leader's rate, with a fault in the middle of the resolution."""

import time
from collections.abc import Callable
from functools import partial

from api import get_json
from cluster import wait_until
from faults import Faults, FaultTable
from history import WanSample

BURST_LINK_SECONDS = 5
MAX_BURST_BYTES = 12_000_000  # Four bursts stay below a site's 500,000 entries of 128 bytes (docs/protocol.md).


class BurstFaults(Faults):
    burst_count = 0

    def create_faults(self) -> FaultTable:
        faults: FaultTable = {"burst": self.measure_burst}
        for target in ("site", "leader"):
            faults[f"burst, kill {target}"] = partial(self.interrupt_burst, partial(self.restart_target, target))
        faults["burst, pause leader"] = partial(self.interrupt_burst, partial(self.pause_target, "leader"))
        return faults

    def queue_burst(self) -> int:
        """Gives each site its own new keys, each once more than in the burst before. The proof needs most of them.

        Returns the bytes of one site's keys.
        """
        self.burst_count += 1
        burst_bytes = min(MAX_BURST_BYTES, BURST_LINK_SECONDS * 125 * self.history.link_kbit)
        key_length = 4000 if burst_bytes == MAX_BURST_BYTES else 200
        for site in self.cluster.sites:
            keys = [self.random.randbytes(key_length // 2).hex().encode() for _ in range(burst_bytes // key_length)]
            self.get_producers(site)[0].queued_batches += [list(keys) for _ in range(self.burst_count)]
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
        self.wait_for_resolution()

    def measure_burst(self) -> None:
        self.sample_wan_counters()
        burst_bytes = self.queue_burst()
        for _ in range(80):
            time.sleep(0.25)
            self.sample_wan_counters()
        if all(
            samples[-1].bytes_sent - samples[0].bytes_sent < burst_bytes / 2 for samples in self.history.wan_samples.values()
        ):
            raise RuntimeError(f"no site sent half of the burst's {burst_bytes} bytes, so the rates were not tested")
        self.wait_for_resolution()

    def sample_wan_counters(self) -> None:
        for site in self.cluster.sites:
            start_time = time.monotonic()
            wan = get_json(site.url, "/v1/status")["wan"]
            sample = WanSample(start_time, time.monotonic(), wan["bytes_sent"], wan["bytes_received"])
            self.history.wan_samples.setdefault(site.id, []).append(sample)
