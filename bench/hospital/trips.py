"""Measures the trip, the floor of one durable write, while a run goes on."""

import asyncio
import random
import time

MESSAGE = bytes(96)  # What `larch bench trip-server` expects.
A_SECOND = 20  # Over all parts.


async def probe(servers: list[str], parts: int, trips: list[tuple[float, float]]) -> None:
    """Until it is cancelled, notes when each began and how long it took."""
    if not servers:
        return
    links = [await asyncio.open_connection(*server.rsplit(":", 1)) for server in servers]
    while True:
        began = time.time()
        for _, writer in links:
            writer.write(MESSAGE)
        for reader, _ in links:
            await reader.readexactly(len(MESSAGE))
        trips.append((began, time.time() - began))
        await asyncio.sleep(random.uniform(0.5, 1.5) * parts / A_SECOND)
