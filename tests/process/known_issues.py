"""Expected failures, for the README's "Known issues" and the assumptions of docs/promises.md."""

import pytest


class BrokenPromise(AssertionError):
    pass


def known_issue(reason):
    """The test must fail, and at a `promised`. Any other failure is real, and so is a pass."""
    return pytest.mark.xfail(strict=True, raises=BrokenPromise, reason=reason)


def promised(is_kept, evidence=""):
    if not is_kept:
        raise BrokenPromise(evidence)
