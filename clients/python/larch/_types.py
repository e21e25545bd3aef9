"""The package's types, and the numbers that larch.h gives to updates, tests, steps and walks."""

import math
from collections.abc import Mapping
from decimal import Decimal
from typing import Any, Protocol, TypeVar

Number = int | Decimal
Subscript = Number | str
Value = Subscript | float | bytes | bytearray | memoryview
Ref = tuple[Value, ...]
Names = Ref | list[Ref]
# A subscript maps to a value or to another Tree. The key None holds the value of the node itself.
Tree = Mapping[Any, Any]

Page = list[tuple[tuple[Subscript, ...], Any]]
Update = tuple[Any, ...]  # The fields of larch_update, as many as its kind needs.
Condition = tuple[int, Ref, Value]
Holder = tuple[int, bool, bool] | tuple[int, bool, bool, bool]  # As larch::client::Holder.

SET, SET_PIECE, SET_EXTRACT, INCREMENT, KILL, ZKILL = range(6)
EQUALS, HAS_VALUE, NO_VALUE, EXISTS, ABSENT = range(5)
BEGIN_LEVEL, KEEP_LEVEL, UNDO_LEVEL, CHECK, COMMIT, ROLL_BACK, RETRY, GIVE_UP = range(8)
WALK_CHILDREN, WALK_REVERSE, WALK_NO_VALUES = 1, 2, 4

T = TypeVar("T", covariant=True)


def milliseconds(seconds: float | None) -> int:
    return -1 if seconds is None else math.ceil(min(max(seconds, 0), 1e9) * 1000)


class Call(Protocol[T]):
    """A request that has been started."""

    def result(self) -> T:
        """Wait for the answer, or raise the failure."""

    def ended(self, timeout_ms: int, /) -> bool:
        """Whether the answer is here, after waiting at most this long."""

    def ready(self) -> bool:
        """Whether the answer is known to be here. This leaves the sending to whoever waits."""
