"""What asyncio can say about the running task."""

import asyncio
from typing import Any

Task = asyncio.Task[Any]


def current_task() -> Task | None:
    loop = asyncio._get_running_loop()
    return None if loop is None else asyncio.current_task(loop)


def has_returned(task: Task) -> bool:
    # `exception()` would keep asyncio from logging one that nobody has seen.
    return task.done() and not task.cancelled() and task._exception is None
