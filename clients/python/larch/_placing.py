"""Ties an asyncio call to the atomic block in which it is written, whichever task comes to run it."""

import functools
import inspect
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from contextlib import suppress
from types import MethodType
from typing import Any, TypeVar, cast

from ._scopes import Block, block_of, blocks_of, open_scopes
from ._tasks import current_task

Method = TypeVar("Method", bound=Callable[..., Coroutine[Any, Any, Any] | AsyncIterator[Any]])


def placed(method: Method) -> Method:
    return cast(Method, _Placed(method, writes=False))


def placed_write(method: Method) -> Method:
    return cast(Method, _Placed(method, writes=True))


class _Placed:
    """Not a function, since `inspect.iscoroutinefunction` is false for one that runs when it is called."""

    def __init__(self, method: Callable[..., Any], writes: bool) -> None:
        self._method = method
        self._writes = writes
        looks = ("__code__", "__defaults__", "__kwdefaults__", *functools.WRAPPER_ASSIGNMENTS)
        functools.update_wrapper(self, method, looks)

    def __get__(self, owner: object, kind: type | None = None) -> Any:
        return self if owner is None else MethodType(self, owner)

    def __call__(self, owner: Any, /, *args: Any, **options: Any) -> Any:
        around = blocks_of(owner._key) if open_scopes.get() else None
        if not around or all(block.completed for block in around):
            return self._method(owner, *args, **options)
        block = block_of(owner._key)
        if inspect.isasyncgenfunction(self._method):
            return _walk(self._method(owner, *args, **options), block, around)
        if block is not None:
            if self._writes:
                block.refuse_if_yielded()
            block.unstarted += 1
        return _run(functools.partial(self._method, owner, *args, **options), block, around)


async def _walk(steps: AsyncIterator[Any], block: Block | None, around: list[Block]) -> AsyncIterator[Any]:
    """The first step settles where a walk reads. Only the block's own task can begin one after its end."""
    if block is not None and block.handle is None and block.is_own():
        block = None
    if block is not None:
        block.unstarted += 1
    try:
        first = await _run(steps.__anext__, block, around)
    except StopAsyncIteration:
        return
    yield first
    async for step in steps:
        yield step


async def _run(call: Callable[[], Awaitable[Any]], block: Block | None, around: list[Block]) -> Any:
    """Runs the call in `block`, and in none of the others that were `around` when it was made."""
    task = current_task()
    scopes = tuple(scope for scope in open_scopes.get() if scope not in around)
    if block is not None:
        block.unstarted -= 1
        block.runners.append(task)
        scopes = (block, *scopes)
    token = open_scopes.set(scopes)
    try:
        return await call()
    finally:
        if block is not None:
            block.runners.remove(task)
        with suppress(ValueError):  # The collector closes a dropped task's call in some other context.
            open_scopes.reset(token)
