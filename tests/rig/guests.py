"""Machines that a hypervisor pauses, and whose boot clock, or every clock, fails to count that time."""

import contextlib
import os
import struct
import time
from pathlib import Path

from cluster import LARCH, wait_for


def has_stopped(process):
    try:
        return all((thread / "stat").read_text().rpartition(") ")[2][0] in "TZ"
                   for thread in Path(f"/proc/{process.pid}/task").iterdir())
    except OSError:  # A thread has just ended.
        return False


class Guest:
    """The clocks of one machine."""

    def __init__(self, file):
        self._file = file
        self._file.write_bytes(bytes(16))
        self.environment = {"LD_PRELOAD": str(Path(LARCH).with_name("librig_stopped_clocks.so")),
                            "RIG_CLOCKS": str(self._file),
                            "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"}

    @contextlib.contextmanager
    def paused(self, processes, wall_clock_stops):
        """The caller resumes the processes."""
        for process in processes:
            process.pause()
        wait_for(lambda: all(map(has_stopped, processes)), what=f"{processes} to stop")
        began = time.monotonic_ns()
        yield
        missed = time.monotonic_ns() - began
        boot, wall = struct.unpack("qq", self._file.read_bytes())
        with self._file.open("r+b") as file:
            file.write(struct.pack("qq", boot + missed, wall + missed * wall_clock_stops))
