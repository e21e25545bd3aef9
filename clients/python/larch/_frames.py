"""What the stack can say about a `with` that stands in a generator."""

import inspect
import sys
from collections.abc import Iterator
from dis import opmap
from types import CodeType, FrameType

_ENTERS = {"__enter__", "__aenter__"}
_ENTERING = _ENTERS | {"enter_context", "enter_async_context"}
_GENERATOR = inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR
_AFTER_YIELD = (1, 2)  # The low bits of RESUME's argument. After an `await` they are 3.


class Generators:
    """Those that can yield with a `with` open: the one in which it stands, and those that run that one."""

    def __init__(self, enter: FrameType) -> None:
        self._frames: list[tuple[FrameType, CodeType | None]] = []  # Each with the `__enter__` that runs it.
        follows_with = True
        for frame in _stack(enter):
            code = frame.f_code
            if code.co_name == "<genexpr>":  # It can have no `with`.
                continue
            if not code.co_flags & _GENERATOR:
                if frame.f_globals.get("__package__") == "asyncio":  # An eager task is on its maker's stack.
                    break
                follows_with = code.co_name in _ENTERING
            elif follows_with:
                caller = frame.f_back.f_code if frame.f_back else None
                self._frames.append((frame, caller if caller and caller.co_name in _ENTERS else None))
            else:
                break

    def have_yielded(self) -> bool:
        """Whether the running code was yielded to, other than by a context manager."""
        yielded = False
        for frame, enter in self._frames:
            if not _is_at_yield(frame):
                break
            if enter is not None and _uses_what_was_yielded(enter):
                return True
            yielded = enter is None
        return yielded


def _stack(frame: FrameType | None) -> Iterator[FrameType]:
    while frame is not None:
        yield frame
        frame = frame.f_back


def _is_at_yield(frame: FrameType) -> bool:
    """One that has finished has no caller either, nor has one whose `await` an exception is passing."""
    if frame.f_back is not None:
        return False
    code, at = frame.f_code.co_code, frame.f_lasti
    if code[at] == opmap["YIELD_VALUE"]:
        at += 2
    return code[at] == opmap["RESUME"] and code[at + 1] & 3 in _AFTER_YIELD


def _uses_what_was_yielded(enter: CodeType) -> bool:
    """That of contextlib returns at once, so if it is running, that is for another generator."""
    return any(frame.f_code is enter and frame.f_globals["__name__"] != "contextlib"
               for frame in _stack(sys._getframe(1)))
