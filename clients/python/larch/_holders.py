"""Which thread, task or job a lock call is made for."""

import itertools
import sys
import threading
import weakref
from contextvars import ContextVar
from types import FrameType

from ._seat import current_task

# Where the standard library's pools run a job, and the variables that tell one from the next.
_POOLS = {
    ("concurrent.futures.thread", "run"): ("self",),
    ("multiprocessing.pool", "worker"): ("job", "i"),
}

_numbers = itertools.count(1)
_tasks: weakref.WeakKeyDictionary[object, int] = weakref.WeakKeyDictionary()
_job: ContextVar[tuple[object, int]] = ContextVar("larch_job", default=(None, 0))


def current_holder() -> int:
    """The number of the running task, or else of the pool's job, or else of the thread.

    `asyncio.to_thread` and web frameworks give each job a context of its own, and so it gets a number too.
    """
    if (task := current_task()) is not None:
        return _tasks.setdefault(task, next(_numbers))
    thread = threading.current_thread()
    running = thread, None if thread is threading.main_thread() else _pools_job()
    known, number = _job.get()
    if known != running:
        _job.set((running, number := next(_numbers)))
    return number


def _pools_job() -> object:
    """Such a pool leaves no trace of its job but on the stack."""
    frame: FrameType | None = sys._getframe()
    job = None
    while frame is not None:
        if names := _POOLS.get((frame.f_globals.get("__name__", ""), frame.f_code.co_name)):
            # An idle thread must keep nothing of its last job, such as a session.
            variables = frame.f_locals
            job = [each if isinstance(each, int | None) else weakref.ref(each)
                   for each in map(variables.get, names)]
            if sys.version_info < (3, 13):  # It is a copy, which the frame keeps.
                variables.clear()
        frame = frame.f_back
    return job
