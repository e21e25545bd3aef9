"""Each verdict of books.py passes a right history, and fails a wrong one that differs little from it."""

import math

import pytest

from books import Call, Copy, Step, check


def step(kind, place, began, *calls, outcome="ok", **fields):
    """It takes half a second. A call is a verb, a subscript, any more words and the answer."""
    calls = [Call(verb, [[key], *words], answer) for verb, key, *words, answer in calls]
    return Step(began, kind, began, calls, place, began + 0.25 if place else math.inf, began + 0.5, outcome,
                **fields)


def copy(place, *values, floor=math.inf, ceiling=math.inf, other=0):
    lines = [f'^Ledger(1)="{place}"', f'^Ledger(2)="{other}"',
             *(f'^Ledger(1,{key})="{value}"' for key, value in enumerate(values, 1) if value)]
    return Copy("the copy", floor, ceiling).load("\n".join(lines))


def tickets(*places, last=2, **fields):
    return {1: [step("ticket", place, time, **fields if not place else {})
                for time, place in enumerate(places)]}, [copy(last)]


def skew(seen):
    return {1: [step("block", 1, 0, ("get", 2, None), ("set", 1, 5, None)),
                step("block", 2, 0, ("get", 1, seen), ("set", 2, 6, None))]}, [copy(2, 5, 6)]


def two_sets(kind, *left):
    lost = step(kind, 1, 0, ("set", 1, 5, None), ("set", 2, 6, None), outcome="unknown")
    return {1: [lost]}, [copy(1, *left)]


def turns(first, warned=False, fence=2, left=()):
    return {1: [first, step("turn", 2, 1, fence=fence, warned=warned, unlocked=True)]}, [copy(2, *left)]


def whole():
    return step("turn", 1, 0, fence=1, unlocked=True)


def doomed():
    return step("turn", 1, 0, ("fail", 8, None), ("set", 1, 5, None), outcome="unknown", fence=1,
                unlocked=True)


def restore(place, other, **bounds):
    return ({1: [step("ticket", 1, 0), step("ticket", 2, 2)], 2: [step("ticket", 1, 1)]},
            [copy(place, other=other, **{"floor": 0, **bounds}), copy(2, other=1)])


PAIRS = {
    "a number given twice": ("places-are-unique", tickets(1, 2), tickets(1, 1, 2)),
    "numbers that fall": ("places-follow-time", tickets(1, 2), tickets(2, 1)),
    "a lost increment": ("copies-are-instants", tickets(1, 2), tickets(1, 2, last=1)),
    "a doubled increment": ("steps-replay", tickets(1, 0, 3, last=3, outcome="unknown"),
                            tickets(1, 3, last=3)),
    "a refused increment": ("steps-replay", tickets(1, 0, outcome="unknown"),
                            tickets(1, 0, outcome="refused")),
    "write skew": ("steps-replay", skew(5), skew(None)),
    "half a block": ("copies-are-states", two_sets("block", 5, 6), two_sets("block", 5)),
    "not a prefix": ("copies-are-states", two_sets("turn", 5), two_sets("turn", None, 6)),
    "a fence used again": ("fences-rise", turns(whole()), turns(whole(), fence=1)),
    "a false warning": ("next-holder-is-warned", turns(whole()), turns(whole(), warned=True)),
    "no warning": ("next-holder-is-warned", turns(doomed(), warned=True), turns(doomed())),
    "a write after a failed one": ("copies-are-states", turns(doomed(), warned=True),
                                   turns(doomed(), warned=True, left=[5])),
    "a copy of two instants": ("copies-are-instants", restore(2, 1), restore(2, 0)),
    "a stale copy": ("copies-are-instants", restore(1, 0, floor=0.9), restore(1, 0, floor=1.9)),
    "a copy from later": ("copies-are-instants", restore(1, 0, ceiling=0.9), restore(1, 1, ceiling=0.9)),
}


@pytest.mark.parametrize("name", PAIRS)
def test_a_wrong_history_is_told_from_a_right_one(name):
    verdict, right, wrong = PAIRS[name]
    assert list(check(*right)) == []
    assert any(complaint.startswith(verdict) for complaint in check(*wrong))
