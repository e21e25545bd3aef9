"""Unmodified GT.M processes whose writes are deferred until their next output."""

import contextlib
import select
import shutil
import socket
import time
from pathlib import Path
from random import Random

import pytest

import m_programs
import test_gtm_basics
from cluster import wait_for


@pytest.fixture
def gtm(make_directory):
    return make_directory("--defer-writes")


@contextlib.contextmanager
def outage(cluster):
    """No write of the first agent's programs can be acknowledged meanwhile."""
    cluster.agents[0].pause()
    try:
        yield
    finally:
        cluster.agents[0].resume()


def runs_ahead(cluster, m):
    m.run("lock +^L")
    with outage(cluster):
        m.start("set ^A=1 kill ^B lock -^L write $zut")
        assert not m.finished(within=1.5)
        ended = time.time()
    return int(m.result()) < ended * 1e6


def test_writes_are_deferred_only_when_asked(cluster, gtm, make_directory):
    assert runs_ahead(cluster, gtm.mumps())
    assert not runs_ahead(cluster, make_directory().mumps())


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
    other = make_directory("--defer-writes", agent=1)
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
        m.run(f"set x=$data(^A) {prepare}")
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
    gtm = make_directory("--defer-writes", LARCH_PLANT="unguarded_output")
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
def test_a_lost_write_ends_the_process_with_no_output_and_no_trap(cluster, gtm, capfd, then):
    m = gtm.mumps()
    m.run("lock +^L")
    with outage(cluster):
        m.start(f"set ^A=1 {then}")
        wait_for(lambda: not cluster.listing("locks", "^L"))
    assert m.process.wait(60) == 1
    assert m.process.stdout.read() == b""
    assert "%LARCH-F-UNSAVED" in capfd.readouterr().err
    assert cluster.client("data", "^A") == "0"


def test_writes_leave_while_a_lock_waits_and_the_process_can_still_be_stopped(gtm):
    holder, waiter = gtm.mumps(), gtm.mumps()
    holder.run("lock +^L")
    waiter.start('set ^A=1 lock +^L write "granted"')
    wait_for(lambda: holder.run("write $data(^A)") == "1")
    waiter.process.terminate()
    waiter.process.wait(60)
    assert b"granted" not in waiter.process.stdout.read()


def test_private_scratch_and_larchs_call_outs_keep_deferral_on(cluster, gtm):
    m = gtm.mumps()
    assert m.run('set ^TMP($job)=$$FUNC^%DH(10),x=$&larch.merge("^B","^C")') == ""
    assert runs_ahead(cluster, m)


def test_a_shared_local_file_ends_deferral(cluster, gtm, capfd):
    gtm.add_journaled_local_region("Local")
    m = gtm.mumps()
    m.run("set ^Local=1")
    assert "journaled.dat is shared" in capfd.readouterr().err
    assert not runs_ahead(cluster, m)


def test_another_call_out_ends_deferral(cluster, gtm, capfd):
    (gtm.folder / "c.xc").write_text("libm.so.6\nmode: gtm_int_t fegetround()\n")
    gtm.environment["GTMXC_c"] = "c.xc"
    m = gtm.mumps()
    assert m.run("write $&c.mode") == "0"
    assert "libm.so.6 may write by itself" in capfd.readouterr().err
    assert not runs_ahead(cluster, m)


def test_an_unknown_import_switches_deferral_off(cluster, gtm, make_directory, folder, capfd):
    installed, changed = Path(gtm.environment["gtm_dist"]), folder / "changed"
    changed.mkdir()
    for name in ["mumps", "mupip"]:
        shutil.copy(installed / name, changed)
    (changed / "libgtmutil.so").symlink_to(installed / "libgtmutil.so")
    engine = (installed / "libgtmshr.so").read_bytes()
    (changed / "libgtmshr.so").write_bytes(engine.replace(b"\0drand48\0", b"\0lrand48\0", 1))
    m = make_directory("--defer-writes", gtm_dist=str(changed)).mumps()
    assert not runs_ahead(cluster, m)
    assert "this GT.M calls lrand48" in capfd.readouterr().err
