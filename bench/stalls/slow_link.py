"""Forwards loopback ports over one thin or long link, whose queue has no end, like the worst of routers.

Its arguments are pairs of ports: one to listen on, and one to forward to. Each line of its input gives the
link's megabits a second (0 for no limit) and its round trip in milliseconds.
"""

import asyncio
import contextlib
import sys
import time
from dataclasses import dataclass

PACKET_BYTES = 4096  # On a thin link.


@dataclass
class Direction:
    bits_per_second: float = 0
    delay: float = 0
    busy_until: float = 0

    def arrival_of(self, size: int) -> float:
        self.busy_until = max(self.busy_until, time.monotonic())
        if self.bits_per_second:
            self.busy_until += 8 * size / self.bits_per_second
        return self.busy_until + self.delay

    async def carry(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        packets: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def take() -> None:
            with contextlib.suppress(OSError):
                while data := await reader.read(PACKET_BYTES if self.bits_per_second else 1 << 18):
                    packets.put_nowait((self.arrival_of(len(data)), data))
            packets.put_nowait((0, b""))

        async def give() -> None:
            with contextlib.closing(writer):
                while (packet := await packets.get())[1] and not writer.is_closing():
                    if (wait := packet[0] - time.monotonic()) > 0:
                        await asyncio.sleep(wait)
                    writer.write(packet[1])

        await asyncio.gather(take(), give())


async def main() -> None:
    forth, back = Direction(), Direction()

    async def forward(listen: int, target: int) -> asyncio.Server:
        async def join(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
                far_reader, far_writer = await asyncio.open_connection("127.0.0.1", target)
                await asyncio.gather(forth.carry(reader, far_writer), back.carry(far_reader, writer))
        return await asyncio.start_server(join, "127.0.0.1", listen)

    ports = list(map(int, sys.argv[1:]))
    servers = [await forward(listen, target) for listen, target in zip(ports[::2], ports[1::2])]
    print("ready", flush=True)
    orders = asyncio.StreamReader()
    loop = asyncio.get_running_loop()
    await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(orders), sys.stdin)
    while line := await orders.readline():
        megabits, round_trip_ms = map(float, line.split())
        for direction in (forth, back):
            direction.bits_per_second, direction.delay = megabits * 1e6, round_trip_ms / 2000
        print("ready", flush=True)
    for server in servers:
        server.close()


if __name__ == "__main__":
    asyncio.run(main())
