"""Follows the servers' counters, which start again with each process."""

import collections


class Rise:
    """How far some counters rose over all servers, less what a crash took unseen."""

    def __init__(self, *names):
        self.counts = collections.Counter()
        self._names = names
        self._seen = {}

    def note(self, status):
        for server in status["servers"]:
            for name in self._names if server["counters"] else []:
                total = server["counters"].get(f"{name}_total", 0)  # An earlier version may lack it.
                self.counts[name] += max(0, total - self._seen.get((server["id"], name), total))
                self._seen[server["id"], name] = total
        return self.counts


def watch(testbed, names, done):
    """Runs until `done` is set, and returns the rise."""
    rise = Rise(*names)
    while not done.is_set():
        rise.note(testbed.status())
        done.wait(0.5)
    return rise.counts
