"""Which asyncio tasks do another's work, as those that `gather` and `wait_for` start for it do.

asyncio records no task's parent. The only trace is in the callbacks that its end will run.
"""

import asyncio
import weakref
from collections.abc import Iterator
from typing import Any

Task = asyncio.Task[Any]


def current_task() -> Task | None:
    loop = asyncio._get_running_loop()
    return None if loop is None else asyncio.current_task(loop)


class Team:
    """A task, and those of the tasks started under it that work for it."""

    def __init__(self, leader: Task) -> None:
        self._leader = leader
        # A task keeps its first answer, so that its calls are not split.
        self._known = weakref.WeakKeyDictionary({leader: True})

    def has(self, task: Task | None) -> bool | None:
        """None if there is no telling."""
        if task is None:
            return False
        if task not in self._known:
            answer = self._judge(task)
            if answer is None:
                return None
            self._known[task] = answer
        return self._known[task]

    def _judge(self, task: Task) -> bool | None:
        frame = getattr(task.get_coro(), "cr_frame", None)
        is_one_call = frame is not None and frame.f_globals.get("__package__") == __package__
        if not is_one_call and not any(map(_is_asyncios, _callbacks(task))):
            # An eager task begins inside its maker's step, before anything can wait for it.
            return None if getattr(self._leader.get_coro(), "cr_running", False) else False
        answers = [self.has(waiter) for waiter in _waiters(task, set())]
        if not answers:
            return True if is_one_call else None
        return True if True in answers else None if None in answers else False


def _callbacks(future: asyncio.Future[Any]) -> list[Any]:
    return [callback for callback, _ in future._callbacks or ()]


def _is_asyncios(callback: Any) -> bool:
    module = getattr(getattr(callback, "func", callback), "__module__", None)
    return module in ("asyncio.tasks", "asyncio.taskgroups")


def _waiters(future: asyncio.Future[Any], seen: set[object]) -> Iterator[Task]:
    """The tasks that await it, or a future that asyncio has made to stand for it."""
    if future in seen:
        return
    seen.add(future)
    for callback in _callbacks(future):
        if isinstance(task := getattr(callback, "__self__", None), asyncio.Task):
            yield task
        elif _is_asyncios(callback):
            cells = getattr(callback, "__closure__", None) or ()
            for held in [*getattr(callback, "args", ()), *(cell.cell_contents for cell in cells)]:
                if isinstance(held, asyncio.Future) and not isinstance(held, asyncio.Task):
                    yield from _waiters(held, seen)
