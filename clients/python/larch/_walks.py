"""Walks. A generator would look finished after an exception, so these are classes, and a failure is final."""

import threading
import weakref
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import suppress
from copy import copy
from typing import Any, Self, TypeVar

from ._inbox import answer
from ._seat import ENDED, Route, Seat
from ._types import Ref, Subscript
from .errors import Error, Invalid, LimitExceeded, ViewLost

T = TypeVar("T")
Pair = tuple[tuple[Subscript, ...], Any]
Place = tuple[Ref, Ref, int]  # The root, the node to start after, and the flags.


class _Pages:
    """A walk belongs to the block in which it begins, or to none."""

    def __init__(self, route: Route, place: Place) -> None:
        self.walk = route.here().walk(*place)
        self.level = route.current()
        self.seat = route.seat
        self.more = True
        self.is_closed = False
        # Never one that was raised. Its traceback would make a cycle, which keeps a dropped session open.
        self.failure: Exception | None = None

    def check(self) -> None:
        """It needs to be called only if the walk's level is not the innermost."""
        if self.level is None:
            if self.seat.current() is not None:
                raise Invalid("an atomic block can't vouch for a walk from outside it: "
                              "make the walk in the block, or a list of it before")
        elif not self.level.stands():
            raise Invalid(ENDED)

    def begin_page(self) -> None:
        if self.failure is not None:
            raise copy(self.failure)
        self.failure = ViewLost("the walk was interrupted")  # Until the page is safe.

    def hand_out(self, nodes: deque[Pair]) -> Pair | None:
        """The next of the last page's nodes, if any. A block depends only on what its loop has seen."""
        node = nodes.popleft() if nodes else None
        if self.level is not None and not self.is_closed:
            self.walk.leave_unseen(0 if node is None else len(nodes) + 1)
        return node

    def close(self) -> None:
        self.is_closed = True
        if self.more:
            self.more = False
            del self.walk  # That frees its view.


class Walk(Iterator[Pair]):
    def __init__(self, route: Route, place: Place) -> None:
        self._pages = _Pages(route, place)
        self._nodes: deque[Pair] = deque()
        self._loading = threading.RLock()  # Until its loop begins, any thread may read it into memory.
        self._has_begun = False

    @classmethod
    def open(cls, route: Route, place: Place) -> Self:
        """Outside a block it waits for its first page, so that it shows the instant at which it was made."""
        while True:
            walk = cls(route, place)
            if walk._pages.level is not None:
                return walk
            with suppress(Error):
                walk._load()
            waiting = _waiting.setdefault(route.seat, weakref.WeakSet()) if walk._pages.more else None
            if waiting is None:
                return walk
            if not (isinstance(walk._pages.failure, LimitExceeded) and _free_a_view(waiting)):
                waiting.add(walk)
                return walk

    def _load(self) -> None:
        pages = self._pages
        with self._loading:
            if pages.more:
                pages.begin_page()
                try:
                    nodes, more = pages.walk.next_page().result()
                except Error as error:
                    pages.failure = copy(error)
                    raise
                self._nodes += nodes
                pages.more, pages.failure = more, None

    def __next__(self) -> Pair:
        pages = self._pages
        if pages.seat.level is not pages.level:
            pages.check()
        self._has_begun = True
        nodes = self._nodes
        if nodes and pages.level is None:
            return nodes.popleft()
        with self._loading:
            while pages.more and not nodes:
                self._load()
            if (node := pages.hand_out(nodes)) is None:
                raise StopIteration
            return node

    def close(self) -> None:
        """End it early, as a generator's does."""
        with self._loading:
            self._pages.close()
            self._nodes.clear()


# Each session's long walks.
_waiting: "weakref.WeakKeyDictionary[Seat, weakref.WeakSet[Walk]]" = weakref.WeakKeyDictionary()


def _free_a_view(waiting: "weakref.WeakSet[Walk]") -> bool:
    """A session has few views. A walk that has been read to its end needs none."""
    with suppress(KeyError):
        while (walk := waiting.pop())._has_begun or walk._pages.failure:
            pass
        with suppress(Error):
            while walk._pages.more:
                walk._load()
        return True
    return False


class AsyncWalk(AsyncIterator[T]):
    """It begins at its first step."""

    def __init__(self, route: Route, place: Place, shape: Callable[[Pair], T]) -> None:
        self._route = route
        self._place = place
        self._shape = shape
        self._pages: _Pages | None = None
        self._nodes: deque[Pair] = deque()
        self._is_closed = False

    async def aclose(self) -> None:
        """End it early, as a generator's does."""
        self._is_closed, self._pages = True, None

    async def __anext__(self) -> T:
        if self._is_closed:
            raise StopAsyncIteration
        pages = self._pages = self._pages or _Pages(self._route, self._place)
        if pages.seat.level is not pages.level:
            pages.check()
        while pages.more and not self._nodes:
            pages.begin_page()
            try:
                nodes, more = await answer(pages.walk.next_page())
            except Error as error:
                pages.failure = copy(error)
                raise
            self._nodes += nodes
            pages.more, pages.failure = more, None
        if (node := pages.hand_out(self._nodes)) is None:
            raise StopAsyncIteration
        return self._shape(node)
