"""Locks, reads, writes and unlocks a chart of its own until its input ends, and prints its calls' waits."""

import json
import os
import select
import sys
import time
from collections.abc import Callable
from typing import TypeVar

import larch

from stage import percentile

PAUSE = 0.002  # Seconds between edits.
Answer = TypeVar("Answer")


def main() -> None:
    session = larch.connect(sys.argv[1], timeout=None)
    chart = ("BYSTANDER", os.getpid())
    waits: list[float] = []
    failures: list[str] = []

    def timed(call: Callable[[], Answer]) -> Answer:
        began = time.monotonic()
        answer = call()
        waits.append((time.monotonic() - began) * 1000)
        return answer

    edits = 0
    session.set(chart, edits)
    print("ready", flush=True)
    try:
        while not select.select([sys.stdin], [], [], PAUSE)[0]:
            timed(lambda: session.lock(chart))
            if timed(lambda: session.get(chart)) != str(edits).encode():
                failures.append("the bystander read a wrong value")
            edits += 1
            timed(lambda: session.set(chart, edits))
            timed(lambda: session.unlock(chart))
    except larch.Error as error:
        failures.append(f"the bystander failed: {error!r}")
    waits.sort()
    print(json.dumps({"waits": [len(waits), *(percentile(waits, share) for share in (50, 99, 100))],
                      "failures": failures[:1]}))


if __name__ == "__main__":
    main()
