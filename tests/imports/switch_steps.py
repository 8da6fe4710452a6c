"""The requests of an import's switch, and the injection of an action before one of them."""

import threading
from concurrent.futures import Future
from functools import partial
from typing import Callable

from harness.import_faults import ImportProxies

# In order: the side that receives each request, and a part of its text. The import's record
# commits before renew_for_fence, seal, disable_events_again and the command's exit.
STEPS = {
    "lock_tables": ("source", "` WRITE"),
    "read_position": ("source", "SHOW MASTER STATUS"),
    "verify_binlog": ("source", "Com_reset"),
    "begin_batch": ("destination", "SAVEPOINT batch"),
    "apply_batch": ("destination", "BEGIN NOT ATOMIC"),
    "commit_batch": ("destination", "COMMIT"),
    "read_databases": ("source", "SHOW DATABASES"),
    "read_logins": ("source", "WITH lifetimes"),
    "read_grants": ("source", "FROM mysql.db"),
    "read_table_times": ("source", "update_time"),
    "hash_small_tables": ("source", "AS table_checksum"),
    "compare_small_tables": ("destination", "AS table_checksum"),
    "read_counters": ("source", "auto_increment FROM"),
    "compare_counters": ("destination", "auto_increment FROM"),
    "set_counter": ("destination", "AUTO_INCREMENT ="),
    "read_time": ("source", "SELECT UNIX_TIMESTAMP()"),
    "read_events": ("source", "FROM mysql.event"),
    "read_definers": ("source", "FROM mysql.global_priv"),
    "renew_for_fence": ("source", "DO 0"),
    "lock_logins": ("source", "ACCOUNT LOCK"),
    "disable_events": ("source", "EXECUTE IMMEDIATE CAST"),
    "list_sessions": ("source", "processlist"),
    "close_sessions": ("source", "HANDLER FOR 1094"),
    "list_sessions_again": ("source", "processlist"),
    "read_databases_again": ("source", "SHOW DATABASES"),
    "read_logins_again": ("source", "WITH lifetimes"),
    "read_grants_again": ("source", "FROM mysql.db"),
    "read_events_again": ("source", "FROM mysql.event"),
    "read_definers_again": ("source", "FROM mysql.global_priv"),
    "read_position_again": ("source", "SHOW MASTER STATUS"),
    "verify_binlog_again": ("source", "Com_reset"),
    "commit_position": ("destination", "COMMIT"),
    "renew_for_switch": ("source", "DO 0"),
    "seal": ("source", "CREATE TRIGGER"),
    "drop_state": ("destination", "DROP DATABASE"),
    "unlock_logins": ("destination", "ACCOUNT UNLOCK"),
    "set_timestamp": ("destination", "SET timestamp = GREATEST"),
    "set_mode": ("destination", "SET sql_mode"),
    "enable_event": ("destination", "` ENABLE"),
    "reset_timestamp": ("destination", "SET timestamp = DEFAULT"),
    "disable_events_again": ("source", "EXECUTE IMMEDIATE CAST"),
}
COM_QUERY = b"\x03"


class StepInjector:
    """Runs `action` once, before the request of `step` is relayed.

    `prepare` runs before each attempt's table lock until then, and must give the switch a write to
    apply and a counter to set.
    """

    def __init__(self, proxies: ImportProxies, step: str, prepare: Callable[[], object],
                 action: Callable[[], object]) -> None:
        self.outcome: Future[None] = Future()  # Of `action`.
        self.unlisted_requests: list[bytes] = []  # Queries of the switch that match no step.
        # The command does not wait for the seal, so the later requests can overtake it.
        earlier_names = [name for name in list(STEPS)[:list(STEPS).index(step)] if name != "seal"]
        self._steps = [STEPS[name] for name in [*earlier_names, step]]
        self._prepare, self._action = prepare, action
        self._next_index = 0
        self._lock = threading.Lock()
        proxies.source.observe_request = partial(self._observe_request, "source")
        proxies.destination.observe_request = partial(self._observe_request, "destination")

    def _observe_request(self, side: str, data: bytes) -> None:
        def matches(step: tuple[str, str]) -> bool:
            return side == step[0] and step[1].encode() in data

        with self._lock:
            if self._next_index == len(self._steps):
                return
            if matches(self._steps[0]):
                self._next_index = 0
                self.unlisted_requests.clear()
                self._prepare()
            is_listed = any(map(matches, STEPS.values()))
            if self._next_index and data[4:5] == COM_QUERY and not is_listed:
                self.unlisted_requests.append(data)
            self._next_index += matches(self._steps[self._next_index])
            if self._next_index < len(self._steps):
                return
        try:
            self._action()
        except ConnectionAbortedError:  # The proxy then discards the request.
            self.outcome.set_result(None)
            raise
        except Exception as error:
            self.outcome.set_exception(error)
        else:
            self.outcome.set_result(None)
