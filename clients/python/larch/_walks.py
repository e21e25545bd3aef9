"""A blocking walk, which takes its place when it is made, however much later its loop begins."""

import math
import threading
import weakref
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from itertools import zip_longest
from typing import Any

from . import _native
from ._atomic import failing
from ._base import BaseSession
from ._scopes import Block, block_of
from ._types import Ref, Subscript
from .errors import ConditionFailed, Error, Invalid, LimitExceeded, ViewLost

Pair = tuple[tuple[Subscript, ...], Any]
Place = tuple[Ref, Ref, int]  # The root, the node to start after, and the flags.


class Pages:
    """Those of one walk. Until its loop begins, any thread may read them into memory."""

    def __init__(self, walk: _native.Walk, block: Block | None) -> None:
        self.block = block
        self._walk = walk
        self._kept: deque[list[Pair]] = deque()
        self.more = True
        self._begun = False
        self._torn = False  # An interrupt may have lost a page.
        self._lock = threading.Lock()

    def keep(self, count: float) -> None:
        """A failure is final, so the loop meets it again."""
        with self._lock:
            while self.more and len(self._kept) < count and not (self._begun or self._torn):
                self._torn = True
                try:
                    self._kept.append(self._next())
                except Error:
                    self._torn = False
                    raise
                self._torn = False

    def nodes(self) -> Iterator[Pair]:
        with self._lock:
            self._begun = True
        if self._torn:
            raise ViewLost("an interrupt came while the walk was being read into memory")
        while self._kept or self.more:
            yield from self._kept.popleft() if self._kept else self._next()

    def _next(self) -> list[Pair]:
        if self.block is not None:
            self.block.open_handle()
        nodes, self.more = self._walk.next_page().result()
        return nodes


Waiting = set[weakref.ref[Pages]]  # A session's walks outside blocks whose loops have not begun.


def open_walk(session: BaseSession, waiting: Waiting, place: Place) -> Iterator[Pair]:
    block = block_of(session._key)
    pages = Pages(session._here().walk(*place), block)
    if block is None:
        while waiting and _lacks_view(pages) and _free_a_view(waiting):
            pages = Pages(session._here().walk(*place), None)
        waiting.add(weakref.ref(pages, waiting.discard))
    return _loop(session, waiting, place, pages)


def _lacks_view(pages: Pages) -> bool:
    try:
        pages.keep(1)
    except Error as error:
        return isinstance(error, LimitExceeded)
    return False


def _free_a_view(waiting: Waiting) -> bool:
    """A session has few views. A walk that has been read to its end needs none."""
    for each in tuple(waiting):
        waiting.discard(each)
        if (pages := each()) and pages.more:
            with suppress(Error):
                pages.keep(math.inf)
            return True
    return False


def _loop(session: BaseSession, waiting: Waiting, place: Place, pages: Pages) -> Iterator[Pair]:
    waiting.discard(weakref.ref(pages))
    block = block_of(session._key)
    if block is None or block is pages.block:
        yield from pages.nodes()
        return
    # What a block learns must be a condition, so it reads the same nodes. They may differ from the walk's.
    kind = Invalid if block.has_writes else ConditionFailed  # Its own writes would fail each retry too.
    for node, in_block in zip_longest(pages.nodes(), Pages(session._here().walk(*place), block).nodes()):
        if node != in_block:
            with failing(block):
                raise kind("the nodes have changed since their walk was made, outside the atomic block: "
                           "make the walk in the block, or a list of it before")
        yield node
