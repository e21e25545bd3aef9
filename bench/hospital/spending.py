"""What an M process spends each action's time on, from the kernel's counts and from Larch's log of runs."""

import re
from collections import defaultdict
from pathlib import Path

# Seconds and counts, by the names below. A name with a space is a kind of line in the log, with its seconds.
Spent = dict[str, float]
SECONDS = {"computing": "Computing", "fetching": "Reads that missed", "committing": "Commits and claims"}
COUNTS = {"fetches": "Misses", "commits": "Commits and claims",
          "lost": "Lost tries", "awaited": "Awaited calls"}


def _kind_of(line: str) -> str:
    """Its outcome, cause and global, such as `refused write ^ORD`."""
    return " ".join([line.split()[0], *re.findall(r"(?<= cause=)\S+|\^[%\w]+", line)[:2]]) + " "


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
        fetching = 0  # In this try, whose wait includes that.
        for line in lines.decode("latin-1").splitlines():
            fields = re.findall(r" (\w+)=(\d+)", line.partition(" name=")[0])
            numbers = {name: int(value) for name, value in fields}
            if line.startswith("missed "):
                spent["fetches"] += 1
                spent["fetching"] += numbers["us"] / 1e6
                spent[_kind_of(line)] += numbers["us"] / 1e6
                fetching += numbers["us"]
            elif line.startswith("awaited "):
                spent["awaited"] += 1
                spent[_kind_of(line)] += 0.001  # Its time isn't logged.
            elif "waiting_us" in numbers:
                spent["lost"] += not line.startswith("applied ")
                spent["commits"] += numbers["trips"]
                spent["committing"] += numbers["waiting_us"] / 1e6
                spent[_kind_of(line)] += max(numbers["waiting_us"] - fetching, 0) / 1e6
                fetching = 0
        spent["committing"] = max(spent["committing"] - spent["fetching"], 0)  # A try's wait has both.
        self._spent |= {name: round(value, 6) for name, value in spent.items() if value}
        self._spent = {}

    def _nanoseconds(self) -> list[int]:
        """That it has run, and that it has waited for a processor."""
        return [int(word) for word in self._schedule.read_text().split()[:2]]
