"""Who has to be told of a lock's timeout that nobody has tested."""

import asyncio
import gc
import itertools
import math
import threading
import weakref
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from types import FunctionType, ModuleType
from typing import Any

_moments = itertools.count()


def current_task() -> asyncio.Task[Any] | None:
    try:
        return asyncio.current_task()
    except RuntimeError:
        return None


class Asker:
    """A task, and the one that started it."""

    def __init__(self, task: asyncio.Future[Any]) -> None:
        self._task = weakref.ref(task)
        self.starter = _connector.get()  # Until `_Factory` knows better.
        self.started = next(_moments)
        self.untested: Untested | None = None  # Of the session in which it last had a timeout.

    @staticmethod
    def of(task: asyncio.Future[Any]) -> "Asker":
        return _askers.get(task) or _askers.setdefault(task, Asker(task))

    @staticmethod
    def current() -> "Asker | None":
        task = current_task()
        return None if task is None else Asker.of(task)

    @staticmethod
    def on_aborted() -> None:
        """A call that was gathered with the lock has told of its failure."""
        caller = Asker.current()
        for asker in caller.lineage() if caller else ():
            if asker.untested:
                asker.untested.forget(lambda timeout: timeout.was_gathered_by(asker))

    def lineage(self) -> Iterator["Asker"]:
        asker: Asker | None = self
        while asker is not None:
            yield asker
            asker = asker.starter

    def running(self) -> asyncio.Future[Any] | None:
        task = self._task()
        return None if task is None or task.done() else task

    def skip_ended_starters(self) -> None:
        """Or tasks that each start the next would make an endless chain."""
        while (starter := self.starter) is not None and starter.running() is None:
            self.starter, self.started = starter.starter, starter.started


_askers: weakref.WeakKeyDictionary[asyncio.Future[Any], Asker] = weakref.WeakKeyDictionary()
_connector: ContextVar[Asker | None] = ContextVar("larch_connector", default=None)


class _Factory:
    """Only a loop's task factory learns who starts a task. This one leaves the making to the one before."""

    def __init__(self, make: Callable[..., asyncio.Future[Any]] | None) -> None:
        self._make = make or (lambda loop, work, **options: asyncio.Task(work, loop=loop, **options))

    def __call__(self, loop: asyncio.AbstractEventLoop, work: Any, /, **options: Any) -> Any:
        task = self._make(loop, work, **options)
        starter = Asker.of(task).starter = Asker.current()
        if starter is not None:
            starter.skip_ended_starters()
        return task


def watch_tasks() -> None:
    """For a task that connects."""
    loop = asyncio.get_running_loop()
    if not isinstance(factory := loop.get_task_factory(), _Factory):
        loop.set_task_factory(_Factory(factory))
    _connector.set(Asker.current())


def _contains(result: object, wanted: object) -> bool:
    """It looks at only the nearest thousand objects."""
    found = [result]
    for each in itertools.islice(found, 1000):
        if each is wanted:
            return True
        if not isinstance(each, (type, ModuleType, FunctionType, Untested)):
            found += gc.get_referents(each)[:1000]
    return False


class Timeout:
    """That of a task's lock call, or else of the running thread's."""

    def __init__(self, asker: Asker | None) -> None:
        self._asker = asker
        self._thread = threading.current_thread()
        # If another task awaits the call, the asker may rightly read meanwhile.
        self._stops_reads = asker is Asker.current()
        self._came = next(_moments)
        self._first_told = math.inf
        self._bearers: list[asyncio.Future[Any]] = []  # Each may return it to the next.
        for each in asker.lineage() if asker else ():
            if (task := each.running()) is None:
                break
            self._bearers.append(task)

    def bearer(self) -> Asker | threading.Thread | None:
        if self._asker is None:
            return self._thread if self._thread in threading.enumerate() else None
        while self._bearers and (task := self._bearers[0]).done():
            result = getattr(task, "_result", None)  # result() would hush an exception that nobody has seen.
            is_returned = _contains(result, self) or (result is True and Asker.of(task) is self._asker)
            self._bearers = self._bearers[1:] if is_returned else []
        return Asker.of(self._bearers[0]) if self._bearers else None

    def is_callers(self) -> bool:
        bearer = self.bearer()
        return bearer is not None and bearer in (threading.current_thread(), Asker.current())

    def stops_caller(self, writes: bool) -> bool:
        if self._asker is None:
            return self.is_callers()
        caller, bearer = Asker.current(), self.bearer()
        if caller is None or not (writes or (self._stops_reads and bearer is self._asker)):
            return False
        # A task that was started since, as by `gather`, may be making the bearer's call.
        stops = caller is bearer or any(
            each.starter is bearer and self._came < each.started < self._first_told
            for each in caller.lineage())
        if stops:
            self._first_told = min(self._first_told, next(_moments))
        return stops

    def was_gathered_by(self, asker: Asker) -> bool:
        return self._asker is asker and not self._stops_reads


class Untested(set[Timeout]):
    """Those of one session."""

    def on_timeout(self, asker: Asker | None) -> Timeout:
        self.add(timeout := Timeout(asker))
        if asker is not None:
            asker.untested = self
        return timeout

    def forget(self, is_meant: Callable[[Timeout], bool]) -> None:
        self.difference_update([each for each in list(self) if is_meant(each)])

    def on_tested(self, timeout: Timeout) -> None:
        """One test serves for all of its bearer's, since `all` stops at the first."""
        bearer = timeout.bearer()
        self.forget(lambda each: each is timeout or each.bearer() is bearer)

    def must_tell_caller(self, writes: bool) -> bool:
        self.forget(lambda each: each.bearer() is None)
        stopping = [each for each in list(self) if each.stops_caller(writes)]
        self.difference_update([each for each in stopping if each.is_callers()])
        return bool(stopping)
