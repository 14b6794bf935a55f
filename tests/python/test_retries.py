"""The SDK's default retries of a write that committed without an acknowledgement."""

import threading
import urllib.error
import urllib.request
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any

import pytest
import turbopuffer
from conftest import Cluster
from turbopuffer.lib.namespace import Namespace

OLD_ROWS: Any = [{"id": 1, "version": 1}]
NEW_ROWS: Any = [{"id": 1, "version": 2}]
COMPARE_AND_SET: Any = {"upsert_rows": NEW_ROWS, "upsert_condition": ("version", "Eq", 1)}
# Replaces the SDK's `respond-async`, so that the write itself commits, and not its poll.
SYNCHRONOUS = {"Prefer": "return=representation"}


@pytest.fixture
def proxied_namespace(
    cluster: Cluster, namespace: Namespace, namespace_name: str
) -> Iterator[Namespace]:
    """A namespace with row 1 at version 1, behind a proxy that drops each first response."""
    namespace.write(upsert_rows=OLD_ROWS)

    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.relay_request(None)

        def do_POST(self) -> None:
            self.relay_request(self.rfile.read(int(self.headers["content-length"])))

        def relay_request(self, body: bytes | None) -> None:
            url = cluster.node_urls[0] + self.path
            request = urllib.request.Request(url, body, dict(self.headers))
            try:
                response = urllib.request.urlopen(request)
            except urllib.error.HTTPError as error:
                response = error
            with response:
                if self.headers["x-stainless-retry-count"] != "0":
                    self.send_response_only(response.status)
                    for name, value in response.headers.items():
                        self.send_header(name, value)
                    self.end_headers()
                    self.wfile.write(response.read())

    with HTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{proxy.server_port}"
        with turbopuffer.Turbopuffer(base_url=url, api_key="local") as client:
            yield client.namespace(namespace_name)
        proxy.shutdown()


def test_compare_and_set_that_won_is_not_reported_as_lost(proxied_namespace: Namespace) -> None:
    with pytest.raises(turbopuffer.APIStatusError, match="unknown_outcome") as error:
        proxied_namespace.write(**COMPARE_AND_SET, extra_headers=SYNCHRONOUS)
    assert error.value.request.headers["x-stainless-retry-count"] == "1"


def test_polled_compare_and_set_returns_its_result(proxied_namespace: Namespace) -> None:
    assert proxied_namespace.write(**COMPARE_AND_SET).rows_affected == 1


@pytest.mark.parametrize("headers", [{}, SYNCHRONOUS])
def test_keyed_compare_and_set_returns_its_first_result(
    proxied_namespace: Namespace, headers: dict[str, str]
) -> None:
    headers = headers | {"Idempotency-Key": "key"}
    assert proxied_namespace.write(**COMPARE_AND_SET, extra_headers=headers).rows_affected == 1


@pytest.mark.parametrize("headers", [{}, SYNCHRONOUS])
def test_plain_upsert_survives_a_lost_response(
    proxied_namespace: Namespace, headers: dict[str, str]
) -> None:
    assert proxied_namespace.write(upsert_rows=NEW_ROWS, extra_headers=headers).rows_affected == 1
