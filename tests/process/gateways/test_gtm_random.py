"""Random programs with interrupts, traps, local names and changes of $ZGBLDIR, beside a local file."""

import shutil
import signal
import time
from random import Random

import pytest

import m_programs
import test_gtm_basics


@pytest.mark.parametrize("seed", test_gtm_basics.SEEDS)
@pytest.mark.parametrize("options", [[], ["--no-runs"]], ids=["runs", "awaited"])
def test_eventful_programs_get_what_they_would_from_a_local_file(make_directory, options, seed):
    gtm, local = make_directory(*options), make_directory()
    if seed % 2:
        gtm.add_remote_region("Other")
        if options:  # Beside a local file there are no runs.
            gtm.add_local_file()
    local.make_local()
    for directory in gtm, local:
        shutil.copy(directory.folder / "larch.gld", directory.folder / "second.gld")
    pairs = [(gtm.mumps(), local.mumps()) for _ in range(3)]

    def run_both(process, line):
        for twin in pairs[process]:
            twin.start(line)
        ours, theirs = (twin.result() for twin in pairs[process])
        assert ours == theirs, f"process {process}: {line}"
        return ours

    for process in range(3):
        run_both(process, 'set (served,rang)=0,$zinterrupt="set served=served+1"')
    random = Random(seed)
    outcomes = [run_both(random.randrange(3), m_programs.eventful_line(random)) for _ in range(1500)]
    assert outcomes.count("0") > 30 and outcomes.count("1") > 30
    assert run_both(0, m_programs.DUMP).count("=") > 50
    assert all(int(run_both(process, f"write {count}")) > 10
               for process in range(3) for count in ["served", "rang"])


# Each list has ^A or ^TMP, whose holders count under it. A count that two shared would come out short.
CONTENDER = """\
contend(rounds) set $zinterrupt="if $increment(served)",(a,t)=0
 for i=1:1:rounds do
 . set names=$piece("^A ^TMP ^A,^TMP ^TMP,^A(1),^A ^Other,^TMP,^A"," ",i#5+1),list="("_names_")"
 . if i#3 lock @("+"_list)
 . else  for  lock @("+"_list_":.01") quit:$test
 . if names["^A" set a=a+1,n=$get(^A) hang .001 set ^A=n+1
 . if names["^TMP" set t=t+1,n=$get(^TMP) hang .001 set ^TMP=n+1
 . lock @("-"_list)
 write a," ",t," ",$get(served)>0
"""


def test_locks_over_all_regions_exclude_each_other_in_a_storm_of_interrupts(make_directory):
    gtm = make_directory().add_local_file()
    gtm.add_remote_region("Other")
    (gtm.folder / "contend.m").write_text(CONTENDER)
    gtm.tool("mumps", "contend.m")
    workers = [gtm.mumps() for _ in range(4)]
    for m in workers:
        m.run('set $zinterrupt="quit"')
        m.start("do contend^contend(100)")
    deadline = time.monotonic() + 240
    while busy := [m for m in workers if not m.finished(within=0.005)]:
        assert time.monotonic() < deadline
        for m in busy:
            m.process.send_signal(signal.SIGUSR1)
    assert [m.result() for m in workers] == ["80 80 1"] * 4
    assert gtm.mumps().run('lock +(^A,^TMP,^Other):0 write $test," ",^A," ",^TMP') == "1 320 320"


@pytest.mark.parametrize("seed", test_gtm_basics.SEEDS)
@pytest.mark.parametrize("options", [[], ["--no-runs"]], ids=["runs", "awaited"])
def test_transactions_and_scratch_nodes_get_what_they_would_from_a_local_file(make_directory, options, seed):
    gtm, local = make_directory(*options), make_directory()
    local.make_local()
    for directory in gtm, local:
        (directory.folder / "step.m").write_text(m_programs.STEP)
        directory.tool("mumps", "step.m")
    pairs = [(gtm.mumps(), local.mumps()) for _ in range(2)]
    job, process_id = (twin.run("write $job") for twin in pairs[0])

    def run_both(process, line):
        for twin in pairs[process]:
            twin.start(line)
        ours, theirs = (twin.result() for twin in pairs[process])
        assert ours.replace(job, process_id) == theirs, f"process {process}: {line}"
        return ours

    def step(random):
        return random.choice([m_programs.own_line, m_programs.own_line, m_programs.lock_line])(random)

    random = Random(seed)
    said = ""
    for _ in range(800):
        line = m_programs.transaction_line(random, step) if random.random() < .5 else step(random)
        said += run_both(0, line)
        run_both(1, m_programs.lock_line(random))
    assert said.count("<1") > 10 and said.count("M41") > 10 and said.count(job) > 30
    assert run_both(0, m_programs.DUMP).count(job) > 3
    for twin in pairs[0]:
        twin.halt()
    run_both(1, m_programs.DUMP)
