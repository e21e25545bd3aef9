"""Why a request failed. Unless it is OutcomeUnknown, the request changed nothing."""


class Error(Exception):
    """Any failure that Larch reports."""


class Invalid(Error, ValueError):
    """A bad reference or argument."""


class LimitExceeded(Invalid):
    """Over a stated limit, or a sum that can't be stored exactly."""


class Denied(Error):
    """The rights of the agent's certificate don't permit the request."""


class Retryable(Error):
    """The same work may succeed if it is tried again in this session."""


class Unavailable(Retryable):
    """The cluster gave no answer in time, or its disks are nearly full. The request did not apply."""


class ConditionFailed(Retryable):
    """Something that an atomic block required was not so when the block ended."""


class Conflict(ConditionFailed):
    """Something that an atomic block read had changed by its end."""


class ViewLost(Retryable):
    """The instant that a walk was reading is no longer kept."""


class Aborted(Retryable):
    """The request was a cancelled lock, or was queued behind a lock that failed."""


class LockTimeout(Retryable, TimeoutError):
    """A lock call ran out of time."""


class Deadlock(Error):
    """The lock would never be granted. Free the locks that this session holds, and start again."""


class Expired(Error):
    """The session was closed or its lease ran out. Its locks are gone, and it takes no more requests."""


class OutcomeUnknown(Error):
    """The cluster gave no answer in time, and the request may have applied or may yet."""
