"""Conflicts that the leader judges wrongly, and transactions that hold up others."""

import asyncio
import threading
import time

import pytest

from known_issues import known_issue, promised


def commits(larch, db, reads, meanwhile):
    try:
        with db.atomic():
            db.set(("NOTE",), len([db.get(ref) for ref in reads]))
            meanwhile()
    except larch.Conflict:
        return False
    return True


@known_issue("After a change of leader, a crowd of transactions conflicts with no rival")
def test_a_crowd_of_transactions_outlasts_a_handover(larch, cluster):
    async def edit(patient, step):
        async with await larch.aio.connect(cluster.agents[0].socket, timeout=None) as db:
            try:
                async with db.atomic():
                    await db.get_many([("PAT", patient, "orders", n, "status") for n in range(1000)])
                    await db.set(("PAT", patient, "reviewed"), 1)
                    await step.wait()
                    await step.wait()
            except larch.Conflict:
                return False
            return True

    async def main():
        step = asyncio.Barrier(31)
        edits = asyncio.gather(*[edit(patient, step) for patient in range(30)])
        await step.wait()
        cluster.admin("member", "transfer")
        followers = cluster.followers()
        for server in followers:  # So that the commits meet in the log.
            server.pause()
        await step.wait()
        await asyncio.sleep(0.2)
        for server in followers:
            server.resume()
        return await edits

    promised(all(asyncio.run(main())))


@known_issue("After a change of leader, a transaction with long references conflicts with no rival")
def test_scattered_reads_outlast_a_handover(larch, db, shared):
    reads = [ref for n in range(10**6, 10**6 + 600)
             for ref in [("PAT", n, "name"), ("WARD", "east", n, "bed")]]
    promised(commits(larch, db, reads, lambda: shared.admin("member", "transfer")))


@known_issue("A request that wrote nothing, such as a repeat, counts as a rival")
def test_a_write_that_did_not_apply_is_no_rival(larch, db, other):
    def fail_to_write():
        with pytest.raises(larch.LimitExceeded):
            other.set_piece(("DOSE",), "x" * 600_000, "^", 2)

    db.set(("DOSE",), "x" * 600_000)
    promised(commits(larch, db, [("DOSE",)], fail_to_write))


@known_issue("A large transaction makes others conflict over nodes that it never wrote")
def test_a_large_transaction_is_no_rival_between_its_nodes(larch, db, other):
    def bill():
        with other.atomic():
            for patient in range(5000):
                other.set(("PAT", patient, "billed"), 1)

    promised(commits(larch, db, [("PAT", patient, "allergy") for patient in range(150, 4000, 50)], bill))


@known_issue("A node that was changed and changed back around a change of leader goes unnoticed")
@pytest.mark.parametrize("order", [1, -1], ids=["before", "after"])
def test_a_rewritten_read_conflicts_around_a_handover(larch, db, other, shared, order):
    def rewrite():
        other.set(("BED",), "taken")
        other.kill(("BED",))

    steps = [rewrite, lambda: shared.admin("member", "transfer")][::order]
    promised(not commits(larch, db, [("BED",)], lambda: [step() for step in steps]))


@known_issue("The largest transactions stop all other writes for seconds")
@pytest.mark.parametrize("kind", ["kills", "globals"])
def test_the_largest_transaction_freezes_nobody(larch, cluster, kind):
    with larch.connect(cluster.agents[0].socket, timeout=None) as db:
        with db.atomic():
            for number in range(262_000 if kind == "kills" else 0):
                db.set(("OLD", number, 0), "x")
        waits, done = [], threading.Event()

        def save():
            while not done.is_set():
                began = time.monotonic()
                cluster.client("set", "^PAT(7)", 1)
                waits.append(time.monotonic() - began)

        saver = threading.Thread(target=save)
        with db.atomic():
            for number in range(262_000):
                db.kill(("OLD", number)) if kind == "kills" else db.set((f"G{number}", number), "x")
            saver.start()
        done.set()
        saver.join()
    promised(max(waits) < 0.25, max(waits))
