"""What a lock call returns, so that `with` can follow it."""

import dis
import functools
from collections.abc import Awaitable, Callable, Coroutine, Generator
from dataclasses import InitVar, dataclass
from types import CodeType, FrameType
from typing import Any, Literal

from . import _native
from ._types import Call
from .errors import LockTimeout

GiveBack = Callable[[list[Call[None]]], None]  # Makes the call, and puts it in the list.


@dataclass(frozen=True)
class Grant(_native.Held):
    """A lock that was granted. `with` unlocks it at the end of the block."""

    fence: int  # Rises with each grant.
    after_expiry: bool  # The last holder's session expired, so its work may be half done.
    on_exit: InitVar[GiveBack | None] = None

    def __post_init__(self, on_exit: GiveBack | None) -> None:
        vars(self)["_unlock"] = on_exit  # Not a field, so that a grant compares and converts as its numbers.

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy, or a pickle for another process, is only the numbers."""
        return Grant, (self.fence, self.after_expiry)


def timed_out(timeout: float | None) -> LockTimeout:
    return LockTimeout(f"the lock was not granted within {timeout} s")


def is_subject_of_with(caller: FrameType) -> bool:
    """Whether the call that this frame is making is followed by `with`.

    A timeout returns False itself, since programs test it with `is`. But `with False` could only raise
    TypeError, so there the lock call raises LockTimeout instead.
    """
    return _is_followed_by_with(caller.f_code, caller.f_lasti)


@functools.lru_cache(maxsize=256)
def _is_followed_by_with(code: CodeType, offset: int) -> bool:
    following = [step.opname for step in dis.get_instructions(code) if step.offset > offset]
    return following[:1] == ["BEFORE_WITH"] or following[:2] == ["COPY", "LOAD_SPECIAL"]


class LockCall(Coroutine[Any, Any, Grant | Literal[False]]):
    """An asyncio lock call. Await it, or hold the lock for a block with `async with`."""

    def __init__(
        self,
        call: Coroutine[Any, Any, Grant | Literal[False]],
        unlock: Callable[[], Awaitable[None]],
        timeout: float | None,
    ) -> None:
        self._call = call
        self._unlock = unlock
        self._timeout = timeout

    async def __aenter__(self) -> Grant:
        grant = await self._call
        if not grant:
            raise timed_out(self._timeout)
        return grant

    async def __aexit__(self, *exception: object) -> None:
        await self._unlock()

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
