"""What the stack can say about a `with`."""

import inspect
from types import FrameType

_ENTERING = {"__enter__", "__aenter__", "enter_context", "enter_async_context"}
_GENERATOR = inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR


def generator_of_with(frame: FrameType | None) -> FrameType | None:
    """The generator whose `with` this `__enter__` serves, if any. One that is a context manager is none."""
    found = None
    while frame is not None:
        if frame.f_code.co_name in _ENTERING:
            found = None
        elif frame.f_code.co_flags & _GENERATOR:
            found = found or frame
        else:
            break
        frame = frame.f_back
    return found
