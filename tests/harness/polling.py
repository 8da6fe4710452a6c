"""Waiting for a condition."""

import time
from typing import Callable, Optional, TypeVar

T = TypeVar("T")


def wait_until(
    predicate: Callable[[], Optional[T]],
    description: str = "condition",
    timeout: float = 60,
    ignored: tuple[type[BaseException], ...] = (),
) -> T:
    """Polls `predicate` and returns its first true value; `ignored` exceptions count as false."""
    deadline = time.monotonic() + timeout
    interval = 0.005
    while True:
        last_error = None
        try:
            if value := predicate():
                return value
        except ignored as error:
            last_error = error
        if time.monotonic() >= deadline:
            raise TimeoutError(f"{description}: not true after timeout={timeout}s") from last_error
        time.sleep(interval)
        interval = min(interval * 2, 0.2)
