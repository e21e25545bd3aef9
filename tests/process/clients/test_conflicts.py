"""A transaction conflicts if a write of what it read has applied, and only then."""

import asyncio

import pytest

from cluster import wait_for


def commits(larch, db, reads, meanwhile):
    try:
        with db.atomic():
            db.set(("NOTE",), len([db.get(ref) for ref in reads]))
            meanwhile()
    except larch.Conflict:
        return False
    return True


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

    assert all(asyncio.run(main()))


def test_scattered_reads_outlast_a_handover(larch, db, shared):
    reads = [ref for n in range(10**6, 10**6 + 600)
             for ref in [("PAT", n, "name"), ("WARD", "east", n, "bed")]]
    assert commits(larch, db, reads, lambda: shared.admin("member", "transfer"))


def test_a_late_copy_of_its_own_sessions_write_is_no_rival(larch, make_cluster):
    cluster = make_cluster(agents=2)
    first = cluster.agents[0]

    def send_the_copy():
        first.resume()
        wait_for(lambda: cluster.client("get", "^DOSE") == "5 mg")
        cluster.client("set", "^BEHIND", 1)

    with larch.connect(",".join(str(agent.socket) for agent in cluster.agents), timeout=None) as db:
        first.pause()
        db.set(("DOSE",), "5 mg")
        assert commits(larch, db, [("DOSE",)], send_the_copy)


def test_a_write_that_did_not_apply_is_no_rival(larch, db, other):
    def fail_to_write():
        with pytest.raises(larch.LimitExceeded):
            other.set_piece(("DOSE",), "x" * 600_000, "^", 2)

    db.set(("DOSE",), "x" * 600_000)
    assert commits(larch, db, [("DOSE",)], fail_to_write)


def test_a_large_transaction_is_no_rival_between_its_nodes(larch, db, other):
    def bill():
        with other.atomic():
            for patient in range(5000):
                other.set(("PAT", patient, "billed"), 1)

    assert commits(larch, db, [("PAT", patient, "allergy") for patient in range(150, 4000, 50)], bill)


@pytest.mark.parametrize("order", [1, -1], ids=["before", "after"])
def test_a_rewritten_read_conflicts_around_a_handover(larch, db, other, shared, order):
    def rewrite():
        other.set(("BED",), "taken")
        other.kill(("BED",))

    steps = [rewrite, lambda: shared.admin("member", "transfer")][::order]
    assert not commits(larch, db, [("BED",)], lambda: [step() for step in steps])
