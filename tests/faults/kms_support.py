"""A mock of AWS KMS on 127.0.0.1, for the scripts in this directory."""

import base64
import json
import random
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from harness import allocate_port


def format_arn(key_id: str, region: str = "us-east-1") -> str:
    return f"arn:aws:kms:{region}:111122223333:key/{key_id}"


def build_encryption(key_id: str) -> dict[str, str]:
    return {"mode": "customer-managed", "key_name": format_arn(key_id)}


class KmsHandler(BaseHTTPRequestHandler):
    server: "MockKms"
    protocol_version = "HTTP/1.1"
    wbufsize = -1

    def do_POST(self) -> None:
        kms, request = self.server, json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        region, key_id = request["KeyId"].split(":")[3], request["KeyId"].split("/")[1]
        kms.call_count += 1
        mode = kms.modes.get(key_id) or kms.modes.get(region)
        if mode == "hang":
            # The read returns when the node closes the connection.
            self.rfile.read(1)
            self.close_connection = True
            return
        time.sleep(kms.delay_seconds)
        response: dict[str, Any]
        if mode == "disabled":
            status, response = 400, {"__type": "DisabledException"}
        elif mode == "error" or random.random() < kms.error_probability:
            status, response = 500, {"__type": "KMSInternalException"}
        elif "Plaintext" in request:
            blob = key_id.encode() + b":" + base64.b64decode(request["Plaintext"])[::-1]
            status, response = 200, {"CiphertextBlob": base64.b64encode(blob).decode()}
        else:
            stored_id, _, data = base64.b64decode(request["CiphertextBlob"]).partition(b":")
            status, response = 200, {"Plaintext": base64.b64encode(data[::-1]).decode()}
            if stored_id.decode() != key_id:
                status, response = 400, {"__type": "IncorrectKeyException"}
        body = json.dumps(response).encode()
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


class MockKms(ThreadingHTTPServer):
    """`modes` maps a key id or a region to `disabled`, `error` or `hang`."""

    request_queue_size = 1024

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", allocate_port()), KmsHandler)
        self.modes: dict[str, str] = {}
        self.call_count, self.delay_seconds, self.error_probability = 0, 0.0, 0.0
        self.options = ["--aws-kms", f"--aws-kms-endpoint=http://127.0.0.1:{self.server_port}"]
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_: Any) -> None:
        """A node closes the connection of a call after its timeout."""
