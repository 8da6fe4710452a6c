"""Work that runs on another thread during a block."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Callable, Iterator


@contextmanager
def run_in_background(*functions: Callable[[threading.Event], None]) -> Iterator[None]:
    """Each function must return once its event is set. Its exception is raised after the block."""
    stop_event = threading.Event()
    with ThreadPoolExecutor(len(functions)) as executor:
        futures = [executor.submit(function, stop_event) for function in functions]
        try:
            yield
        finally:
            stop_event.set()
        for future in futures:
            future.result()
