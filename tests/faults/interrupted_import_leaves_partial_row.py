"""Promise: each row of an import is stored whole or not at all.

Trigger: a row with more array elements than one write takes, and a proxy that refuses the write after its upsert.
The control's row fits one write. The destination has an earlier version of the row, or with --empty no row.
Cause: `import` upserted such a row in the destination without its long values, and then added them with patches.
"""

import json
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import Cluster, allocate_port, run_check


def check_import(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    schema = {name: {"type": "[]bool", "filterable": False} for name in "ab"}
    assert node.send_write("rows", {"upsert_rows": [{"id": 1, "a": [False], "b": [False]}], "schema": schema})[0] == 200
    is_empty = "--empty" in sys.argv
    if is_empty:
        assert node.send_write("rows", {"deletes": [1]})[0] == 200
    has_upserted = threading.Event()

    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_reply(*node.send_request("GET", self.path))

        def do_DELETE(self) -> None:
            self.send_reply(403, {"status": "error", "error": "refused by the proxy"})

        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            if has_upserted.is_set():
                return self.send_reply(403, {"status": "error", "error": "refused by the proxy"})
            status, response = node.send_request("POST", self.path, body)
            if status == 200 and b"upsert_rows" in body:
                has_upserted.set()
            return self.send_reply(status, response)

        def send_reply(self, status: int, response: object) -> None:
            self.send_response_only(status)
            self.end_headers()
            self.wfile.write(json.dumps(response).encode())

    proxy = ThreadingHTTPServer(("127.0.0.1", allocate_port()), Proxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    elements = [True] * (10 if is_control else 4_400_000)
    (cluster.directory / "row.jsonl").write_text(json.dumps({"id": 1, "a": elements, "b": elements}))
    command = [cluster.binary, "import", "rows", "row.jsonl", f"--url=http://127.0.0.1:{proxy.server_port}"]
    result = subprocess.run(command, cwd=cluster.directory, capture_output=True, text=True)
    is_refused = not is_empty and result.returncode == 1 and "exceeds the limits of one write" in result.stderr
    assert has_upserted.is_set() or is_refused, result.stderr
    _, body = node.send_query("rows", {"rank_by": ["id", "asc"], "top_k": 1, "include_attributes": True})
    old_rows = [] if is_empty else [{"id": 1, "a": [False], "b": [False]}]
    if body["rows"] == ([{"id": 1, "a": elements, "b": elements}] if result.returncode == 0 else old_rows):
        return None
    return f"the import exits with {result.returncode}, and the stored rows are {str(body['rows'])[:200]}"


run_check(check_import)
