"""HTTP requests to the nodes."""

import gzip
import http.client
import json
from urllib.parse import urlsplit

from history import Json

NETWORK_ERRORS = (OSError, http.client.HTTPException)


def open_connection(url: str, timeout: float) -> http.client.HTTPConnection:
    return http.client.HTTPConnection(urlsplit(url).netloc, timeout=timeout)


def send_request(
    connection: http.client.HTTPConnection,
    path: str,
    body: bytes | None = None,
    headers: dict[str, str] | None = None,
    method: str = "POST",
) -> tuple[int, bytes]:
    """Sends a GET, or `method` if `body` is given. Status 0 is a network error or a timeout."""
    try:
        connection.request("GET" if body is None else method, path, body, headers or {})
        response = connection.getresponse()
        content = response.read()
    except NETWORK_ERRORS as error:
        connection.close()
        return 0, repr(error).encode()
    return response.status, gzip.decompress(content) if response.getheader("Content-Encoding") == "gzip" else content


def call_node(
    url: str, path: str, body: bytes | None = None, headers: dict[str, str] | None = None, method: str = "POST"
) -> tuple[int, bytes]:
    connection = open_connection(url, 3.0)
    try:
        return send_request(connection, path, body, headers, method)
    finally:
        connection.close()


def get_json(url: str, path: str) -> Json:
    """Returns the response body, or an empty object unless the status is 200."""
    status, body = call_node(url, path)
    return json.loads(body) if status == 200 else {}
