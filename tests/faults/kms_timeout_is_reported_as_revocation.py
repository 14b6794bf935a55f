"""One temporary failure of an AWS KMS key in a custom key store makes a warm namespace answer 403, which no SDK retries.
KMS reports each failure of such a store, timeouts included, as KMSInvalidStateException, and the node takes that for a
revocation. The mock fails one background renewal, half a lifetime before the key expires. The control fails it with
KMSInternalException.
"""

import base64
import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import turbopuffer

from harness import Cluster, allocate_port, run_check

KEY_NAME = "arn:aws:kms:us-east-1:111122223333:key/1234abcd"
LIFETIME_SECONDS = 10


class MockKms(BaseHTTPRequestHandler):
    """Its ciphertext is the reversed plaintext. Each element of `errors` fails one request."""

    errors: list[tuple[int, str]] = []

    def do_POST(self) -> None:
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if self.errors:
            status, error_type = self.errors.pop()
            response = {"__type": error_type, "message": "timeout of the external key store proxy; retry"}
        else:
            names = ["Plaintext", "CiphertextBlob"]
            input_name, output_name = names if "Plaintext" in request else names[::-1]
            output = base64.b64encode(base64.b64decode(request[input_name])[::-1]).decode()
            status, response = 200, {output_name: output}
        self.send_response_only(status)
        self.end_headers()
        self.wfile.write(json.dumps(response).encode())


def check_queries(cluster: Cluster, is_control: bool) -> str | None:
    kms = ThreadingHTTPServer(("127.0.0.1", allocate_port()), MockKms)
    threading.Thread(target=kms.serve_forever, daemon=True).start()
    cluster.start_store("instant")
    options = ["--aws-kms", f"--aws-kms-endpoint=http://127.0.0.1:{kms.server_port}"]
    (node,) = cluster.start_nodes(1, [*options, f"--encryption-key-lifetime={LIFETIME_SECONDS}s"])
    namespace = turbopuffer.Turbopuffer(api_key="unused", base_url=node.url).namespace("code")
    namespace.write(upsert_rows=[{"id": 1}], encryption={"mode": "customer-managed", "key_name": KEY_NAME})
    MockKms.errors.append((500, "KMSInternalException") if is_control else (400, "KMSInvalidStateException"))
    failures: list[turbopuffer.APIStatusError] = []
    deadline = time.monotonic() + LIFETIME_SECONDS
    while time.monotonic() < deadline:
        try:
            namespace.query(rank_by=("id", "asc"), top_k=1)
        except turbopuffer.APIStatusError as error:
            failures.append(error)
        time.sleep(0.05)
    assert not MockKms.errors, "the node has not renewed the key"
    return f"one failed renewal failed {len(failures)} SDK queries: {failures[0]}" if failures else None


run_check(check_queries)
