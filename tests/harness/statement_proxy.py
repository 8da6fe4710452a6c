"""A loopback proxy that runs a callback just before it relays a chosen statement."""

import socket
import threading
from contextlib import suppress
from typing import Callable

from harness.reply_proxy import shut_down_sockets


class StatementProxy:
    def __init__(self, target_port: int) -> None:
        self._target = ("127.0.0.1", target_port)
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._callbacks: dict[bytes, Callable[[], object]] = {}
        self.clients: set[socket.socket] = set()  # Those that are not yet closed.
        # It gets each request before the server does. An OSError discards it and its connection.
        self.observe_request: Callable[[bytes], object] = lambda data: None
        self.observe_reply: Callable[[bytes], object] = lambda data: None
        self.port: int = self._listener.getsockname()[1]
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def intercept_statement(self, text: str, callback: Callable[[], object]) -> None:
        """Runs `callback` once, before the next request that contains `text`."""
        self._callbacks[text.encode()] = callback

    def has_pending_callbacks(self) -> bool:
        return bool(self._callbacks)

    def close(self) -> None:
        shut_down_sockets(self._listener)
        self._listener.close()

    def _accept_connections(self) -> None:
        with suppress(OSError):
            while True:
                client = self._listener.accept()[0]
                self.clients.add(client)
                threading.Thread(target=self._serve_client, args=(client,), daemon=True).start()

    def _serve_client(self, client: socket.socket) -> None:
        with suppress(OSError), client, socket.create_connection(self._target) as server:
            replies = threading.Thread(target=self._copy_bytes, args=(server, client, False))
            replies.start()
            self._copy_bytes(client, server, True)
            replies.join()
        self.clients.discard(client)

    def _copy_bytes(self, source: socket.socket, target: socket.socket, is_request: bool) -> None:
        with suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 20):
                (self.observe_request if is_request else self.observe_reply)(data)
                for text in list(self._callbacks) if is_request else []:
                    if text in data and (callback := self._callbacks.pop(text, None)):
                        callback()
                target.sendall(data)
        shut_down_sockets(source, target)
