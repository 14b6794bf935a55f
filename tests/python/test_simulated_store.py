"""The simulated store through boto3."""

import io
import random
import uuid
from typing import Any

import boto3
import pytest
from botocore.exceptions import ClientError
from conftest import Cluster


@pytest.fixture
def bucket(cluster: Cluster) -> Any:
    session = boto3.Session(
        aws_access_key_id="test", aws_secret_access_key="test", region_name="us-east-1"
    )
    return session.resource("s3", endpoint_url=cluster.store_url).Bucket(str(uuid.uuid4()))


def test_multipart_upload_copy_and_ranged_download(bucket: Any) -> None:
    content = random.Random(1).randbytes(20 << 20)
    bucket.upload_fileobj(io.BytesIO(content), "source")
    bucket.copy({"Bucket": bucket.name, "Key": "source"}, "copy")
    output = io.BytesIO()
    bucket.download_fileobj("copy", output)
    assert output.getvalue() == content


def test_conditional_put(bucket: Any) -> None:
    head = bucket.Object("head")
    etag = head.put(Body=b"1", IfNoneMatch="*")["ETag"]
    head.put(Body=b"2", IfMatch=etag)
    with pytest.raises(ClientError, match="PreconditionFailed"):
        head.put(Body=b"3", IfMatch=etag)
    assert head.get()["Body"].read() == b"2"


def test_list_and_batch_delete_keep_unusual_keys(bucket: Any) -> None:
    client = bucket.meta.client
    keys = sorted([" padded ", "a+b c", "a%2Fb", "größe/<&>", "../parent", "directory/"])
    for key in keys:
        bucket.put_object(Key=key, Body=b"")
    pages = client.get_paginator("list_objects_v2").paginate(Bucket=bucket.name, MaxKeys=2)
    assert list(pages.search("Contents[].Key")) == keys
    bucket.delete_objects(Delete={"Objects": [{"Key": key} for key in keys]})
    assert client.list_objects_v2(Bucket=bucket.name)["KeyCount"] == 0
