"""^TMP and its like: what lies under a process's own $JOB is in its memory, and all the rest is in Larch."""

import re
import signal
from random import Random

import pytest

from cluster import wait_for
from gtm_runs import outcomes, with_file, with_runs
from known_issues import known_issue, promised


@pytest.fixture(params=[[], ["--no-runs"]], ids=["runs", "awaited"])
def machines(request, make_directory):
    return [make_directory(*request.param, agent=agent) for agent in (0, 1)]


@pytest.mark.parametrize("name", ['^TMP(4,"BEING REGISTERED")', "^UTILITY", "^TMP({job})"])
def test_a_lock_on_a_scratch_name_holds_across_machines(machines, name):
    ward, desk = (gtm.mumps() for gtm in machines)
    name = name.format(job=ward.run("write $job"))
    assert ward.run(f"lock +{name}:0 write $test") == "1"
    assert desk.run(f"lock +{name}:0 write $test") == "0"


@pytest.mark.parametrize("node", ["^TMP", '^TMP("QUEUE",1)', "^TMP(20240101,1)", "^TMP(1,2,3,{job})",
                                  '^TMP("X{job}")', '^XUTL("XQ",{job})', "^TMPL({job})"])
def test_a_node_that_is_not_private_is_shared_across_machines(machines, node):
    ward, desk = (gtm.mumps() for gtm in machines)
    node = node.format(job=ward.run("write $job"))
    assert ward.run(f"set {node}=7") == ""
    assert desk.run(f"write $increment({node})") == "8"
    assert ward.run(f"write {node}") == "8"


def takes_no_trip(gtm, m, line, says=""):
    """Unless a busy machine cuts its run in two."""
    (gtm.folder / "runs.log").write_text("")
    assert m.run(line) == says
    tries = (gtm.folder / "runs.log").read_text()
    return "cause=deadline" in tries or not re.search("awaited|trips=[^0]", tries)


def test_private_nodes_that_come_and_go_in_a_run_need_no_trip_and_no_file(make_directory):
    gtm = with_runs(make_directory)
    m = gtm.mumps()
    assert takes_no_trip(gtm, m, says="32113", line=(
        'set a(1)=1,a(2)=2,^TMP("A",$job)=0 merge ^UTILITY($job)=a,^TMP("A",$job)=^UTILITY($job) '
        'tstart  kill ^TMP("A",$job,1) tcommit  set x=$increment(^TMP("A",$job,2))_'
        '$order(^(""))_$order(^(2))_$data(^TMP("A",$job))_@$query(^TMP("A",$job)) '
        'kill ^TMP("A",$job),^UTILITY($job) write x'))
    with open(f"/proc/{m.process.pid}/maps") as maps:
        assert not [line for line in maps if "SYSV" in line or ".dat" in line]


def test_only_a_change_of_a_signpost_is_written(make_directory):
    gtm = with_runs(make_directory)
    m = gtm.mumps()
    m.run("set ^TMP($job,1)=1")
    for line in ["set ^TMP($job,2,3)=1", "kill ^TMP($job,1)", 'kill ^TMP("NONE",$job)', "set ^TMP($job,1)=1"]:
        assert takes_no_trip(gtm, m, line)
    m.run("kill ^TMP($job)")
    assert takes_no_trip(gtm, m, "for i=1:1:100 set ^TMP($job,i)=1 kill ^TMP($job)")


@pytest.mark.parametrize("line", [
    "write $get(^TMP(j,1))", 'write $order(^TMP("A",j,""))', "write $data(^TMP(j,1))",
    "set ^TMP(j,1)=2", "set ^TMP(j)=2", "kill ^TMP(j,1)", "merge a=^TMP(j)", "merge ^A=^TMP(j)",
    "merge ^A=^TMP", "set ^A(j)=2 merge ^TMP=^A", "zwrite ^TMP", "write @$query(^TMP)",
    "write $query(^TMP(j))"])
def test_a_reference_to_a_live_jobs_private_nodes_is_an_error(gtm, line):
    owner, other = gtm.mumps(), gtm.mumps()
    job = owner.run('set (^TMP($job,1),^TMP("A",$job,1))=1 write $job')
    assert f"job {job} keeps its part of ^TMP" in other.run(f"set j={job} {line}")
    assert owner.run("write ^TMP($job,1)") == "1"


def test_where_a_live_job_has_no_private_node_others_may_read_but_not_write(gtm):
    owner, other = gtm.mumps(), gtm.mumps()
    other.run("set j=" + owner.run("set ^TMP($job)=7 write $job"))
    assert other.run('write ^TMP(j),$data(^TMP(j,1)),$order(^TMP(j,"")),$query(^TMP(j))') == "70"
    assert "keeps its part of ^TMP" in other.run("set ^TMP(j,1)=1")


def test_others_see_each_private_root_as_on_a_file(machines, make_directory):
    local = with_file(make_directory)
    random, transcripts = Random(1), []
    lines = [(random.randrange(3), " ".join(step_near_roots(random) for _ in range(random.randint(1, 4))))
             for _ in range(1200)]
    for directories in [*machines, machines[0]], [local] * 3:
        processes = [directory.mumps() for directory in directories]
        jobs = sorted((int(m.run("write $job")), m) for m in processes)
        for _, m in jobs:
            m.run(" ".join(f"set j({n})={job},n({job})={n}" for n, (job, _) in enumerate(jobs)))
        transcripts.append([(line, jobs[who][1].run(line)) for who, line in lines])
        for _, m in jobs[1:]:
            m.halt()
        transcripts[-1].append(jobs[0][1].run(
            'set q="^TMP" for  set q=$query(@q) quit:q=""  write $qsubscript(q,3),"=",@q," "'))
    assert transcripts[0] == transcripts[1]
    assert "error" not in str(transcripts[0])


def step_near_roots(random):
    above = random.choice(["^TMP(", '^TMP("A",', '^TMP("B",'])
    parent = above[:-1] + ")" * above.endswith(",")
    own = f"{above}$job{random.choice(['', ',1', ',2', ',2,1'])})"
    other = f"{above}j({random.randrange(3)}))"
    change = random.choice([f"set {own}={random.randrange(99)}"] * 3 + [f"kill {own}", f"zkill {own}"])
    kill = f"kill {random.choice([other] * 4 + [parent])}"
    return random.choice([
        change, change, change, kill, f"write $data({own}),$get({own})", f"write $data({parent})",
        f"write $data({other}),$get({other})",
        f'write $get(n(+$order({other},{random.choice([1, -1])})),"-")',
        f'kill {own} set x=$order(^TMP(" "))_$order(^TMO) write x',
        f"tstart () {random.choice([change, kill])} set x=$data({parent}) tstart  {change} "
        f"{random.choice(['tcommit ', 'trollback 1'])} {random.choice(['tcommit', 'trollback'])}  write x"])


def test_no_kill_from_above_passes_unseen_among_owners_that_come_and_go(machines):
    killer, *owners = (gtm.mumps() for gtm in machines * 2)
    for _ in range(100):
        killer.start('kill ^TMP("A")')
        for m in owners:
            m.start('set ^TMP("A",$job,1)=1 write $job')
        jobs = [m.result() for m in owners]
        assert killer.result() == ""
        for m, job in zip(owners, jobs):
            assert killer.run(f'write $data(^TMP("A",{job}))') == m.run('write $data(^TMP("A",$job))')
            m.run('kill ^TMP("A",$job)')


def test_a_kill_reaches_the_owner_though_the_last_ones_notice_was_removed(machines):
    owner, killer = (gtm.mumps() for gtm in machines)
    for _ in range(2):
        owner.run("set ^TMP($job,1)=1")
        killer.run("kill ^%LarchKilled,^TMP")
        assert owner.run("write $data(^TMP($job,1))") == "0"


def test_a_walk_over_the_globals_names_meets_no_notices(gtm):
    gtm.mumps().run("set (^%A,^%LarchKilledToo,^TMP($job,1))=1")
    walk = 'write $order(^%A),$order(^%LarchKilledToo,-1),$data(^%LarchKilled)'
    assert gtm.mumps().run("kill ^TMP " + walk) == "^%LarchKilledToo^%A10"


def test_a_kill_finds_the_live_job_among_many_dates_in_few_trips(cluster, make_directory):
    make_directory("--no-local").mumps().run('for day=1:1:3000 set ^TMP("A",2E7+day)=1')
    owner, gtm = make_directory().mumps(), with_runs(make_directory)
    owner.run('set ^TMP("A",$job,1)=1')
    assert gtm.mumps().run('kill ^TMP("A")') + owner.run("write $data(^TMP)") == "0"
    assert outcomes(gtm)["awaited"] < 300


def test_a_root_with_no_room_for_a_marker_is_in_larch(either):
    m = either.mumps()
    for length in range(988, 996):
        for job in "$job", "20270108":
            node = f'^TMP($justify("",{length}),{job},1)'
            assert m.run(f"set {node}=7") + m.run(f"write {node}") == "7"


@known_issue("A kill by a client that is not M doesn't reach the owner of private nodes")
def test_any_clients_kill_reaches_the_owner(cluster, gtm):
    owner = gtm.mumps()
    owner.run("set ^TMP($job,1)=1")
    cluster.client("kill", "^TMP(" + owner.run("write $job") + ")")
    promised(owner.run("write $data(^TMP($job,1))") == "0")


@known_issue("$QUERY gives the marker's name for another job's first private node")
def test_a_query_gives_no_marker(gtm):
    gtm.mumps().run("set ^TMP($job,1)=1")
    promised("%LarchPrivate" not in gtm.mumps().run("write $query(^TMP)"))


def test_what_was_lost_with_a_killed_process_is_an_error_until_it_is_purged(gtm):
    m, other = gtm.mumps(), gtm.mumps()
    job = m.run("lock +^L set ^TMP($job)=7,^TMP($job,1)=1 write $job")
    m.process.kill()
    other.run("lock +^L")
    assert other.run('write ^TMP($order(^TMP("")))') == "7"
    assert f"lost with the memory of job {job}" in other.run(f"write $get(^TMP({job},1))")
    assert other.run(f'kill ^TMP({job}) write $get(^TMP({job},1)),$order(^%)') == ""


CHILD = """\
child(parent) set ^TMP(parent,"sum",$job)=^TMP(parent,1)+^TMP("B",parent,5000),^TMP($job)="left"
 quit
"""


@pytest.mark.parametrize("start", ["job child^child($job)", "tstart () job child^child($job) tcommit "])
def test_a_job_shares_its_parents_scratch_nodes(machines, start):
    (machines[0].folder / "child.m").write_text(CHILD)
    m = machines[0].mumps()
    assert m.run(f'set ^TMP($job,1)=1 for i=1:1:5000 set ^TMP("B",$job,i)=i if i=5000 {start}') == ""
    wait_for(lambda: m.run('write $get(^TMP($job,"sum",$zjob))') == "5001")
    job = m.run("set ^TMP($job,1)=2 write $job")
    assert machines[1].mumps().run(f"write ^TMP({job},1)") == "2"
    wait_for(lambda: m.run('write $zgetjpi($zjob,"isprocalive")') == "0")
    assert m.run("write ^TMP($zjob)") == "left"


@pytest.mark.parametrize("end", ["halt", "stop"])
def test_what_a_process_leaves_stays_but_not_its_open_transaction(machines, end):
    m, other = (gtm.mumps() for gtm in machines)
    job = m.run('set ^TMP("RESULT",$job,1)=$justify(1,2**20),^(2)=^(1),^(3)=3 write $job')
    assert m.run('tstart  set ^TMP("RESULT",$job,3)=4,^A=1 write "open",! read line') == "open"
    if end == "halt":
        m.start("\nhalt")
    else:
        m.process.send_signal(signal.SIGTERM)
    m.process.wait(60)
    assert other.run(f'write $length(^TMP("RESULT",{job},2)),",",^(3),$data(^A)') == f"{2**20},30"


def test_private_nodes_have_a_limit_and_give_their_memory_back(make_directory):
    m = make_directory("--local-mib", 64).mumps()

    def resident_mib():
        with open(f"/proc/{m.process.pid}/statm") as status:
            return int(status.read().split()[1]) * 4096 >> 20

    m.run("set ^TMP($job)=1")
    before = resident_mib()
    assert "over 64 MiB" in m.run('for i=1:1 set ^TMP($job,i)=$justify(i,100)')
    assert 50 < resident_mib() - before < 80
    assert m.run('write $order(^TMP($job,""),-1)=(i-1) kill ^TMP($job) set ^TMP($job)=2') == "1"
    assert resident_mib() - before < 10
