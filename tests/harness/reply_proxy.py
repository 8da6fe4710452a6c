"""A loopback proxy that can lose what a server sends to its callers."""

import socket
import threading
from contextlib import suppress
from typing import Callable

from harness.cluster import Server


class ReplyProxy:
    """Stands in front of a server's `endpoint` port. Create it before the server starts."""

    def __init__(self, server: Server, endpoint: str = "rpc") -> None:
        # Each new connection removes the first callback and runs it before its request is relayed.
        self.request_callbacks: list[Callable[[], None]] = []
        self.connection_threads: list[threading.Thread] = []  # Each ends with its connection.
        self._target = ("127.0.0.1", server.get_port(f"{endpoint}.listen"))
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._sockets: list[socket.socket] = []
        self._stalled_sockets: set[socket.socket] = set()
        self._drops_replies = False
        server.configure({f"{endpoint}.advertise": f"127.0.0.1:{self._listener.getsockname()[1]}"})
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def drop_replies(self) -> None:
        """Requests still reach the server."""
        self._drops_replies = True

    def stall_connections(self) -> None:
        """The open connections deliver no more bytes in either direction. New ones work."""
        self._stalled_sockets.update(self._sockets)

    def reset_connections(self) -> None:
        """Ends the open connections, and relays new ones in full."""
        sockets, self._sockets = self._sockets, []
        shut_down_sockets(*sockets)
        self._drops_replies = False

    def close(self) -> None:
        shut_down_sockets(self._listener)
        self._listener.close()
        self.reset_connections()

    def _accept_connections(self) -> None:
        with suppress(OSError):
            while True:
                caller = self._listener.accept()[0]
                thread = threading.Thread(target=self._serve_caller, args=(caller,), daemon=True)
                thread.start()
                self.connection_threads.append(thread)

    def _serve_caller(self, caller: socket.socket) -> None:
        with suppress(OSError), caller, socket.create_connection(self._target) as server:
            self._sockets += [caller, server]
            for connection in caller, server:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            replies = threading.Thread(target=self._copy_bytes, args=(server, caller, True))
            replies.start()
            if self.request_callbacks:
                callback = self.request_callbacks.pop(0)
                # The reply to the ClientHello completes the caller's TLS 1.3 handshake, so its
                # 1.5 s timeout does not limit the callback. The server's, of 10 s, does.
                server.sendall(caller.recv(1 << 16))
                callback()
            self._copy_bytes(caller, server, False)
            replies.join()

    def _copy_bytes(self, source: socket.socket, target: socket.socket, is_reply: bool) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if not (is_reply and self._drops_replies) and source not in self._stalled_sockets:
                    target.sendall(data)
        shut_down_sockets(source, target)


def shut_down_sockets(*sockets: socket.socket) -> None:
    for connection in sockets:
        with suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)
