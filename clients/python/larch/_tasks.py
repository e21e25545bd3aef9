"""What asyncio can say about the running task."""

import asyncio
from typing import Any

Task = asyncio.Task[Any]


def current_task() -> Task | None:
    loop = asyncio._get_running_loop()
    return None if loop is None else asyncio.current_task(loop)


def may_be_part_of(task: Task, maker: Task) -> bool:
    """Whether `gather`, `wait_for`, a `TaskGroup` or the like has charge of the task, or it is one bare call.

    This is only ever a reason to refuse a call, never to place one.
    """
    # An eager task begins inside its maker's step, before anything can take charge of it.
    if getattr(maker.get_coro(), "cr_running", False):
        return True
    frame = getattr(task.get_coro(), "cr_frame", None)
    if frame is not None and frame.f_globals.get("__package__") == __package__:
        return True
    callbacks = (getattr(callback, "func", callback) for callback, _ in task._callbacks or ())
    return any(getattr(each, "__module__", None) in ("asyncio.tasks", "asyncio.taskgroups")
               for each in callbacks)


def has_returned(task: Task) -> bool:
    # `exception()` would keep asyncio from logging one that nobody has seen.
    return task.done() and not task.cancelled() and task._exception is None
