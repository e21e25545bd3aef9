"""Python may not destroy sessions at exit, and their locks would then last until their leases end."""

import atexit
import functools
import os
import sys
import threading
import time
import weakref
from collections import deque

from . import _native
from ._seat import ABANDONED, Seat
from ._types import milliseconds

_EXIT_WAIT = 1.0

_seats: "weakref.WeakSet[Seat]" = weakref.WeakSet()
# Those that outlive their sessions. Any other waits for its own, as it is destroyed.
kept_clients: deque[tuple[object, _native.Client]] = deque(maxlen=16)


def close_at_exit(seat: Seat) -> None:
    _seats.add(seat)
    if "multiprocessing.util" in sys.modules:
        _watch_worker(os.getpid())


@atexit.register
def _close_sessions() -> None:
    deadline = time.monotonic() + _EXIT_WAIT
    seats = list(_seats)
    for call in [seat.close() for seat in seats]:
        call.ended(milliseconds(deadline - time.monotonic()))
    while time.monotonic() < deadline and any(each.is_closing_sessions() for _, each in list(kept_clients)):
        time.sleep(0.001)
    if any(seat.must_tell or seat.has_unfinished_block() for seat in seats):
        print(f"larch: {ABANDONED}", file=sys.stderr)


os.register_at_fork(after_in_child=_seats.clear)
os.register_at_fork(after_in_child=kept_clients.clear)


@functools.cache
def _watch_worker(pid: int) -> None:
    """A forked worker of `multiprocessing` ends by `os._exit`, with no `atexit`."""
    import multiprocessing.util

    if multiprocessing.parent_process() is not None:
        multiprocessing.util.Finalize(None, _close_after_threads, exitpriority=-1000)


def _close_after_threads() -> None:
    """The worker waits for its threads only after its finalizers, and they may still use their sessions."""

    def others() -> list[threading.Thread]:
        passed_over = threading.main_thread(), threading.current_thread()
        return [thread for thread in threading.enumerate() if not thread.daemon and thread not in passed_over]

    def close() -> None:
        while threads := others():
            threads[0].join()
        _close_sessions()

    threading.Thread(target=close, daemon=False).start() if others() else close()
