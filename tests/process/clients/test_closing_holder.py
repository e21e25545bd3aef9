"""What the next holder is told after a session closes."""

import contextlib


def test_a_warned_holder_that_closes_does_not_pass_the_warning_on(larch, shared, db, other):
    chart = ("PAT", 7)
    db.lock(chart)
    with contextlib.suppress(larch.Expired), db.deferred():  # As good as a death, and far quicker.
        db.set_extract(chart, "x", 2 << 20)
    db.close()
    assert other.lock(chart, timeout=30).after_expiry
    other.close()
    with larch.connect(shared.agents[0].socket) as third:
        assert not third.lock(chart, timeout=30).after_expiry
