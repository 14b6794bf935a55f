"""Each pass of the sweep sends one KMS `Decrypt` for every encrypted namespace, although no client uses it and collection
needs no key. The documented cost of a pass is its listings and two GETs for each namespace, and a key is said to be
unwrapped only while it is used. The script counts the requests of a mock during two passes over idle namespaces on a
restarted node. The control keeps the default `--sweep-interval`, and so has no such pass.
"""

import base64
import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import Cluster, allocate_port, run_check

ENCRYPTION = {"mode": "customer-managed", "key_name": "arn:aws:kms:us-east-1:111122223333:key/1234abcd"}
NAMESPACE_COUNT = 100
SWEEP_INTERVAL_SECONDS = 20


class MockKms(BaseHTTPRequestHandler):
    """Its ciphertext is the reversed plaintext."""

    actions: list[str] = []

    def do_POST(self) -> None:
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.actions.append(self.headers["X-Amz-Target"])
        names = ["Plaintext", "CiphertextBlob"]
        input_name, output_name = names if "Plaintext" in request else names[::-1]
        output = base64.b64encode(base64.b64decode(request[input_name])[::-1]).decode()
        self.send_response_only(200)
        self.end_headers()
        self.wfile.write(json.dumps({output_name: output}).encode())


def check_requests(cluster: Cluster, is_control: bool) -> str | None:
    kms = ThreadingHTTPServer(("127.0.0.1", allocate_port()), MockKms)
    threading.Thread(target=kms.serve_forever, daemon=True).start()
    cluster.start_store("instant")
    options = ["--aws-kms", f"--aws-kms-endpoint=http://127.0.0.1:{kms.server_port}", "--encryption-key-lifetime=5s"]
    (node,) = cluster.start_nodes(1, options)
    for index in range(NAMESPACE_COUNT):
        assert node.send_write(f"code-{index}", {"upsert_rows": [{"id": 1}], "encryption": ENCRYPTION})[0] == 200
    node.stop_process()
    node.command += [] if is_control else [f"--sweep-interval={SWEEP_INTERVAL_SECONDS}s"]
    node.start_process()
    node.wait_until_ready()
    MockKms.actions.clear()
    time.sleep(2 * SWEEP_INTERVAL_SECONDS)
    request_count = len(MockKms.actions)
    if request_count < NAMESPACE_COUNT / 2:
        return None
    return f"two passes over {NAMESPACE_COUNT} idle namespaces sent {request_count} times {set(MockKms.actions)}"


run_check(check_requests)
