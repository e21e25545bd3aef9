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
        if id(call) not in self._watched:
            self._watched[id(call)] = call, []
            self._ended.watch(call, id(call))
        self._watched[id(call)][1].append(waiter)

    def _wake(self) -> None:
        for token in self._ended.drain():
            for waiter in self._watched.pop(token)[1]:
                if not waiter.done():
                    waiter.set_result(None)


# A loop owns its inbox, through its reader, so that the inbox goes when the loop is closed.
_inboxes: "weakref.WeakValueDictionary[asyncio.AbstractEventLoop, _Inbox]" = weakref.WeakValueDictionary()


async def until_ended(call: Call[Any]) -> None:
    if call.ended(0):
        return
    loop = asyncio.get_running_loop()
    inbox = _inboxes.get(loop)
    if inbox is None:
        inbox = _inboxes[loop] = _Inbox(loop)
    waiter = loop.create_future()
    inbox.watch(call, waiter)
    await waiter


async def answer(call: Call[T]) -> T:
    if not call.ended(0):
        await until_ended(call)
    return call.result()
