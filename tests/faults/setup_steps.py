"""Repeats the steps of a set-up that can fail for lack of CPU time. No verdict may depend on a repeated step's success."""

import sys
import time
import uuid
from collections.abc import Callable
from typing import Any, ParamSpec, TypeVar

from harness import Server

ATTEMPT_COUNT_MAX, RETRY_DELAY_SECONDS = 5, 3

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


def retry_step(step: Callable[Parameters, Result], *arguments: Parameters.args, **options: Parameters.kwargs) -> Result:
    """Calls `step` until no assertion of it fails, at most `ATTEMPT_COUNT_MAX` times."""
    for _ in range(ATTEMPT_COUNT_MAX - 1):
        try:
            return step(*arguments, **options)
        except AssertionError as error:
            print(f"{step.__name__} has failed, and is repeated: {str(error)[:300]}", file=sys.stderr)
            time.sleep(RETRY_DELAY_SECONDS)
    return step(*arguments, **options)


def commit_write(node: Server, namespace: str, body: Any, timeout: float = 60) -> None:
    """Repeats the write until it gets a 200. Its key makes it apply once."""
    headers = {"Idempotency-Key": uuid.uuid4().hex}

    def send_write() -> None:
        response = node.send_write(namespace, body, headers=headers, timeout=timeout)
        assert response[0] == 200, response

    retry_step(send_write)
