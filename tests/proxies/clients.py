"""One interface for the SDKs and for a plain HTTP client.

The TypeScript client needs `npm ci` and `npx tsc` in `tests/typescript`.
"""

import asyncio
import json
import subprocess
from pathlib import Path
from typing import Any, Protocol
from urllib.parse import urlsplit

import turbopuffer
from harness import send_request

SDK_CLIENTS = ["python", "python-async", "typescript"]
TYPESCRIPT_DRIVER = Path(__file__).parents[1] / "typescript/target/driver.js"


def get_retry_count(has_retries: bool) -> int:
    return turbopuffer.DEFAULT_MAX_RETRIES if has_retries else 0


class Client(Protocol):
    def send_call(self, namespace: str, write: Any, timeout_seconds: float = 60) -> str | None:
        """Sends `write`, or deletes `namespace` if it is None. Returns the error, if any."""

    def close(self) -> None: ...


class PlainClient:
    """Sends one request without any of the SDKs' headers."""

    def __init__(self, url: str) -> None:
        self.port = urlsplit(url).port or 80

    def send_call(self, namespace: str, write: Any, timeout_seconds: float = 60) -> str | None:
        method, path = "DELETE" if write is None else "POST", f"/v2/namespaces/{namespace}"
        status, body = send_request(self.port, method, path, write, timeout=timeout_seconds)
        return None if status == 200 else f"{status} {body}"

    def close(self) -> None:
        pass


class PythonClient:
    def __init__(self, url: str, has_retries: bool) -> None:
        self.sdk = turbopuffer.Turbopuffer(
            base_url=url, api_key="local", max_retries=get_retry_count(has_retries)
        )

    def send_call(self, namespace: str, write: Any, timeout_seconds: float = 60) -> str | None:
        resource = self.sdk.namespace(namespace)
        try:
            if write is None:
                resource.delete_all(timeout=timeout_seconds)
            else:
                resource.write(**write, timeout=timeout_seconds)
        except turbopuffer.APIError as error:
            return repr(error)
        return None

    def close(self) -> None:
        self.sdk.close()


class AsyncPythonClient:
    def __init__(self, url: str, has_retries: bool) -> None:
        self.loop = asyncio.new_event_loop()
        self.sdk = turbopuffer.AsyncTurbopuffer(
            base_url=url, api_key="local", max_retries=get_retry_count(has_retries)
        )

    def send_call(self, namespace: str, write: Any, timeout_seconds: float = 60) -> str | None:
        resource = self.sdk.namespace(namespace)
        try:
            if write is None:
                self.loop.run_until_complete(resource.delete_all(timeout=timeout_seconds))
            else:
                self.loop.run_until_complete(resource.write(**write, timeout=timeout_seconds))
        except turbopuffer.APIError as error:
            return repr(error)
        finally:
            # The transport closes an abandoned connection in a later iteration of the loop.
            self.loop.run_until_complete(asyncio.sleep(0.001))
        return None

    def close(self) -> None:
        self.loop.run_until_complete(self.sdk.close())
        self.loop.close()


class TypeScriptClient:
    def __init__(self, url: str, has_retries: bool) -> None:
        command = ["node", str(TYPESCRIPT_DRIVER), url, *([] if has_retries else ["--no-retries"])]
        self.process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        assert self.process.stdout and self.process.stdout.readline() == "ready\n"

    def send_call(self, namespace: str, write: Any, timeout_seconds: float = 60) -> str | None:
        assert self.process.stdin and self.process.stdout
        call = {"namespace": namespace, "write": write, "timeoutMs": int(timeout_seconds * 1000)}
        print(json.dumps(call), file=self.process.stdin, flush=True)
        error: str | None = json.loads(self.process.stdout.readline())
        return error

    def close(self) -> None:
        self.process.kill()
        self.process.communicate()


def create_client(name: str, url: str, has_retries: bool) -> Client:
    """`name` is "plain", which never retries, or an element of SDK_CLIENTS."""
    match name:
        case "plain":
            return PlainClient(url)
        case "python":
            return PythonClient(url, has_retries)
        case "python-async":
            return AsyncPythonClient(url, has_retries)
        case "typescript":
            return TypeScriptClient(url, has_retries)
    raise ValueError(f"name is {name!r}, expected 'plain' or one of {SDK_CLIENTS}")
