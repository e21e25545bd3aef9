"""Keeps one lock for life, and counts under another, until ^Stop is set."""

import itertools
import os
import time

import larch

with larch.connect() as db, db.lock(("Own", "Python", os.getpid())):
    longest, last = 0, time.monotonic()
    for count in itertools.count(1):
        with db.lock(("Count",)) as grant:
            assert not grant.after_expiry
            db.set(("Count",), int(db.get(("Count",))) + 1)
            with db.atomic():
                db.set(("Done", "Python", os.getpid()), count)
        time.sleep(0.02)
        longest, last = max(longest, time.monotonic() - last), time.monotonic()
        if db.data(("Stop",)):
            break
    db.set(("Longest", "Python", os.getpid()), f"{longest:.3f}")
