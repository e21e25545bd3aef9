"""Lets asyncio wait for calls, with one descriptor for each loop and no thread of its own."""

import asyncio
import weakref
from typing import Any, TypeVar

from . import _native
from ._types import Call

T = TypeVar("T")


class _Inbox:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._ended = _native.open_inbox()
        # By id(call). Each entry keeps its call alive, so that no other can take the id.
        self._watched: dict[int, tuple[Call[Any], list[asyncio.Future[None]]]] = {}
        loop.add_reader(self._ended.fileno(), self._wake)

    def watch(self, call: Call[Any], waiter: asyncio.Future[None]) -> None:
        token = id(call)
        if token not in self._watched:  # No call comes between the two steps, so no signal's handler does.
            self._watched[token] = call, []
            self._ended.watch(call, token)
        self._watched[token][1].append(waiter)

    def _wake(self) -> None:
        for token in self._ended.drain():
            for waiter in self._watched.pop(token)[1]:
                if not waiter.done():
                    waiter.set_result(None)


# A loop owns its inbox, through its reader, so that the inbox goes when the loop is closed.
_inboxes: "weakref.WeakValueDictionary[asyncio.AbstractEventLoop, _Inbox]" = weakref.WeakValueDictionary()


def _inbox_of(loop: asyncio.AbstractEventLoop) -> _Inbox:
    inbox = _inboxes.get(loop)
    if inbox is None:
        inbox = _inboxes[loop] = _Inbox(loop)
    return inbox


async def until_told(call: Call[Any]) -> None:
    """Unless it was answered as it was made, the tasks that are ready make their calls before this returns.

    Looking at a failed lock sooner would let the calls that were gathered with it apply.
    """
    if call.ready():
        return
    loop = asyncio.get_running_loop()
    waiter = loop.create_future()
    _inbox_of(loop).watch(call, waiter)
    await waiter


async def answer(call: Call[T]) -> T:
    if not call.ended(0):
        await until_told(call)
    return call.result()
