"""Data and locks in GT.M, beside a local file and at their limits."""

import os
import signal
import subprocess
import time
from random import Random

import pytest

import m_programs
from cluster import wait_for

SEEDS = range(int(os.environ.get("LARCH_M_SEEDS", 2)))


@pytest.fixture
def gtm(either):
    return either


def many_names(count):
    return ",".join(f"^N{number}" for number in range(count))


@pytest.fixture(params=SEEDS)
def twins(request, gtm, make_directory):
    """A generator, and a function that runs a line in a process on Larch and in its twin on a local file."""
    if request.param % 2:
        gtm.add_remote_region("Other")
    local = make_directory()
    local.make_local()
    pairs = [(gtm.mumps(), local.mumps()) for _ in range(3)]

    def run_both(process, line):
        for twin in pairs[process]:
            twin.start(line)
        ours, theirs = (twin.result() for twin in pairs[process])
        assert ours == theirs, f"process {process}: {line}"
        return ours

    assert pairs[0][0].run('write $view("GVACCESS_METHOD","DEFAULT")') == "CM"
    assert pairs[0][1].run('write $view("GVACCESS_METHOD","DEFAULT")') == "BG"
    return Random(request.param), run_both


def test_random_programs_see_the_same_data_as_on_a_local_file(twins):
    random, run_both = twins
    for _ in range(2000):
        run_both(random.randrange(3), m_programs.data_line(random))
    assert run_both(0, m_programs.DUMP).count("=") > 50


def test_random_programs_get_the_same_locks_as_on_a_local_file(twins):
    random, run_both = twins
    outcomes = [run_both(random.randrange(3), m_programs.lock_line(random)) for _ in range(500)]
    assert outcomes.count("0") > 30 and outcomes.count("1") > 30


@pytest.mark.parametrize("busy", ["^A", "^Other", "^TMP"])
def test_a_lock_that_times_out_in_one_region_keeps_nothing_in_the_others(gtm, busy):
    gtm.add_remote_region("Other")
    holder, waiter = gtm.mumps(), gtm.mumps()
    holder.run(f"lock +{busy}")
    assert waiter.run("lock +(^A,^Other,^TMP):1 write $test") == "0"
    assert holder.run("lock +(^A,^Other,^TMP):1 write $test") == "1"


def test_a_lock_in_two_regions_ends_cleanly_if_an_outage_outlasts_its_timeout(cluster, gtm):
    gtm.add_remote_region("Other")
    holder, *waiters = (gtm.mumps() for _ in range(9))
    holder.run("lock +^A(1),+^Other(0)")
    for waiter in waiters:
        waiter.run("set x=$data(^A),x=$data(^Other)")
    for server in cluster.servers.values():
        server.pause()
    for number, waiter in enumerate(waiters):
        waiter.start(f"lock +(^A({number % 2},{number}),^Other({number % 2},{number})):1 write $test")
    time.sleep(1.5)
    for server in cluster.servers.values():
        server.resume()
    for waiter in waiters:
        assert waiter.result() == "0"
        assert waiter.run("write $data(^A),$data(^Other)") == "00"
    assert holder.run("lock +(^A,^Other):0 write $test") == "1"


def test_contended_locks_exclude_each_other(gtm):
    workers = [gtm.mumps() for _ in range(6)]
    for number, worker in enumerate(workers):
        take = ["lock +^Q", "lock +^Q(1):50", "lock +(^Q(1,2),^R)"][number % 3]
        worker.start(f"for i=1:1:50 {take} set ^N=$get(^N)+1 lock")
    assert [worker.result() for worker in workers] == [""] * 6
    assert workers[0].run("write ^N") == "300"


def test_a_list_too_long_for_one_frame_is_locked_and_unlocked_whole(gtm):
    holder, rival = gtm.mumps(), gtm.mumps()
    names = ",".join(f"^A(k,{n})" for n in range(200))
    holder.run('set k=$justify("",250)')
    rival.run('set k=$justify("",250)')
    assert holder.run(f"lock +({names}):5 write $test") == "1"
    assert rival.run("for n=0,100,199 lock +^A(k,n):0 write $test") == "000"
    assert holder.run(f"lock -({names})") == ""
    assert rival.run("lock +^A:0 write $test") == "1"


@pytest.mark.parametrize("count", [255, 257, 1000])
def test_a_list_of_more_names_than_gtm_can_count_is_locked_and_unlocked_whole(cluster, gtm, count):
    holder = gtm.mumps()
    assert holder.run(f"lock +({many_names(count)}):5 write $test") == "1"
    assert sum(str(lock).count("^N") for lock in cluster.listing("locks")) == count
    assert holder.run(f"lock -({many_names(count)})") == ""
    assert gtm.mumps().run(f"lock +({many_names(count)}):0 write $test") == "1"


@pytest.mark.parametrize("command", ["lock +", "zallocate "])
def test_a_list_that_gtm_sends_as_empty_is_refused(gtm, command):
    # It sends 256 names with the length and the count that the last reply left behind.
    assert "%LARCH-E-INVALID" in gtm.mumps().run(f"if '$data(^A) {command}({many_names(256)})")


def test_a_name_that_a_long_list_repeats_256_times_costs_it_no_other(cluster, gtm):
    names = ",".join(f"^N{number}(long)" for number in range(400)) + ",^Again" * 256
    assert gtm.mumps().run(f'set long=$justify("",100) lock +({names}):5 write $test') == "1"
    assert sum(lock["name"].startswith("^N") for lock in cluster.listing("locks")) == 400


def test_a_long_list_that_is_refused_adds_nothing_to_the_next(cluster, gtm):
    names = ",".join(f"^N{number}(long)" for number in range(292 + 256))  # A full frame, and a garbled one.
    m = gtm.mumps()
    assert "%LARCH-E-INVALID" in m.run(f'set long=$justify("",100) lock +({names})')
    assert m.run("lock +^A") == ""
    assert not any(lock["name"].startswith("^N") for lock in cluster.listing("locks"))


def test_releases_that_race_with_timeouts_leave_no_lock_behind(gtm):
    pairs = [(gtm.mumps(), gtm.mumps()) for _ in range(12)]
    for number, (holder, waiter) in enumerate(pairs):
        holder.run(f"lock +^Q({number})")
        waiter.run("set x=$data(^Q)")
    for number, (holder, waiter) in enumerate(pairs):
        holder.start(f"hang {0.955 + number * 0.006:.3f} lock")
        waiter.start(f"lock +^Q({number}):1 write $test")
    for number, (holder, waiter) in enumerate(pairs):
        assert holder.result() == ""
        outcomes = waiter.result(), holder.run(f"lock +^Q({number}):0 write $test")
        assert sorted(outcomes) == ["0", "1"]


def test_timed_locks_in_a_cycle_time_out_as_in_gtm(gtm):
    first, second = gtm.mumps(), gtm.mumps()
    first.run("lock +^A")
    second.run("lock +^B")
    first.start("lock +^B:1 write $test")
    second.start("lock +^A:1 write $test")
    assert (first.result(), second.result()) == ("0", "0")


def test_an_untimed_lock_in_a_cycle_raises_a_deadlock_after_10_seconds(gtm):
    first, second = gtm.mumps(), gtm.mumps()
    first.run("lock +^A")
    second.run("lock +^B")
    start = time.monotonic()
    first.start('lock +^B write "granted"')
    second.start('lock +^A write "granted"')
    loser = wait_for(lambda: next((each for each in (first, second) if each.finished(0)), None))
    assert "%LARCH-E-DEADLOCK" in loser.result()
    assert time.monotonic() - start >= 10
    winner = second if loser is first else first
    assert not winner.finished(0.2)
    loser.run("lock")
    assert winner.result() == "granted"


def test_a_lock_outwaits_the_timer_of_one_that_failed(gtm):
    holder, waiter = gtm.mumps(), gtm.mumps()
    holder.run("lock +^A")
    assert "%LARCH-E-LIMIT" in waiter.run(f"lock +({many_names(1025)}):1")
    waiter.start("lock +^A set ^A=1")
    assert not waiter.finished(within=2)
    assert holder.run("write $data(^A) lock") == "0"
    assert waiter.result() == ""
    assert holder.run("lock +^A:0 write $test,^A") == "01"


def test_a_counter_and_its_lock_survive_a_leader_kill(cluster, gtm):
    counter, rival = gtm.mumps(), gtm.mumps()
    counter.run("lock +^COUNT")
    counter.start('for i=1:1 set n=$increment(^COUNT) write:n\'=i "wrong" if n\'=i!$data(^STOP) write i quit')
    wait_for(lambda: int(rival.run("write +$get(^COUNT)")) > 50)
    cluster.leader().kill()
    before = int(rival.run("write ^COUNT"))
    wait_for(lambda: int(rival.run("write ^COUNT")) > before + 50)
    rival.run("set ^STOP=1")
    assert counter.result() == rival.run("write ^COUNT")
    assert rival.run("lock +^COUNT:0 write $test") == "0"
    counter.run("lock")
    assert rival.run("lock +^COUNT:0 write $test") == "1"


def test_the_lease_ends_the_locks_of_killed_and_stopped_processes_but_not_of_quiet_ones(gtm):
    gtm.add_remote_region("Other")
    killed, stopped, quiet, rival = (gtm.mumps() for _ in range(4))
    for number, holder in enumerate([killed, stopped, quiet]):
        holder.run(f"lock +^L({number})")
    start = time.monotonic()
    killed.process.kill()
    stopped.process.send_signal(signal.SIGSTOP)
    assert rival.run("lock +^L(0):50 write $test") == "1"
    assert time.monotonic() - start > 8
    assert rival.run("lock +^L(1):50 write $test") == "1"
    assert rival.run("lock +^L(2):1 write $test") == "0"

    stopped.process.send_signal(signal.SIGCONT)
    lines = ["set ^Other=1", "set ^A=1", "write $data(^A)", "lock +^L(1):0", "lock +^B", "lock -^L(1)"]
    for line in lines * 2:
        assert "%LARCH-E-EXPIRED" in stopped.run(line), line
    stopped.process.stdin.close()
    stopped.process.wait(60)
    assert quiet.run("write $data(^A),$data(^Other)") == "00"


def test_long_values_arrive_whole(gtm, omi):
    m = gtm.mumps()
    m.run('set bytes="" for i=0:1:2**20-1 set bytes=bytes_$char(i#256)')
    m.run('set key=$justify("",1000)')
    for size in [0, 32767, 32768, 2**20]:
        assert m.run(f"set v=$extract(bytes,1,{size}),^V=v,^V(key)=v write ^V=v,^V(key)=v") == "11"
        assert m.run('merge ^W=^V,w=^V set @"^X(1)=v" write ^W(key)=v,w(key)=v,@$query(^X)=v') == "111"
        assert gtm.mumps().run("write $length(^V)") == str(size)
        if size <= 32768:
            assert omi.get(["^V"]) == (bytes(range(256)) * 128)[:size]
    assert gtm.mumps().run("write $ascii(^V,2**20)") == "255"
    # This may be the first reference, at which the region opens.
    assert gtm.mumps().run('set ^Y=$justify("",2**20) write $length(^Y)') == str(2**20)


def test_keys_of_the_greatest_length_are_walked_both_ways(gtm):
    m = gtm.mumps()
    m.run('set k=$translate($justify("",1014)," ",$char(255)),^K(1)=1,^K(k)=2')
    assert m.run('write $order(^K(""),-1)=k,$order(^K(k),-1)') == "11"
    assert m.run("write $order(^K(1))=k,$order(^K(k)),$query(^K(k))") == "1"


def test_a_second_database_is_refused_and_leaves_the_first_alone(gtm, make_directory):
    training = make_directory()
    training.tool("mumps", "-run", "GDE", commands="change -segment DEFAULT -file=0:/training.dat\nexit\n")
    gtm.add_remote_region("Other", "/archive.dat")
    m, trainee = gtm.mumps(), training.mumps()
    m.run('lock +^PAT set ^PAT(1)="real"')
    extended = f'set ^|"{training.environment["gtmgbldir"]}"|PAT(1)="made up"'
    for process, line, name in [(trainee, 'set ^PAT(1)="made up"', "/training.dat"),
                                (trainee, "lock +^B:0", "/training.dat"),
                                (m, extended, "/training.dat"), (m, "set ^Other=1", "/archive.dat")] * 2:
        assert f'"{name}" is not a name that is configured' in process.run(line)
    assert m.run("write ^PAT(1)") == "real"
    assert gtm.mumps().run("lock +^PAT:0 write $test") == "0"


def test_increments_by_fractions_give_gtms_own_sums(gtm):
    amounts = "(1+$random(999))/(1+$random(999))*(10**($random(9)-4))*(1-(2*$random(2)))"
    check = (f"set sum=0 for i=1:1:1500 set by={amounts},sum=sum+by "
             'write:$increment(^S,by)\'=sum!(^S\'=sum) by," " set:i#9=0 (^S,sum)=by')
    assert gtm.mumps().run(check) == ""


def test_a_cycle_through_two_regions_is_broken(gtm):
    gtm.add_remote_region("Other")
    first, second = gtm.mumps(), gtm.mumps()
    assert first.run("lock +^A") == second.run("lock +^Other") == ""
    first.start("lock +^Other")
    second.start("lock +^A")
    loser = wait_for(lambda: next((each for each in (first, second) if each.finished(0)), None))
    assert "%LARCH-E-DEADLOCK" in loser.result()


def test_a_processs_regions_have_one_lease(cluster, gtm):
    gtm.add_remote_region("Other")
    assert gtm.mumps().run("lock +^A hang 1.1 lock +^Other") == ""
    assert cluster.listing("locks", "^A")[0]["session"] == cluster.listing("locks", "^Other")[0]["session"]


def test_a_call_out_ends_a_program_that_has_lost_the_preload(gtm, capfd):
    del gtm.environment["LD_PRELOAD"]
    done = subprocess.run([gtm.environment["gtm_dist"] + "/mumps", "-run", "%XCMD",
                           'do &larch.merge("^B","^A") write "merged"'], env=gtm.environment, timeout=60)
    assert done.returncode != 0 and "Larch is not preloaded" in capfd.readouterr().err
