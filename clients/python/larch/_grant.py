"""What a lock call returns, so that `with` can follow it."""

import dis
import functools
from collections.abc import Callable, Coroutine, Generator
from dataclasses import InitVar, dataclass
from types import CodeType
from typing import Any, Literal

from . import _native
from ._inbox import answer
from ._types import Call
from .errors import LockTimeout

GiveBack = Callable[[list[Call[None]]], None]  # Makes the call, and puts it in the list.

# In Python 3.11, in 3.12, and later.
_OR = [["JUMP_IF_TRUE_OR_POP"], ["COPY", "POP_JUMP_IF_TRUE"], ["COPY", "TO_BOOL", "POP_JUMP_IF_TRUE"]]


@dataclass(frozen=True)
class Grant(_native.Held):
    """A lock that was granted. `with` unlocks it at the end of the block."""

    fence: int  # Rises with each grant.
    after_expiry: bool  # The last holder's session expired, so its work may be half done.
    on_exit: InitVar[GiveBack | None] = None
    _entered = False

    class _Watch(_native.Held):
        """What `__exit__` is bound to. It has no `__init__`, in which a signal's handler could raise."""

        grant: "Grant"

        def _on_dropped_by_exception(self) -> None:
            self.grant._on_dropped_by_exception()

    def __post_init__(self, on_exit: GiveBack | None) -> None:
        vars(self)["_unlock"] = on_exit  # Not a field, so that a grant compares and converts as its numbers.

    def _on_dropped_by_exception(self) -> None:
        """After some calls, such as one with `**`, a signal's handler can raise before `with` has begun."""
        asked_at = vars(self).pop("_asked_at", None)
        if asked_at is not None and is_subject_of_with(*asked_at, granted=True):
            vars(self)["_unlock"]([])

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy, or a pickle for another process, is only the numbers."""
        return Grant, (self.fence, self.after_expiry)


def timed_out(timeout: float | None) -> LockTimeout:
    return LockTimeout(f"the lock was not granted within {timeout} s")


@functools.lru_cache(maxsize=256)
def is_subject_of_with(code: CodeType, offset: int, granted: bool = False) -> bool:
    """Whether the call at this place is followed by `with`.

    A timeout returns False itself, since programs test it with `is`. But `with False` could only raise
    TypeError, so there the lock call raises LockTimeout instead.
    """
    steps = [step for step in dis.get_instructions(code) if step.offset > offset]
    jumps = [["JUMP_FORWARD"], *_OR * granted]  # Out of a conditional, and past an `or`.
    while jump := next((each for each in jumps if each == [step.opname for step in steps[:len(each)]]), None):
        steps = [step for step in steps if step.offset >= steps[len(jump) - 1].argval]
    following = [step.opname for step in steps]
    if following[:1] == ["COPY"] and following[1].startswith("STORE_"):  # A `:=`.
        del following[:2]
    return following[:1] == ["BEFORE_WITH"] or following[:2] == ["COPY", "LOAD_SPECIAL"]


class LockCall(_native.AsyncEnding, Coroutine[Any, Any, Grant | Literal[False]]):
    """An asyncio lock call. Await it, or hold the lock for a block with `async with`."""

    def __init__(
        self,
        call: Coroutine[Any, Any, Grant | Literal[False]],
        give_back: GiveBack,
        timeout: float | None,
    ) -> None:
        self._call = call
        self._give_back = give_back
        self._unlocks: list[Call[None]] = []
        self._timeout = timeout

    async def __aenter__(self) -> Grant:
        grant = await self._call
        if not grant:
            raise timed_out(self._timeout)
        return grant

    def _end(self) -> Call[None]:
        if not self._unlocks:
            self._give_back(self._unlocks)
        return self._unlocks[0]

    async def _finish(self, unlock: Call[None], error: BaseException | None) -> None:
        await answer(unlock)

    def __bool__(self) -> bool:
        raise TypeError("an asyncio lock call has no truth value: await it, or use `async with`")

    def __await__(self) -> Generator[Any, None, Grant | Literal[False]]:
        return self._call.__await__()

    def send(self, value: Any, /) -> Any:
        return self._call.send(value)

    def throw(self, *exception: Any) -> Any:
        return self._call.throw(*exception)

    def close(self) -> None:
        self._call.close()
