"""The conversions that the native module leaves to Python, since they are rare."""

import operator
from decimal import Decimal
from typing import Any, NoReturn

from . import errors
from ._types import Number

# By larch_status.
_ERRORS = {
    2: errors.Invalid,
    3: errors.LimitExceeded,
    4: errors.ConditionFailed,
    5: errors.LockTimeout,
    6: errors.Aborted,
    7: errors.Deadlock,
    8: errors.Aborted,
    9: errors.Expired,
    10: errors.Expired,
    11: errors.ViewLost,
    12: errors.Unavailable,
    13: errors.OutcomeUnknown,
    14: errors.Conflict,
    15: errors.Denied,
}
_MAX_EXPONENT = 1000  # Further from 1, a number written out in full would fit no key.


def fail(status: int, message: bytes) -> NoReturn:
    raise _ERRORS.get(status, errors.Error)(message.decode(errors="replace"))


def number(text: str) -> Number:
    return Decimal(text) if "." in text else int(text)


def encode(value: Any) -> bytes:
    """Text is UTF-8, and a number is its canonical form in M."""
    if isinstance(value, (bytes, bytearray, memoryview)):
        return bytes(value)
    if isinstance(value, str):
        return value.encode("utf-8", "surrogateescape")
    if isinstance(value, float):
        return _canonical(Decimal(float.__repr__(value)))
    if isinstance(value, Decimal):
        return _canonical(value)
    if hasattr(value, "__index__"):
        return b"%d" % operator.index(value)
    raise TypeError(f"a subscript or value is bytes, str or a number, not {type(value).__name__}")


def _canonical(value: Decimal) -> bytes:
    if not value.is_finite() or abs(value.adjusted()) > _MAX_EXPONENT:
        raise errors.Invalid("a number is infinite, NaN or far out of range")
    whole, _, fraction = format(value.copy_abs(), "f").partition(".")
    digits = f"{whole.lstrip('0')}.{fraction.rstrip('0')}".rstrip(".") or "0"
    return (f"-{digits}" if value < 0 else digits).encode()
