"""The Python client of Larch, a replicated database of M globals. docs/python.md is the manual."""

from . import aio
from ._grant import Grant
from ._types import Number, Ref, Subscript, Tree, Value
from .errors import (Aborted, ConditionFailed, Conflict, Deadlock, Denied, Error, Expired, Invalid,
                     LimitExceeded, LockTimeout, OutcomeUnknown, Retryable, Unavailable, ViewLost)
from .feed import Change, Feed, changes
from .node import Node
from .session import Atomic, Session, connect

__all__ = [
    "Aborted", "Atomic", "Change", "ConditionFailed", "Conflict", "Deadlock", "Denied", "Error", "Expired",
    "Feed", "Grant", "Invalid", "LimitExceeded", "LockTimeout", "Node", "Number", "OutcomeUnknown",
    "Ref", "Retryable", "Session", "Subscript", "Tree", "Unavailable", "Value", "ViewLost", "aio", "changes",
    "connect",
]
