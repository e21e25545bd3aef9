"""OMI version 1 and its annex, as an agent sees them."""

import os
import pwd
import struct
import time
from pathlib import Path

import pytest

import omi_client as op
from cluster import wait_for
from omi_client import OmiError, ls, message, ref, ss

EXPIRED = 9


def error_of(call, *arguments, **options):
    with pytest.raises(OmiError) as raised:
        call(*arguments, **options)
    return raised.value.kind


def limits(**changed):
    names = ["value", "subscript", "reference", "message", "requests"]
    return [changed.get(name, widest) for name, widest in zip(names, op.WIDEST)]


def bytes_in_kernel(connection):
    ends = {f"0100007F:{port:04X}" for _, port in (connection.getsockname(), connection.getpeername())}
    sockets = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
    queues = {near: sizes for _, near, far, _, sizes, *_ in sockets if {near, far} == ends}
    return sum(int(size, 16) for sizes in queues.values() for size in sizes.split(":"))


def test_connect_agrees_on_version_and_limits(dial):
    agent = dial()
    assert error_of(agent.get, ["^A"]) == 24
    assert error_of(agent.connect, version=(2, 0)) == 20
    assert agent.connect(name="n" * 255) == (1, 1, 64000, 255, 1500, 65535, 1)
    assert agent.call(op.STATUS) == b""
    assert error_of(agent.connect) == 23
    assert agent.closed_by_server()
    for terms, error in [(limits(requests=(2, 5)), 21), (limits(message=(1, 10)), 22)]:
        agent = dial()
        assert error_of(agent.connect, limits=terms) == error
        assert agent.closed_by_server()


def test_agreed_limits_bind_requests_and_replies(omi, dial):
    omi.set(["^A", "s" * 11], "v" * 11)
    omi.set(["^B"], "v" * 11)
    narrow = limits(value=(1, 10), subscript=(1, 10), reference=(1, 30))
    agent = dial()
    assert agent.connect(limits=narrow)[2:5] == (10, 10, 30)
    assert error_of(agent.set, ["^C"], "v" * 11) == error_of(agent.get, ["^B"]) == 5
    assert error_of(agent.set, ["^C", "s" * 11], "") == error_of(agent.set, ["^C", *["s" * 10] * 3], "") == 4
    assert error_of(agent.order, ["^A", ""]) == error_of(agent.query, ["^A"]) == 4
    assert agent.define(["^C"]) == 0

    older = dial()
    assert older.connect(version=(1, 0), limits=narrow)[:2] == (1, 0)
    assert older.define(["^A", "s" * 11]) == 1


def test_reads_follow_m_collation_in_both_directions(omi):
    ordered = ["-10", "-.5", "0", "2", "10", "123456789012345678",
               "\0", "01", "1" + "0" * 47, "1E3", "a", "\xff"]
    for subscript in sorted(ordered):
        omi.set(["^A", subscript, 1], "")
    for reverse, expected in [(False, ordered), (True, ordered[::-1])]:
        starts = ["", *expected]
        assert [omi.order(["^A", start], reverse) for start in starts] == [*expected, ""]
        assert [omi.query(["^A", start, 1], reverse) for start in expected] == [
            *(("^A", subscript, "1") for subscript in expected[1:]), None]
    assert omi.query(["^A"]) == omi.query(["^A", ""]) == ("^A", "-10", "1")
    assert (omi.get(["^A", 2, 1]), omi.get(["^A", 2])) == (b"", None)
    omi.set(["^A", 2], "x")
    omi.set(["^%z"], "x")
    assert [omi.define(node) for node in (["^B"], ["^%z"], ["^A"], ["^A", 2])] == [0, 1, 10, 11]
    assert [omi.order([name]) for name in ["", "^%z", "^A"]] == ["^%z", "^A", ""]
    assert omi.order(["^Z"], reverse=True) == "^A"


def test_updates_follow_m(omi):
    omi.set_piece(["^A", 1], "x", 3, 3, "^")
    omi.set_extract(["^A", 2], "x", 3, 3)
    omi.set_piece(["^A", 3], "x", 2, 1, "^")
    assert [omi.get(["^A", n]) for n in (1, 2, 3)] == [b"^^x", b"  x", None]
    assert [omi.increment(["^A"], amount) for amount in [".1", ".2", "-3 apples"]] == [b".1", b".3", b"-2.7"]
    assert error_of(omi.increment, ["^A"], "1E47") == 6
    assert error_of(omi.set_piece, ["^A"], "x", 65535, 65535, "d" * 255) == 5
    assert omi.get(["^A"]) == b"-2.7"
    omi.kill(["^A"])
    assert omi.define(["^A"]) == 0


def test_a_bad_request_changes_nothing_and_keeps_the_session(omi):
    for node, error in [(["^1a"], 3), (["^a b"], 3), (["^A", ""], 3), (["^A", "", 1], 3), (["A"], 10),
                        (["^" + "A" * 32], 4), (["^A", *"1" * 32], 4), (["^A", *["s" * 255] * 4], 4)]:
        assert error_of(omi.set, node, "v") == error, node
    assert error_of(omi.call, op.GET, ls(ls("") + b"\x09^A")) == 10
    assert error_of(omi.call, 23, ref(["^A", 1])) == 12
    assert omi.order([""]) == ""


def test_a_malformed_message_stores_nothing_and_ends_the_connection(omi, dial):
    overrun = message(op.SET, b"\0" + ref(["^A"]) + struct.pack("<H", 50) + b"short")
    for request in [overrun, b"\xff\xff\xff\x7f" + overrun[4:], overrun[:4] + b"\x0c" + overrun[5:]]:
        agent = dial()
        agent.connect()
        agent.socket.sendall(request)
        assert error_of(agent.reply, 1) == 11
        assert agent.closed_by_server()
    assert omi.define(["^A"]) == 0


def test_only_configured_environments_mean_the_tree(omi):
    omi.set(["^A", 1], "v")
    assert error_of(omi.call, op.KILL, b"\0" + ref(["^A"], "/db/test.gld")) == 2
    assert omi.call(op.QUERY, ref(["^A"], "/db/live.gld")) == ref(["^A", 1], "/db/live.gld")
    assert error_of(omi.call, op.KILL, b"\0" + ref(["^A"], "/db/test.gld")) == 2
    assert omi.query(["^A"]) == ("^A", "1")


def test_requests_sent_together_are_answered_in_order(omi):
    omi.socket.sendall(b"".join(message(op.INCREMENT, b"\0" + ref(["^A"]) + ss(1), n) for n in range(1, 50)))
    assert [omi.reply(n) for n in range(1, 50)] == [ls(n) for n in range(1, 50)]


def test_replies_that_await_room_are_not_lost_to_a_disconnect(cluster, omi, dial):
    value, watcher = b"v" * 64000, dial()
    watcher.connect()
    omi.set(["^V"], value)
    assert omi.lock(["^L"])
    sent = 0
    # Until the kernel takes no more, so that the last replies wait in the agent.
    while sent == 0 or bytes_in_kernel(omi.socket) > (sent - 4) * len(value):
        sent += 1
        omi.socket.sendall(message(op.GET, ref(["^V"])) + message(op.SET, b"\0" + ref(["^N"]) + ls(sent)))
        wait_for(lambda: watcher.get(["^N"]) == str(sent).encode())
    omi.socket.sendall(message(op.DISCONNECT, ls("done")))
    wait_for(lambda: watcher.lock(["^L"]))
    for _ in range(sent):
        assert (omi.reply(1)[3:], omi.reply(1)) == (value, b"")
    assert omi.reply(1) == b"" and omi.closed_by_server()


@pytest.mark.parametrize("last", [message(op.GET, b"\xff\xff"), message(op.DISCONNECT, ls("done"))],
                         ids=["malformed", "disconnect"])
def test_replies_are_not_lost_to_a_request_that_follows_the_last(cluster, omi, last):
    value = b"v" * 60000
    omi.set(["^V"], value)
    assert len(cluster.listing("sessions")) == 1
    omi.socket.sendall(message(op.GET, ref(["^V"])) * 12 + last)
    wait_for(lambda: not cluster.listing("sessions"))
    omi.socket.sendall(message(op.GET, ref(["^V"])))
    assert [omi.reply(1)[3:] for _ in range(12)] == [value] * 12
    assert omi.reply(1) == b"" if last.endswith(b"done") else error_of(omi.reply, 1) == 11
    assert omi.closed_by_server()


def test_long_values_arrive_whole_or_fail_clearly(omi):
    omi.piece = 255
    for size in [0, 32767, 32768, 64000]:
        value = os.urandom(size)
        omi.set(["^V"], value)
        assert omi.get(["^V"]) == value
    assert error_of(omi.set, ["^V"], "x" * 64001) == error_of(omi.set, ["^V"], "x" * 65535) == 5
    assert omi.get(["^V"]) == value
    omi.set_extract(["^V"], "xx", 65535, 65535)
    assert error_of(omi.get, ["^V"]) == 5
    assert omi.define(["^V"]) == 1


@pytest.mark.sanitized
def test_locks_belong_to_a_connections_client(omi, dial):
    other = dial()
    other.connect()
    assert omi.lock(["^A", 1], client=1) and omi.lock(["^A", 1], client=1)
    assert omi.lock(["^A", 1, 2], client=1)
    assert not omi.lock(["^A"], client=2) and not omi.lock(["^A", 1, 3], client=2)
    assert omi.lock(["^A", 2], client=2) and omi.lock(["A", 1], client=2)
    other.unlock(["^A", 1], client=1)
    omi.unlock(["^A", 1], client=2)
    omi.unlock(["^A", 1], client=1)
    assert not other.lock(["^A", 1, 3], client=1)
    omi.unlock(["^A", 1], client=1)
    assert other.lock(["^A", 1, 3]) and not other.lock(["^A", 1, 2])

    omi.call(op.UNLOCK_CLIENT, ss(1))
    assert other.lock(["^A", 1, 2]) and not other.lock(["^A", 2])
    assert omi.lock(["^B"], client=3)
    omi.call(op.UNLOCK_ALL)
    assert other.lock(["^A"]) and other.lock(["^B"])
    other.call(op.DISCONNECT, ls("done"))
    assert other.closed_by_server()
    assert omi.lock(["^A"])


def test_omi_and_gtm_programs_share_data_and_locks(omi, gtm):
    m = gtm.mumps()
    m.run('lock +^A(1),+plain("x") set ^A(1234567890123456780,"01")="v"')
    assert omi.query(["^A"]) == ("^A", "1234567890123456780", "01")
    assert not omi.lock(["^A"]) and not omi.lock(["plain"])


def test_a_counter_and_its_lock_survive_a_leader_kill(cluster, omi):
    assert omi.lock(["^N"])
    leader = cluster.leader()
    omi.socket.sendall(b"".join(message(op.INCREMENT, b"\0" + ref(["^N"]) + ss(1), n) for n in range(1, 500)))
    for n in range(1, 500):
        assert omi.reply(n) == ls(n)
        if n == 20:
            leader.kill()
    assert not omi.lock(["^N"], client=2)


def test_the_lease_ends_the_locks_of_a_closed_connection_but_not_of_a_quiet_one(omi, dial):
    quiet, closed = dial(), dial()
    for number, agent in enumerate([quiet, closed]):
        agent.connect()
        assert agent.lock(["^L", number])
    closed.close()
    start = time.monotonic()
    wait_for(lambda: omi.lock(["^L", 1]))
    assert time.monotonic() - start > 8
    assert not omi.lock(["^L", 0])
    assert quiet.define(["^A"]) == 0


def test_an_operator_can_see_whose_connection_has_a_lock_and_end_it(cluster, omi, dial):
    holder = dial()
    holder.connect(name="ward")
    assert holder.lock(["^L"])
    [lock] = cluster.listing("locks", "^L")
    assert lock["program"] == f"ward (OMI from port {holder.socket.getsockname()[1]})"
    assert lock["user"] == pwd.getpwuid(os.getuid()).pw_name
    cluster.admin("sessions", "end", lock["session"])
    wait_for(lambda: omi.lock(["^L"]))
    for call in [lambda: holder.set(["^A"], "late"), lambda: holder.lock(["^B"], client=2)]:
        with pytest.raises(OmiError, match=f"error 6, modifier {EXPIRED}"):
            call()
    assert omi.define(["^A"]) == 0
