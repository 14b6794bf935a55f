"""Encrypted namespaces through the Python SDK, with a key file and a mock of AWS KMS."""

import base64
import json
import os
import signal
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from conftest import BINARY, Cluster, run_cluster
from turbopuffer import BadRequestError, PermissionDeniedError
from turbopuffer.lib.namespace import Namespace

KMS_REGION = "eu-west-1"
KMS_KEY: Any = {
    "mode": "customer-managed",
    "key_name": f"arn:aws:kms:{KMS_REGION}:111122223333:key/1234abcd",
    "encryption_context": {"tenant": "acme"},
}
ROW_COUNT = 3000
DIMENSION_COUNT = 64


class MockKms(BaseHTTPRequestHandler):
    """Serves Encrypt and Decrypt of one key. Its ciphertexts are indexes into `requests`."""

    requests: list[dict[str, Any]] = []  # noqa: RUF012
    is_disabled = False

    def has_valid_signature(self, body: bytes) -> bool:
        fields = dict(
            field.split("=") for field in self.headers["Authorization"].replace(",", "").split()[1:]
        )
        headers = {name: self.headers[name] for name in fields["SignedHeaders"].split(";")}
        request = AWSRequest("POST", f"http://{self.headers['Host']}/", headers, body)
        request.context["timestamp"] = self.headers["X-Amz-Date"]
        signer = SigV4Auth(
            Credentials(fields["Credential"].split("/")[0], "local"), "kms", KMS_REGION
        )
        text = signer.string_to_sign(request, signer.canonical_request(request))
        return bool(signer.signature(text, request) == fields["Signature"])

    def execute_action(self, body: bytes) -> dict[str, str]:
        request = json.loads(body)
        if not self.has_valid_signature(body):
            return {"__type": "InvalidSignatureException"}
        if request["KeyId"] != KMS_KEY["key_name"]:
            return {"__type": "NotFoundException"}
        if self.is_disabled:
            return {"__type": "DisabledException"}
        if self.headers["X-Amz-Target"] == "TrentService.Encrypt":
            self.requests.append(request)
            index = str(self.requests.index(request))
            return {"CiphertextBlob": base64.b64encode(index.encode()).decode()}
        original = self.requests[int(base64.b64decode(request["CiphertextBlob"]))]
        if original["EncryptionContext"] != request["EncryptionContext"]:
            return {"__type": "InvalidCiphertextException"}
        return {"Plaintext": original["Plaintext"]}

    def do_POST(self) -> None:
        response = self.execute_action(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response(400 if "__type" in response else 200)
        self.end_headers()
        self.wfile.write(json.dumps(response).encode())


@dataclass(frozen=True)
class Deployment:
    cluster: Cluster
    key_path: Path

    def create_file_key(self, name: str) -> Any:
        self.store_file_key(name, base64.b64encode(os.urandom(32)).decode())
        return {"mode": "customer-managed", "key_name": f"file:{name}"}

    def store_file_key(self, name: str, value: str) -> None:
        new_path = self.key_path.with_suffix(".new")
        new_path.write_text(json.dumps({**json.loads(self.key_path.read_text()), name: value}))
        new_path.replace(self.key_path)

    def open_namespace(self, name: str, node_index: int = 0) -> Namespace:
        return self.cluster.create_client(node_index).with_options(max_retries=20).namespace(name)

    def find_secrets(self, pattern: str, secrets: list[bytes]) -> list[bytes]:
        paths = self.cluster.data_directory.glob(pattern)
        found = set()
        for path in paths:
            try:
                contents = path.read_bytes()
            except (FileNotFoundError, IsADirectoryError):
                continue
            found |= {secret for secret in secrets if secret in contents}
        return [secret for secret in secrets if secret in found]


@contextmanager
def run_deployment(directory: Path) -> Iterator[Deployment]:
    key_path = directory / "keys.json"
    key_path.write_text("{}")
    with ThreadingHTTPServer(("127.0.0.1", 0), MockKms) as kms:
        threading.Thread(target=kms.serve_forever, daemon=True).start()
        options = [f"--encryption-key-file={key_path}", "--encryption-key-lifetime=2s", "--aws-kms"]
        options += [
            f"--aws-kms-endpoint=http://127.0.0.1:{kms.server_port}",
            "--disk-cache-size=64MiB",
        ]
        with contextmanager(run_cluster)(directory / "cluster", *options) as cluster:
            yield Deployment(cluster, key_path)
        kms.shutdown()


@pytest.fixture(scope="module")
def deployment(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Deployment]:
    with run_deployment(tmp_path_factory.mktemp("encryption")) as started:
        yield started


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 300
    while not condition():
        assert time.monotonic() < deadline, "the condition is still false after 300 s"
        time.sleep(0.1)


def write_secrets(namespace: Namespace, **options: Any) -> list[bytes]:
    """Writes an object and a tail. Returns a name, a value of the tail, and two vectors."""
    name, value = f"name_{os.urandom(8).hex()}", os.urandom(8).hex()
    vectors = [[byte / 7 for byte in os.urandom(DIMENSION_COUNT)] for _ in range(ROW_COUNT)]
    # The checksum of a page may split any one copy of a vector.
    vectors[1::100] = [vectors[1]] * (ROW_COUNT // 100)
    rows: Any = [{"id": index, "vector": vector} for index, vector in enumerate(vectors)]
    namespace.write(upsert_rows=rows[1:], distance_metric="euclidean_squared", **options)
    namespace.write(upsert_rows=[rows[0] | {name: value}])
    return [name.encode(), value.encode(), *(struct.pack("8f", *v[:8]) for v in vectors[:2])]


def read_vector(namespace: Namespace) -> bytes:
    """Returns the last secret of `write_secrets`."""
    rows = namespace.query(rank_by=("id", "asc"), top_k=2, include_attributes=["vector"]).rows
    assert rows is not None and isinstance(rows[1].vector, list)
    return struct.pack("8f", *rows[1].vector[:8])


def is_refused(namespace: Namespace) -> bool:
    try:
        read_vector(namespace)
    except PermissionDeniedError as error:
        assert "encryption key" in error.message
        return True
    return False


def test_bucket_and_disks_have_no_plaintext_and_a_node_failure_loses_nothing(
    tmp_path: Path,
) -> None:
    with run_deployment(tmp_path) as deployment:
        keys = {"kms": KMS_KEY, "file": deployment.create_file_key("acme")}
        secrets = {
            name: write_secrets(deployment.open_namespace(name), encryption=key)
            for name, key in keys.items()
        }
        visible = write_secrets(deployment.open_namespace("plaintext"))
        assert deployment.find_secrets("store/**/*", visible) == visible
        wait_until(lambda: deployment.find_secrets("node-*/**/*", visible[-1:]) == visible[-1:])

        os.kill(deployment.cluster.node_process_ids[0], signal.SIGKILL)
        for name, key in keys.items():
            namespace = deployment.open_namespace(name, 2)
            assert read_vector(namespace) == secrets[name][-1]
            assert namespace.metadata().to_dict()["encryption"] == key
    hidden = [base64.b64decode(request["Plaintext"]) for request in MockKms.requests]
    assert deployment.find_secrets("**/*", hidden + secrets["kms"] + secrets["file"]) == []


def test_key_is_revoked_and_rotated(deployment: Deployment, namespace_name: str) -> None:
    namespace = deployment.open_namespace(namespace_name)
    expected = write_secrets(namespace, encryption=KMS_KEY)[-1]
    MockKms.is_disabled = True
    try:
        wait_until(lambda: is_refused(namespace))
    finally:
        MockKms.is_disabled = False
    wait_until(lambda: not is_refused(namespace))

    file_key = deployment.create_file_key(namespace_name)
    metadata = namespace.update_metadata(extra_body={"encryption": file_key})
    assert metadata.to_dict()["encryption"] == file_key
    copy = deployment.open_namespace(f"{namespace_name}-copy")
    copy.write(copy_from_namespace=namespace_name)
    assert read_vector(copy) == read_vector(namespace) == expected

    deployment.create_file_key(namespace_name)
    wait_until(lambda: is_refused(namespace) and is_refused(copy))
    namespace.delete_all()


@pytest.mark.parametrize(
    ("fields", "expected_message"),
    [
        ({"key_name": "projects/a/locations/b/keyRings/c/cryptoKeys/d"}, "Malformed"),
        ({"key_name": "arn:aws:kms:eu-west-1:1:alias/a"}, "Malformed"),
        ({"key_name": "arn:aws:kms:eu-west-1:1:key/absent"}, "NotFoundException"),
        ({"key_name": "file:absent"}, "has no key"),
        ({"encryption_context": {"aws:a": "b"}}, "reserved prefix"),
        ({"encryption_context": {"a": "b" * 2048}}, "at most 2048"),
    ],
)
def test_unusable_key_creates_no_namespace(
    deployment: Deployment, namespace_name: str, fields: dict[str, Any], expected_message: str
) -> None:
    namespace, encryption = deployment.open_namespace(namespace_name), KMS_KEY | fields
    with pytest.raises(BadRequestError, match=expected_message):
        namespace.write(upsert_rows=[{"id": 1}], encryption=encryption)
    assert not namespace.exists()


def test_node_without_a_key_service_refuses_encryption(namespace: Namespace) -> None:
    with pytest.raises(BadRequestError, match="without --aws-kms"):
        namespace.write(upsert_rows=[{"id": 1}], encryption=KMS_KEY)


def test_invalid_key_file_prevents_the_start_and_is_not_quoted(tmp_path: Path) -> None:
    key_path = tmp_path / "keys.json"
    key_path.write_text('{"acme": "c2hvcnQ="}')
    options = ["--listen=127.0.0.1:0", "--store=s3://absent?endpoint=http://127.0.0.1:1"]
    options += [f"--cache-dir={tmp_path}", f"--encryption-key-file={key_path}"]
    result = subprocess.run(
        [BINARY, "serve", *options], capture_output=True, text=True, timeout=300
    )
    assert result.returncode != 0
    assert '"acme" is not 32 bytes' in result.stderr and "c2hvcnQ" not in result.stderr


@pytest.mark.parametrize("file_name", ["rows.parquet", "rows.jsonl"])
def test_export_is_imported_with_its_key(
    deployment: Deployment, namespace_name: str, tmp_path: Path, file_name: str
) -> None:
    source, copy, existing = (f"{namespace_name}-{suffix}" for suffix in "abc")
    deployment.open_namespace(source).write(upsert_rows=[{"id": 1}], encryption=KMS_KEY)
    deployment.open_namespace(existing).write(upsert_rows=[{"id": 2}])
    path, schema_path = tmp_path / file_name, tmp_path / "schema.json"
    deployment.cluster.run_command("export", source, path, f"--schema-output={schema_path}")
    options = [f"--schema-file={schema_path}"] if file_name == "rows.jsonl" else []
    for name, expected in [(copy, KMS_KEY), (existing, {"mode": "default"})]:
        deployment.cluster.run_command("import", name, path, *options)
        assert deployment.open_namespace(name).metadata().to_dict()["encryption"] == expected
