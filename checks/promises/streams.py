"""Reads the stream of a ranking, plain or with gzip, at full speed or with stalls."""

import socket
import threading
import time
import zlib
from collections.abc import Iterator
from dataclasses import dataclass

from api import NETWORK_ERRORS, open_connection

TIMEOUT_SECONDS = 4.0
SECONDS_BETWEEN_STALLS = 4.0


@dataclass
class StreamReader:
    name: str
    is_gzip: bool
    stall_seconds: float
    last_event_id: int = 0
    path: str = "/v1/topk/stream"

    def read_events(self, url: str, stop_event: threading.Event) -> Iterator[tuple[int, bytes]]:
        """Yields the id and data of each complete event of one connection."""
        buffer = b""
        for chunk in self.read_chunks(url, stop_event):
            *events, buffer = (buffer + chunk).split(b"\n\n")
            for event in events:
                fields = {name: value for name, _, value in (line.partition(b": ") for line in event.split(b"\n"))}
                if b"data" in fields:
                    self.last_event_id = int(fields[b"id"])
                    yield self.last_event_id, fields[b"data"]

    def read_chunks(self, url: str, stop_event: threading.Event) -> Iterator[bytes]:
        headers = {"Accept-Encoding": "gzip" if self.is_gzip else "identity"}
        if self.last_event_id:
            headers["Last-Event-ID"] = str(self.last_event_id)
        connection = open_connection(url, TIMEOUT_SECONDS)
        decompressor = zlib.decompressobj(16 + zlib.MAX_WBITS)
        try:
            connection.sock = self.create_socket()
            connection.sock.connect((connection.host, connection.port))
            connection.request("GET", self.path, headers=headers)
            response = connection.getresponse()
            stall_time = 0.0
            while response.status == 200 and not stop_event.is_set() and (chunk := response.read1(65536)):
                yield decompressor.decompress(chunk) if self.is_gzip else chunk
                if self.stall_seconds and time.monotonic() > stall_time:
                    stop_event.wait(self.stall_seconds)
                    stall_time = time.monotonic() + SECONDS_BETWEEN_STALLS
        except NETWORK_ERRORS:
            return
        finally:
            connection.close()

    def create_socket(self) -> socket.socket:
        stream_socket = socket.socket()
        stream_socket.settimeout(TIMEOUT_SECONDS)
        if self.stall_seconds:  # Loopback's default buffers hold megabytes. The server's grows with the segment size.
            stream_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            stream_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 536)
        return stream_socket
