"""Nothing leaves an M process until the writes before it are safe."""

import select
import socket
import time
from random import Random

import pytest

import m_programs
import test_gtm_basics
from agent_faults import outage
from cluster import wait_for


@pytest.mark.parametrize("seed", test_gtm_basics.SEEDS)
def test_random_programs_see_the_same_data_as_on_a_local_file(gtm, make_directory, seed):
    local = make_directory()
    local.make_local()
    random = Random(seed)
    # Output is a barrier, so what each line would write is kept until the end of its stretch.
    lines = [m_programs.data_line(random).replace("write ", "set out=out_").replace("),$data", ")_$data")
             for _ in range(3000)]
    program = "random ;\n" + "".join(f"l{n} {line}\n quit\n" for n, line in enumerate(lines))
    program += 'run new $etrap set $etrap="set out=out_$ecode,$ecode=""""" do @("l"_n) quit\n'
    twins = [gtm.mumps(), local.mumps()]
    for directory in (gtm, local):
        (directory.folder / "random.m").write_text(program)
    for first in range(0, len(lines), 30):
        ours, theirs = (m.run(f'set out="" for n={first}:1:{first + 29} do run^random write:n#30=29 out')
                        for m in twins)
        assert ours == theirs, lines[first:first + 30]
    ours, theirs = (m.run(m_programs.DUMP) for m in twins)
    assert ours == theirs and ours.count("=") > 50


def test_contended_locks_exclude_each_other(gtm, make_directory):
    other = make_directory(agent=1)
    workers = [directory.mumps() for directory in (gtm, other) for _ in range(3)]
    for worker in workers:
        worker.start("for i=1:1:50 lock +^N set ^N=$get(^N)+1,^Log(^N)=$order(^Log(\"\"),-1) lock -^N")
    assert [worker.result() for worker in workers] == [""] * 6
    assert workers[0].run("write ^N for i=2:1:300 write:^Log(i)'=(i-1) i") == "300"


def output_ways(folder, listener):
    """For each way to tell the world: what prepares it, what does it, and how that is seen."""
    sign, old = folder / "sign", folder / "old"
    old.touch()
    return {
        "terminal": ("", 'write "saved",!', None),
        "file": ('open "sign":newversion', 'use "sign" write "saved",! use $p', lambda: sign.stat().st_size),
        "create": ("", 'open "sign":newversion', sign.exists),
        "rename": ('open "old"', 'close "old":rename="sign"', sign.exists),
        "delete": ('open "old"', 'close "old":delete', lambda: not old.exists()),
        "command": ("", 'zsystem "touch sign"', sign.exists),
        "job": ("", 'job ^driver:(output="sign")', sign.exists),
        "connect": ("", f'open "s":(connect="127.0.0.1:{listener.getsockname()[1]}:TCP"):5:"socket"',
                    lambda: select.select([listener], [], [], 0)[0])}


WAYS = ["terminal", "file", "create", "rename", "delete", "command", "job", "connect"]


def tells_too_soon(cluster, gtm, way):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        prepare, tell, seen = output_ways(gtm.folder, listener)[way]
        m = gtm.mumps()
        seen = seen or (lambda: m.finished(0))
        m.run(f"set x=$data(^A) hang .001 {prepare}")  # The read's run must end before the outage.
        with outage(cluster):
            m.start(f"set ^A=1 {tell}")
            time.sleep(1)
            told = seen()
        wait_for(seen)
        assert told or cluster.client("get", "^A", agent=1) == "1"
        return told


@pytest.mark.parametrize("way", WAYS)
def test_nothing_is_told_until_the_writes_before_it_are_safe(cluster, gtm, way):
    assert not tells_too_soon(cluster, gtm, way)


@pytest.mark.planted
def test_a_missing_barrier_is_caught(cluster, make_directory):
    gtm = make_directory(LARCH_PLANT="rewind_passes_output")
    assert tells_too_soon(cluster, gtm, "terminal")


def test_a_process_exits_only_once_its_writes_are_safe(cluster, gtm):
    m = gtm.mumps()
    m.run("set x=$data(^A)")
    with outage(cluster):
        m.start("set ^A=1 halt")
        time.sleep(1)
        assert m.process.poll() is None
    assert m.process.wait(60) == 0
    assert cluster.client("get", "^A") == "1"


@pytest.mark.parametrize("then", ['write "saved"', "set x=$increment(^N)", "halt"])
def test_a_lost_write_raises_its_error_before_anything_that_follows_it(cluster, gtm, then):
    m = gtm.mumps()
    m.run("lock +^L")
    with outage(cluster):
        m.start(f"set ^A=1 {then}")
        wait_for(lambda: not cluster.listing("locks", "^L"))
    assert m.result().startswith("error %LARCH-E-")
    assert cluster.client("data", "^A") + cluster.client("data", "^N") == "00"


def test_writes_leave_while_a_lock_waits_and_the_process_can_still_be_stopped(gtm):
    holder, waiter = gtm.mumps(), gtm.mumps()
    holder.run("lock +^L")
    waiter.start('set ^A=1 lock +^L write "granted"')
    wait_for(lambda: holder.run("write $data(^A)") == "1")
    waiter.process.terminate()
    waiter.process.wait(60)
    assert b"granted" not in waiter.process.stdout.read()
