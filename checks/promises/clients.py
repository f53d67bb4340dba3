"""Producers and readers that record every request in a History."""

import itertools
import json
import os
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from datetime import datetime, timezone
from random import Random
from urllib.parse import quote

from api import open_connection, send_request
from cluster import Cluster, Node
from history import Batch, Finding, History, Json, Read, Resource
from rankings import create_records
from streams import StreamReader
from workloads import KEYS, Workload

RANKING_RESOURCES: list[tuple[Resource, str]] = [
    ("topk", ""),
    ("reachable", "/reachable"),
    ("prefix", "/prefix"),
    ("current", "/current"),
    ("count", ""),
    ("history", ""),
]


class Producer:
    """Sends one batch at a time, and retries it until it is acknowledged or refused."""

    def __init__(self, history: History, site: Node, name: str, seed: str, workload: Workload, has_records: bool) -> None:
        self.history = history
        self.has_records = has_records
        self.site = site
        self.name = name
        self.random = Random(seed)
        self.workload = workload
        self.connection = open_connection(site.url, 2.0)
        self.generation = 1
        self.batches: list[Batch] = []
        self.pending: Batch | None = None
        self.queued_batches: list[list[bytes]] = []  # Sent before the workload's next batch.
        self.create_records = create_records
        self.enabled = True
        self.request_lock = threading.Lock()
        self.draining = False

    def create_next_batch(self, keys: list[bytes]) -> Batch:
        producer_id = f"{self.name}-{self.generation}"
        return Batch(self.site.id, self.generation, producer_id, len(self.batches) + 1, keys, time.monotonic())

    def post_batch(self, batch: Batch) -> tuple[int, bytes]:
        headers = {"Producer-Id": batch.producer, "Producer-Sequence": str(batch.sequence), "Content-Type": "text/plain"}
        if batch.records:
            body = "\n".join(json.dumps(record, ensure_ascii=False) for record in batch.records).encode()
            headers["Content-Type"] = "application/x-ndjson"
            return send_request(self.connection, "/v1/events?time_field=time", body, headers)
        return send_request(self.connection, "/v1/events", b"\n".join(batch.keys), headers)

    def send_next_request(self, elapsed: float) -> None:
        if self.pending is None:
            if self.draining:
                return
            if self.batches and self.random.random() < 0.05:
                batch = self.random.choice(self.batches[-8:])
                status, body = self.post_batch(batch)
                if status not in (0, 429, 503):
                    batch.resend_replies.append(json.loads(body))
                return
            site_index = self.history.sites.index(self.site.id)
            keys = self.queued_batches[0] if self.queued_batches else self.workload(self.random, site_index, elapsed)
            self.pending = self.create_next_batch(keys)
            if self.has_records and self.random.random() < 0.9:
                self.pending.records = self.create_records(keys, self.random)
            self.history.batches.append(self.pending)
        self.pending.attempt_count += 1
        status, body = self.post_batch(self.pending)
        if status == 200:
            self.pending.ack_time, self.pending.reply = time.monotonic(), json.loads(body)
            self.batches.append(self.pending)
            if self.queued_batches and self.queued_batches[0] is self.pending.keys:
                self.queued_batches.pop(0)
            self.pending = None
        elif status not in (0, 429, 503):
            self.pending.refusal = f"{status} {body!r}"
            self.pending, self.draining = None, True

    def run_loop(self, stop_event: threading.Event) -> None:
        start_time = time.monotonic()
        while not stop_event.wait(0.06):
            with self.request_lock:
                if self.enabled:
                    self.send_next_request(time.monotonic() - start_time)

    def set_enabled(self, enabled: bool) -> None:
        """Returns once no request is in progress."""
        with self.request_lock:
            self.enabled = enabled

    def start_generation(self, generation: int) -> None:
        with self.request_lock:
            self.generation, self.batches, self.draining, self.enabled = generation, [], False, True


class Clients:
    def __init__(self, history: History, cluster: Cluster, seed: str, workload: Workload, has_records: bool) -> None:
        self.history = history
        self.stop_event = threading.Event()
        self.answers_by_body: dict[bytes, Json] = {}
        self.threads: list[threading.Thread] = []
        self.producers = [
            Producer(history, site, f"p{index}", f"{seed}/{site.id}/{index}", workload, has_records)
            for site in cluster.sites
            for index in range(2)
        ]
        for producer in self.producers:
            self.start_thread(producer.run_loop, self.stop_event)
        for index, node in enumerate(cluster.coordinators):
            self.start_pollers(node)
            self.start_thread(self.read_streams, cluster.coordinators, index, index > 0, 0.0)
        self.start_thread(self.read_streams, cluster.coordinators, 0, False, 12.0)
        self.start_thread(self.read_streams, cluster.coordinators, 1, True, 12.0)
        self.start_thread(self.read_current_stream, cluster.coordinators)
        self.start_thread(self.read_change_stream, cluster.coordinators)
        self.start_thread(self.sample_load)

    def start_pollers(self, node: Node) -> None:
        # The short timeout keeps a recent request queued at a paused replica; the long one keeps an early request.
        self.start_thread(self.poll_answers, node, "topk", 0.7)
        self.start_thread(self.poll_answers, node, "topk", 15.0)
        self.start_thread(self.poll_answers, node, "reachable", 1.5)
        self.start_thread(self.poll_answers, node, "current", 1.5)

    def start_thread(self, target: Callable[..., None], *arguments: object) -> None:
        def run_target() -> None:
            try:
                target(*arguments)
            except Exception:  # Such as a body that is not valid gzip or JSON.
                self.history.fault_findings.append(Finding("safety", "client-error", traceback.format_exc()))

        self.threads.append(threading.Thread(target=run_target, daemon=True))
        self.threads[-1].start()

    def record_read(self, reader: str, resource: Resource, start_time: float, status: int, body: bytes) -> None:
        end_time = time.monotonic()
        if status == 200 and body not in self.answers_by_body:
            self.answers_by_body[body] = json.loads(body)
        self.history.reads.append(Read(reader, resource, start_time, end_time, status, self.answers_by_body.get(body)))

    def poll_answers(self, node: Node, resource: Resource, timeout: float) -> None:
        connection = open_connection(node.url, timeout)
        path = "/v1/topk" if resource == "topk" else f"/v1/topk/{resource}"
        encodings = itertools.cycle(["identity", "gzip"])
        while not self.stop_event.wait(0.04) and not node.is_removed:
            start_time = time.monotonic()
            status, body = send_request(connection, path, headers={"Accept-Encoding": next(encodings)})
            self.record_read(f"{node.id}/{resource}/{timeout}", resource, start_time, status, body)

    def read_streams(self, nodes: list[Node], reader_index: int, is_gzip: bool, stall_seconds: float) -> None:
        """Moves to the next replica with Last-Event-ID whenever the stream ends or is silent for 4 s."""
        reader = StreamReader(f"stream{reader_index}/gzip={is_gzip}/stall={stall_seconds}", is_gzip, stall_seconds)
        node_index = reader_index
        while not self.stop_event.wait(0.1):
            self.record_stream(reader, nodes[node_index % len(nodes)], self.stop_event)
            node_index += 1

    def record_stream(self, reader: StreamReader, node: Node, stop_event: threading.Event) -> None:
        start_time = time.monotonic()
        for event_id, data in reader.read_events(node.url, stop_event):
            self.record_read(reader.name, "slow-stream" if reader.stall_seconds else "stream", start_time, 200, data)
            if event_id != self.answers_by_body[data]["version"]:
                evidence = f"{reader.name}: id {event_id} for version {self.answers_by_body[data]['version']}"
                self.history.fault_findings.append(Finding("safety", "stream-id", evidence))

    def follow_stream(self, reader: StreamReader, nodes: list[Node]) -> Iterator[tuple[float, bytes]]:
        """Yields each event with the start of its connection, and moves to the next replica when the stream ends."""
        for node_index in itertools.count():
            start_time = time.monotonic()
            for _, data in reader.read_events(nodes[node_index % len(nodes)].url, self.stop_event):
                yield start_time, data
            if self.stop_event.wait(0.1):
                return

    def read_current_stream(self, nodes: list[Node]) -> None:
        reader = StreamReader("current-stream", True, 0.0, path="/v1/topk/current/stream")
        for start_time, data in self.follow_stream(reader, nodes):
            self.record_read(reader.name, "current-stream", start_time, 200, data)

    def read_change_stream(self, nodes: list[Node]) -> None:
        """Records each event with `keys`, the set that a client has after applying it."""
        reader = StreamReader("changes", False, 0.0, path="/v1/topk/current/stream?changes=true")
        keys: set[str] = set()
        for start_time, data in self.follow_stream(reader, nodes):
            event = json.loads(data)
            keys = (set() if event["initial"] else keys - set(event["exited"])) | {row["key"] for row in event["entered"]}
            self.history.reads.append(Read(reader.name, "changes", start_time, time.monotonic(), 200, event | {"keys": keys}))

    def start_ranking_readers(self, names: list[str], nodes: list[Node]) -> None:
        for index, node in enumerate(nodes):
            self.start_thread(self.poll_rankings, node, names)
            self.start_thread(self.read_ranking_stream, nodes, index, names[index - 1])

    def record_ranking_read(
        self, reader: str, name: str, resource: Resource, start_time: float, status: int, body: bytes
    ) -> None:
        end_time = time.monotonic()
        answer = self.answers_by_body.setdefault(body, json.loads(body)) if status == 200 else None
        self.history.ranking_reads.append(
            Read(f"{reader}/{name}/{resource}", resource, start_time, end_time, status, answer, name)
        )

    def poll_rankings(self, node: Node, names: list[str]) -> None:
        connection, random = open_connection(node.url, 3.0), Random(node.id)

        def read_resource(name: str, resource: Resource, suffix: str) -> None:
            start_time = time.monotonic()
            status, body = send_request(connection, f"/v1/rankings/{name}{suffix}")
            self.record_ranking_read(node.id, name, resource, start_time, status, body)

        while not self.stop_event.wait(0.01):
            name, (resource, suffix) = random.choice(names), random.choices(RANKING_RESOURCES, [10, 10, 10, 10, 1, 1])[0]
            if resource == "count":
                name, suffix = "default", f"/count?key={quote(KEYS[int(2000 ** random.random()) + 7], safe='')}"
            elif resource == "history":
                name, suffix = names[0], datetime.now(timezone.utc).strftime("/history?at=%Y-%m-%dT%H:%M:%SZ")
            read_resource(name, resource, suffix)
        # The last read of these must have every event, and a random one can precede the last acknowledgement.
        for name in names:
            read_resource(name, "topk", "")
            read_resource(name, "current", "/current")

    def read_ranking_stream(self, nodes: list[Node], reader_index: int, name: str) -> None:
        reader = StreamReader(f"stream{reader_index}", True, 0.0, path=f"/v1/rankings/{name}/stream")
        for start_time, data in self.follow_stream(reader, nodes):
            self.record_ranking_read(reader.name, name, "stream", start_time, 200, data)

    def sample_load(self) -> None:
        while not self.stop_event.wait(1.0):
            self.history.load_averages.append((time.monotonic(), os.getloadavg()[0]))

    def stop_clients(self) -> None:
        self.stop_event.set()
        for thread in self.threads:
            thread.join()
