"""A TCP proxy before each server, which can hold back what one process sends to another."""

import asyncio
import contextlib
import socket
import threading

SITE_DISTANCE = 0.01  # Seconds, one way.


class Proxies:
    """A process is named by the loopback address that it dials from."""

    def __init__(self):
        self.distance = 0  # What one server sends to another waits for once to twice so many seconds.
        self.sites = {}  # Of servers. Between two sites they wait for SITE_DISTANCE too.
        self._servers = set()
        self._cuts = {}
        self._damage = None
        self._seconds_a_byte = {}
        self._changed = asyncio.Event()
        self._loop = asyncio.new_event_loop()
        self._listeners = []
        self._connections = set()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def add(self, name, port):
        """Returns the port at which others reach the server that listens on `port`."""
        self._servers.add(name)
        listener = socket.create_server(("127.0.0.1", 0))
        self._listeners.append(self._run(asyncio.start_server(
            lambda reader, writer: self._connect(name, port, reader, writer), sock=listener)))
        return listener.getsockname()[1]

    @contextlib.contextmanager
    def cut(self, pairs):
        """Nothing passes from the first to the second of any pair. As with TCP, it arrives afterwards."""
        key = object()
        self._cuts[key] = set(pairs)
        try:
            yield
        finally:
            del self._cuts[key]
            self._loop.call_soon_threadsafe(self._wake)

    @contextlib.contextmanager
    def thin(self, pairs, megabits):
        """Each connection of those pairs carries only so many a second."""
        self._seconds_a_byte = dict.fromkeys(pairs, 8e-6 / megabits)
        try:
            yield
        finally:
            self._seconds_a_byte = {}

    @contextlib.contextmanager
    def damage(self, random, odds):
        """Flips a bit in that share of the bursts that pass. Yields a list that gains each one's pair."""
        flipped = []
        self._damage = random, odds, flipped
        try:
            yield flipped
        finally:
            self._damage = None

    def reset_connections(self):
        self._run(self._reset())

    def close(self):
        for listener in self._listeners:
            self._loop.call_soon_threadsafe(listener.close)
        self.reset_connections()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()

    def _run(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    async def _reset(self):
        for connection in self._connections:
            connection.cancel()
        await asyncio.gather(*self._connections, return_exceptions=True)

    def _wake(self):
        self._changed.set()
        self._changed.clear()

    async def _passable(self, pair):
        while any(pair in cut for cut in list(self._cuts.values())):
            await self._changed.wait()

    def _as_delivered(self, pair, data):
        random, odds, flipped = self._damage or (None, 0, None)
        if not odds or random.random() >= odds:
            return data
        flipped.append(pair)
        damaged = bytearray(data)
        damaged[random.randrange(len(data))] ^= 1 << random.randrange(8)
        return damaged

    async def _pump(self, pair, reader, writer):
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 13 if pair in self._seconds_a_byte else 1 << 18):
                if pair in self._seconds_a_byte:
                    await asyncio.sleep(len(data) * self._seconds_a_byte.get(pair, 0))
                if self.distance and self._servers.issuperset(pair):
                    await asyncio.sleep(self.distance)
                if len({self.sites.get(end) for end in pair} - {None}) == 2:
                    await asyncio.sleep(SITE_DISTANCE)
                await self._passable(pair)
                writer.write(self._as_delivered(pair, data))
                await writer.drain()
        await self._passable(pair)
        writer.close()

    async def _connect(self, server, port, reader, writer):
        self._connections.add(asyncio.current_task())
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            caller = (writer.get_extra_info("peername") or [None])[0]
            await self._passable((caller, server))
            server_reader, server_writer = await asyncio.open_connection("127.0.0.1", port)
            with contextlib.closing(server_writer):
                await asyncio.gather(self._pump((caller, server), reader, server_writer),
                                     self._pump((server, caller), server_reader, writer))
        self._connections.discard(asyncio.current_task())
