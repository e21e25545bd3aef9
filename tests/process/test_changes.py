"""The feed of changes, and copies that are kept by it."""

import base64
import json
import select
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from archiving import archiving, restored
from cluster import LARCH, Server, larch, wait_for
from load import clinic_load


def python(cluster, program, run=subprocess.check_call, **options):
    env = {**cluster.environment(), "PYTHONPATH": str(Path(LARCH).parent / "python")}
    return run([sys.executable, "-c", "import larch\n" + program], env=env, **options)


def changes(cluster, *words):
    return [json.loads(line) for line in cluster.client("changes", *words).split("\n") if line]


def refusal(cluster, *words):
    done = larch("changes", *words, env=cluster.environment(), check=False)
    assert done.returncode != 0 and not done.stdout
    return done.stderr


def position_of(extract):
    return extract.split()[6]


def as_bytes(field):
    return field.encode() if isinstance(field, str) else base64.b64decode(field["base64"])


@pytest.mark.sanitized
def test_each_change_has_its_result_and_only_what_applied_is_listed(cluster):
    start = position_of(cluster.client("extract"))
    cluster.client("shell", check=False, input='''set ^A(1,"x"_$c(255,0))=$c(200,0)_"""\\",^B(1)="é"_$c(10)
        write $increment(^N,5),$increment(^N,2)
        set $piece(^B(1),"^",2)="y"
        merge ^A(2)=^B
        zkill ^B(1)
        kill ^A
        set $piece(^B(2),"^",9999999)=1''')
    listed = changes(cluster, "--after", start)
    assert [(each["op"], each["ref"], as_bytes(each.get("value", ""))) for each in listed] == [
        ("set", '^A(1,"x"_$ZCH(255,0))', b'\xc8\0"\\'), ("set", "^B(1)", "é\n".encode()),
        ("set", "^N", b"5"), ("set", "^N", b"7"), ("set", "^B(1)", "é\n^y".encode()),
        ("set", "^A(2,1)", "é\n^y".encode()), ("zkill", "^B(1)", b""), ("kill", "^A", b"")]
    assert list(map(as_bytes, listed[0]["key"])) == [b"A", b"1", b"x\xff\0"]
    assert changes(cluster) == listed
    assert changes(cluster, "^A(2)", "^N") == [listed[at] for at in (2, 3, 5, 7)]
    for at, each in enumerate(listed, 1):
        assert changes(cluster, "--after", each["position"]) == listed[at:]
    assert changes(cluster, "--after", "now") == []
    assert changes(cluster, "--progress", "^QUIET")[-1]["position"] > listed[-1]["position"]
    assert "not a position" in refusal(cluster, "--after", start[:-1])
    assert "is empty" in refusal(cluster, "--after", "")


def test_a_transaction_gives_only_its_net_effect(cluster):
    python(cluster, "db = larch.connect()\nwith db.atomic():\n"
                    "    db['B'] = 1; db['A'] = 2; db['B'] = 3; db['C', 1] = 4; del db['C']")
    assert [(each["op"], each["ref"], each.get("value"), each["last"]) for each in changes(cluster)] == [
        ("kill", "^C", None, False), ("set", "^A", "2", False), ("set", "^B", "3", True)]


def test_a_reader_that_is_killed_leaves_no_part_of_a_line_of_m_in_its_pipe(cluster):
    python(cluster, "db = larch.connect()\nwith db.atomic():\n"
                    "    for n in range(9000): db.kill(('PAT', 10**6 + n))")
    with subprocess.Popen([LARCH, "changes", "--as-m"], env=cluster.environment(), stdout=subprocess.PIPE,
                          pipesize=4096) as reader:
        select.select([reader.stdout], [], [], 60)
        reader.kill()
        reader.wait()
        assert reader.stdout.read().endswith(b")\n")


LARGE = """
import contextlib, itertools, signal
db = larch.connect()
feed = larch.changes(after="now", follow=True)
start = feed.position
for value, commits in ("refused", False), ("kept" * 20, True):
    with contextlib.suppress(larch.ConditionFailed), db.atomic() as block:
        db["A"].update(dict.fromkeys(range(20_000), value))
        block.expect_exists(("NOTHING",), not commits)
db.merge(("B",), ("A",))
db["A", 19_999] = "later"
del db["B"]
given = list(itertools.islice(feed, 40_002))
assert feed.poll(0.3) is None
assert [each[:3] for each in given] == [
    *(("set", (name, n), b"kept" * 20) for name in "AB" for n in range(20_000)),
    ("set", ("A", 19_999), b"later"), ("kill", ("B",), None)]
assert [at for at, each in enumerate(given) if each.last] == [19_999, 39_999, 40_000, 40_001]
assert len({each.transaction for each in given}) == 4
assert list(larch.changes(after=given[30_000].position)) == given[30_001:]
assert [(each.ref, each.last) for each in larch.changes(("B", 7), after=start)] == [
    (("B", 7), True), (("B",), True)]

signal.signal(signal.SIGALRM, signal.default_int_handler)
with contextlib.suppress(KeyboardInterrupt):
    signal.setitimer(signal.ITIMER_REAL, 0.2)
    raise AssertionError(next(feed))
db["C"] = 1
assert next(feed).ref == ("C",)
"""


def test_large_transactions_and_merges_come_whole_and_in_their_place(cluster):
    python(cluster, LARGE)


MERGES = """
db = larch.connect(timeout=None)
with db.deferred():
    for n in range(20_000):
        db["INDEX", 0, n] = ""
for n in range(1, 50):
    db.merge(("INDEX", n), ("INDEX", 0))
for n in range(30):
    db.merge(("WORK", n), ("INDEX",))
    db["ORD", n] = "aspirin"
    db.kill(("WORK", n))
"""


def test_servers_that_stop_while_large_merges_are_listed_leave_no_gap(cluster):
    start = position_of(cluster.client("extract"))
    python(cluster, MERGES)
    with ThreadPoolExecutor() as threads:
        list(threads.map(Server.restart, cluster.servers.values()))
    cluster.client("set", "^ORD(30)", "saline")
    orders = changes(cluster, "--timeout", 100, "--after", start, "^ORD")
    assert [order["ref"] for order in orders] == [f"^ORD({n})" for n in range(31)]


NOTES_BESIDE_MERGES = """
import os, select, sys
db = larch.connect(timeout=None)
db["INDEX", 0].update({n: "" for n in range(20_000)}, atomic=False)
for n in range(1, 50):
    db.merge(("INDEX", n), ("INDEX", 0))
for n in range(1000):
    if select.select([sys.stdin], [], [], 0)[0]:
        break
    db.merge(("WORK", n), ("INDEX",))
    for page in range(4):
        db["NOTE", page] = os.urandom(1_000_000)
    db.increment(("ORD",))
    db.kill(("WORK", n))
"""


def test_stores_are_flushed_while_merges_are_listed_and_a_crash_then_leaves_no_gap(cluster):
    start = position_of(cluster.client("extract"))
    with python(cluster, NOTES_BESIDE_MERGES, subprocess.Popen, stdin=subprocess.PIPE):
        # The first is made just before a flush passes the feed.
        wait_for(lambda: all(any(server.data.glob("store-*-fallback-*[!9]"))
                             for server in cluster.servers.values()), 120, "every store to pass its feed")
        for server in cluster.servers.values():
            server.kill()
        for server in cluster.servers.values():
            server.start()
    last = int(cluster.client("incr", "^ORD"))
    orders = changes(cluster, "--timeout", 100, "--after", start, "^ORD")
    assert [int(order["value"]) for order in orders] == list(range(1, last + 1))


WRITER = """
import random, select, sys
db = larch.connect(timeout=None)
db["BIG"].update({n: n for n in range(1500)})
while not select.select([sys.stdin], [], [], 0)[0]:
    node = ("W", random.randrange(5), random.randrange(5))
    db.increment(("COUNT",))
    db[node] = random.randbytes(20)
    db["BIG", random.randrange(1500)] = random.random()
    if random.random() < 0.1:
        db.merge(node, ("BIG",))
    db.kill(("W", random.randrange(50)))
"""

# It often stops, wherever it is, and goes on with a new feed.
COPIER = """
import itertools, random
copy, counts, position = {}, [], input()
while ("END",) not in copy.get("END", {}):
    for change in itertools.islice(larch.changes(after=position, follow=True), random.randrange(1, 5000)):
        assert change.position > position
        position, ref = change.position, change.ref
        nodes = copy.setdefault(ref[:2] if len(ref) > 1 else ref[0], {})
        if change.op == "set":
            nodes[ref] = change.value
        elif change.op == "zkill":
            nodes.pop(ref, None)
        else:
            for part in [nodes] if len(ref) > 1 else copy.values():
                for key in [key for key in part if key[:len(ref)] == ref]:
                    del part[key]
        if ref == ("COUNT",):
            counts.append(int(change.value))
        if ref == ("END",):
            break
db = larch.connect()
assert counts == list(range(1, int(db.get(("COUNT",))) + 1))
assert {ref: value for part in copy.values() for ref, value in part.items()} == {
    ref: value for root in db for ref, value in db.walk(root.ref)}
"""


def test_a_copy_that_is_kept_under_load_and_faults_ends_equal_to_the_database(cluster):
    def await_writes():
        cluster.await_sound()
        before = cluster.client("get", "^COUNT", "--default", "0")
        wait_for(lambda: int(cluster.client("get", "^COUNT", "--default", "0")) > int(before) + 20)

    start = position_of(cluster.client("extract"))
    copier, writer = (python(cluster, program, subprocess.Popen, stdin=subprocess.PIPE, text=True)
                      for program in (COPIER, WRITER))
    try:
        print(start, file=copier.stdin, flush=True)
        with clinic_load(cluster, seconds=2):
            for server in cluster.leader(), cluster.followers()[0]:
                await_writes()
                server.kill()
                await_writes()
                server.start()
            await_writes()
            for server in cluster.followers():
                server.kill()
                shutil.rmtree(server.data)
                server.start()
                await_writes()
        for process in [*cluster.servers.values(), cluster.agents[0]]:
            process.kill()
        for process in [*cluster.servers.values(), cluster.agents[0]]:
            process.start()
        wait_for(cluster.agents[0].is_listening)
        await_writes()
        writer.communicate("\n", timeout=120)
        cluster.followers()[0].pause()
        cluster.client("set", "^END", "1")
        assert (writer.returncode, copier.wait(300)) == (0, 0)
    finally:
        copier.kill()
        writer.kill()


def test_a_position_that_is_too_old_or_that_a_restore_has_lost_is_refused(cluster, folder):
    cluster.client("set", "^A", "1")
    cluster.admin("backup", "--to", folder / "backups")
    cluster.client("set", "^A", "2")
    old = position_of(larch("extract", "--from", folder / "backups").stdout)
    lost, = changes(cluster, "--after", old)
    assert lost["value"] == "2"
    for server in cluster.servers.values():
        assert changes(cluster, "--after", old) == [lost]
        cluster.admin("verify")  # So every server has applied it.
        server.stop()
        shutil.rmtree(server.data / "changes")
        server.start()
        cluster.await_sound()
    assert "too old" in refusal(cluster, "--follow", "--after", old)
    cluster.stop()
    with restored(folder / "backups", folder / "restored") as new:
        assert "has lost" in refusal(new, "--follow", "--after", lost["position"])
        wait_for(lambda: position_of(new.client("extract"))[5:] > lost["position"][5:])
        assert "has lost" in refusal(new, "--after", lost["position"])


def test_a_follower_whose_position_is_beyond_the_log_is_told_that_it_is_lost(cluster):
    epoch, entry, rest = position_of(cluster.client("extract")).split("-", 2)
    for foreign in f"{epoch}-{int(entry) + 10 ** 9:013}-{rest}", f"0007-{entry}-{rest}":
        assert "beyond the end of the log" in refusal(cluster, "--follow", "--after", foreign)


def test_an_extract_from_the_archive_names_the_epoch_of_its_moment(make_cluster, folder):
    cluster = make_cluster(options=["--standby"])
    with archiving(cluster, folder / "backups") as archiver:
        archiver.stop()
        cluster.admin("verify")  # So the standby has all that the archive has.
        for server in cluster.servers.values():
            if server.site == "main":
                server.kill()
        cluster.admin("promote", "--yes")
        archiver.start()
        cluster.client("set", "^A", "new")
        moment = archiver.catch_up()
        position = position_of(larch("extract", "--from", archiver.backups, "--at", moment).stdout)
    assert position > changes(cluster)[-1]["position"]
    assert changes(cluster, "--after", position) == []


def test_after_a_promotion_only_a_position_that_the_standby_had_goes_on(make_cluster):
    cluster = make_cluster(options=["--standby"])
    main, standby = ([each for each in cluster.servers.values() if each.site == site]
                     for site in ("main", "standby"))
    cluster.client("set", "^A", "kept")
    cluster.admin("verify")
    for server in standby:
        server.kill()
    cluster.client("set", "^A", "lost")
    kept, lost = changes(cluster)
    for server in main:
        server.kill()
    for server in standby:
        server.start()
    wait_for(lambda: all(server["reachable"] for server in cluster.status()["servers"][3:]))
    cluster.admin("promote", "--yes")
    cluster.client("set", "^A", "new")
    for returning in [], main:
        for server in returning:
            server.start()
        cluster.await_sound()
        assert [each["value"] for each in changes(cluster, "--after", kept["position"])] == ["new"]
        assert "epoch 1 goes on from" in refusal(cluster, "--follow", "--after", lost["position"])


def test_archived_changes_give_what_a_replay_does_and_a_replay_fills_their_gaps(cluster, folder):
    with archiving(cluster, folder / "backups") as archiver:
        for round_ in range(3):
            python(cluster, f"db = larch.connect(); db['S'].update(dict.fromkeys(range(2000), {round_}))\n"
                            "db.merge(('A', 1), ('S',)); db.increment(('A', 1, 7)); del db['A', 1, 8]")
            archiver.catch_up()
            archiver.kill()
            archiver.start()
        archiver.catch_up()

    def look():
        history = larch("history", "^A(1)", "--from", archiver.backups)
        label, _, *nodes = archiver.recover("^A(1)", "--at", "latest").stdout.splitlines()
        return "is replayed" in history.stderr, history.stdout.splitlines(), label, nodes

    has_replayed, history, label, nodes = look()
    assert not has_replayed and len(history) == 3 * 2002
    assert nodes == cluster.client("extract", "^A(1)").splitlines()[2:]
    cluster.client("set", "^A(1,1)", "next")
    assert [each["value"] for each in changes(cluster, "--after", position_of(label))] == ["next"]
    files = sorted(archiver.backups.glob("log-*/changes/*"))
    files[1].write_bytes(files[1].read_bytes()[:-3000])
    assert look() == (True, history, label, nodes)
    shutil.rmtree(files[0].parent)
    assert look() == (True, history, label, nodes)
