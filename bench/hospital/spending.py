"""What an M process spends each action's time on, from the kernel's counts and from Larch's log of runs."""

import re
from collections import defaultdict
from pathlib import Path

Spent = dict[str, float]  # Seconds and counts, by the names below.
SECONDS = {"computing": "Computing", "fetching": "Reads that missed", "committing": "Commits and claims"}
COUNTS = {"fetches": "Misses", "commits": "Commits and claims",
          "lost": "Lost tries", "awaited": "Awaited calls"}


class Spending:
    def __init__(self, pid: int, run_log: Path):
        self._schedule = Path(f"/proc/{pid}/schedstat")
        self._run_log, self._read = run_log, 0
        self._began = [0, 0]
        self._spent: Spent = {}

    def begin(self) -> None:
        self.settle()
        self._began = self._nanoseconds()

    def end(self) -> Spent:
        """The result is whole after `settle`, since a run may be logged after its output."""
        computing, queued = ((now - then) / 1e9 for now, then in zip(self._nanoseconds(), self._began))
        self._spent = {"computing": computing, "queued": queued}
        return self._spent

    def settle(self) -> None:
        with open(self._run_log, "a+b") as log:
            log.seek(self._read)
            lines = log.read()
            self._read = log.tell()
        spent: Spent = defaultdict(int)
        for line in lines.decode("latin-1").splitlines():
            fields = re.findall(r" (\w+)=(\d+)", line.partition(" name=")[0])
            numbers = {name: int(value) for name, value in fields}
            if line.startswith("missed "):
                spent["fetches"] += 1
                spent["fetching"] += numbers["us"] / 1e6
            elif line.startswith("awaited "):
                spent["awaited"] += 1
            elif "waiting_us" in numbers:
                spent["lost"] += not line.startswith("applied ")
                spent["commits"] += numbers["trips"]
                spent["committing"] += numbers["waiting_us"] / 1e6
        spent["committing"] = max(spent["committing"] - spent["fetching"], 0)  # A try's wait has both.
        self._spent |= {name: round(value, 6) for name, value in spent.items() if value}
        self._spent = {}

    def _nanoseconds(self) -> list[int]:
        """That it has run, and that it has waited for a processor."""
        return [int(word) for word in self._schedule.read_text().split()[:2]]
