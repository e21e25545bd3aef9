"""A link that a test can stall or close."""

import contextlib
import math
import select
import socket
import threading
import time


class Relay:
    """Passes connections from one port to another. Each stalls once it has carried `limit` bytes."""

    def __init__(self, port, target, limit=math.inf):
        self.limit = limit
        self.has_stalled = False
        self._is_open = True
        self._listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self._accept, args=[target], daemon=True).start()

    def close(self):
        self._is_open = False
        self._listener.shutdown(socket.SHUT_RDWR)

    def _accept(self, target):
        with contextlib.suppress(OSError), self._listener:
            while True:
                near = self._listener.accept()[0]
                threading.Thread(target=self._carry, args=[near, target], daemon=True).start()

    def _carry(self, near, target):
        carried = 0
        with contextlib.suppress(OSError), near, socket.create_connection(("127.0.0.1", target)) as far:
            while self._is_open:
                if carried > self.limit:
                    self.has_stalled = True
                    time.sleep(0.05)
                    continue
                for source in select.select([near, far], [], [], 0.05)[0]:
                    data = source.recv(1 << 16)
                    if not data or not self._is_open:
                        return
                    carried += len(data)
                    (near if source is far else far).sendall(data)
