"""^TMP and its like: what lies under a process's own $JOB is in its memory, and all the rest is in Larch."""

import signal
import time
from random import Random

import pytest

from agent_faults import outage
from cluster import wait_for
from gtm_runs import outcomes, with_file, with_runs
from known_issues import known_issue, promised
from test_yottadb_errors import needs_yottadb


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


def stored(cluster):
    return cluster.client("extract").splitlines()[2:]


def total(cluster, counter):
    return sum(server["counters"][counter + "_total"] for server in cluster.status()["servers"])


def check_needs_no_cluster(cluster, m, line, says=""):
    """Once its roots are cached, the line must be seen to finish while its agent is frozen."""
    def finishes_in_an_outage():
        assert m.run(line) == says
        with outage(cluster):
            m.start(line)
            has_finished = m.finished(1)
        assert m.result() == says
        return has_finished

    # A busy machine may cut a run in two, or outlast the cache's lease. That proves nothing either way.
    wait_for(finishes_in_an_outage)


def test_private_nodes_that_come_and_go_in_a_run_need_no_cluster_and_no_file(cluster, gtm):
    m = gtm.mumps()
    check_needs_no_cluster(cluster, m, says="32113", line=(
        'set a(1)=1,a(2)=2,^TMP("A",$job)=0 merge ^UTILITY($job)=a,^TMP("A",$job)=^UTILITY($job) '
        'tstart  kill ^TMP("A",$job,1) tcommit  set x=$increment(^TMP("A",$job,2))_'
        '$order(^(""))_$order(^(2))_$data(^TMP("A",$job))_@$query(^TMP("A",$job)) '
        'kill ^TMP("A",$job),^UTILITY($job) write x'))
    with open(f"/proc/{m.process.pid}/maps") as maps:
        assert not [line for line in maps if "SYSV" in line or ".dat" in line]


def test_only_a_change_of_a_signpost_needs_the_cluster(cluster, gtm):
    m = gtm.mumps()
    m.run("set ^TMP($job,1)=1")
    for line in ["set ^TMP($job,2,$increment(n))=1", "set ^TMP($job,3,$increment(n))=1 kill ^(n-1)",
                 'kill ^TMP("NONE",$job)', "for i=1:1:100 set ^UTILITY($job,i)=1 kill ^UTILITY($job)"]:
        check_needs_no_cluster(cluster, m, line)


@pytest.mark.parametrize("first, patience", [("kill ^TMP(n,2,$job) ", 60), pytest.param("", 1, marks=(
    pytest.mark.xfail(strict=True, reason="a root whose first use sets its value is never guessed")))])
def test_a_run_waits_for_no_new_root(cluster, make_directory, first, patience):
    """With the servers frozen, it must be seen to reach the clock that follows its first use of some."""
    m = make_directory().mumps()

    def passes_new_roots():
        m.run("set n=$increment(^N)")
        for server in cluster.servers.values():
            server.pause()
        m.start(first + "kill ^TMP(n,1,$job) set ^TMP(n,2,$job)=$data(^TMP(n,3,$job)),^TMP(n,2,$job,1)=1 "
                "write $zut")
        assert not m.finished(.1)
        thawed = time.time()
        for server in cluster.servers.values():
            server.resume()
        return int(m.result()) / 1e6 < thawed

    wait_for(passes_new_roots, patience)


@pytest.mark.parametrize("way", ["{}", "set ^A=1 {}", "tstart  {} trollback "])
def test_a_root_that_was_filled_before_its_first_use_is_not_taken_for_empty(cluster, gtm, way):
    owner = gtm.mumps()
    cluster.client("set", f'^TMP("IN",{owner.run("write $job")},1)', "c", agent=1)
    assert owner.run(way.format('set x=$get(^TMP("IN",$job,1))') + " write x") == "c"


def test_other_jobs_signposts_recall_nothing_of_an_owners(cluster, machines):
    jobs = [gtm.mumps() for gtm in machines]
    for _ in range(20):
        for line in 'set ^TMP("A",$job,1)=1', 'kill ^TMP("A",$job)':
            assert [m.run(line) for m in jobs] == ["", ""]
    assert total(cluster, "recalls") == 0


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


def test_kills_leave_nothing_behind_however_the_owner_ends(cluster, machines):
    owner, killer = (gtm.mumps() for gtm in machines)
    for _ in range(2):
        owner.run("set ^TMP($job,1)=1")
        killer.run("kill ^TMP")
        assert owner.run("write $data(^TMP($job,1))") == "0"
    owner.process.kill()
    assert stored(cluster) == []


def test_a_kill_finds_the_live_job_among_many_dates_in_few_trips(cluster, make_directory):
    make_directory("--no-local").mumps().run('for day=1:1:3000 set ^TMP("A",2E7+day)=1')
    owner, gtm = make_directory().mumps(), with_runs(make_directory)
    owner.run('set ^TMP("A",$job,1)=1')
    assert gtm.mumps().run('kill ^TMP("A")') + owner.run("write $data(^TMP)") == "0"
    assert outcomes(gtm)["awaited"] == 0


def test_a_root_with_no_room_for_a_marker_is_in_larch(either):
    m = either.mumps()
    for length in range(988, 996):
        for job in "$job", "20270108":
            node = f'^TMP($justify("",{length}),{job},1)'
            assert m.run(f"set {node}=7") + m.run(f"write {node}") == "7"


def test_a_root_may_have_the_longest_value(either):
    m = either.mumps()
    assert m.run("set ^TMP($job,1)=1,^TMP($job)=$justify(1,2**20)") == ""
    assert m.run("write $length(^TMP($job))+^($job,1)") == str(2**20 + 1)


@pytest.mark.parametrize("end", ["halt", "job ^idle"])
@pytest.mark.parametrize("killed", ["^TMP", '^TMP("A")', '^TMP("A",{job})'])
def test_any_clients_kill_reaches_the_owner(cluster, either, killed, end):
    (either.folder / "idle.m").write_text(" quit\n")
    owner = either.mumps()
    job = owner.run('set ^TMP("A",$job)=1,^($job,1)=1 write $job')
    cluster.client("kill", killed.format(job=job), agent=1)
    assert owner.run('set ^TMP("A",$job,2)=2 write $data(^(1)),$data(^TMP("A",$job))') == "010"
    owner.halt() if end == "halt" else owner.run(end)
    assert stored(cluster) == [f'^TMP("A",{job},2)="2"']


@pytest.mark.parametrize("way", ["{}", "tstart () {} tcommit", "tstart () {0} trollback  {0}"])
def test_any_clients_writes_reach_the_owner(cluster, either, way):
    owner = either.mumps()
    job = owner.run('set (^TMP($job,1),^(2),^(4),^UTILITY($job,1))="m" kill ^TMP("NEW",$job) write $job')
    for node in "^TMP({},2)", "^TMP({},3)", "^UTILITY({})", '^TMP("NEW",{},1)':
        cluster.client("set", node.format(job), "c", agent=1)
    line = 'merge a=^TMP($job) set x=a(1)_a(2)_a(3)_a(4)_^UTILITY($job)_^($job,1)_^TMP("NEW",$job,1),^(1)="m"'
    assert owner.run(way.format(line)) + owner.run("write x") == "mccmcmc"
    assert cluster.client("get", f'^TMP("NEW",{job},1)') == "m"
    assert owner.run('kill ^TMP($job),^UTILITY($job),^TMP("NEW",$job)') == ""
    assert owner.run("set ^TMP($job,5)=5") == ""
    assert stored(cluster) == [f'^TMP({job},"%LarchPrivate")="^TMP({job},5)"']


def test_a_halt_overwrites_no_clients_write_and_undoes_no_kill(cluster, gtm):
    owner = gtm.mumps()
    job = owner.run('write $job for i=1:1:5000 set (^TMP($job,i),^TMP("A",$job,i))="m"')
    cluster.client("kill", '^TMP("A")')
    for i in 1, 5000:
        cluster.client("set", f"^TMP({job},{i})", "c")
    owner.halt()
    assert stored(cluster) == [f'^TMP({job},{i})="{"mc"[i in (1, 5000)]}"' for i in range(1, 5001)]


def test_a_halt_takes_no_trip_for_each_node_that_another_client_has_changed(cluster, gtm):
    owner = gtm.mumps()
    job = owner.run('write $job for i=1:1:500 set (^TMP($job,i),^TMP("K",i,$job,1))="m",^A(i*2)="c"')
    owner.run('set ^UTILITY($job,1)="m"')
    cluster.client("kill", '^TMP("K")')
    cluster.client("merge", f"^TMP({job})", "^A")
    cluster.client("kill", "^A")
    before = total(cluster, "requests")
    owner.halt()
    assert total(cluster, "requests") - before < 50
    mixed = [f'^TMP({job},{i})="{"cm"[i % 2]}"' for i in range(1, 1001) if i <= 500 or i % 2 == 0]
    assert stored(cluster) == [*mixed, f'^UTILITY({job},1)="m"']


def test_the_owner_and_another_client_lose_no_increment_of_a_root(cluster, either):
    owner = either.mumps()
    job = owner.run("set ^TMP($job,1)=1 write $job")
    owner.start("for n=0:1 quit:$data(^Stop)  hang .001*($increment(^TMP($job))>0)")
    cluster.client("shell", input=f"write $incr(^TMP({job}))\n" * 200 + "set ^Stop=1\n", agent=1)
    assert owner.result() + owner.run("write ^TMP($job)-n") == "200"


def test_a_marker_that_another_client_has_copied_is_an_error_until_it_is_killed(cluster, either):
    owner = either.mumps()
    owner.run('set ^TMP("A",$job,1)=1')
    cluster.client("merge", '^TMP("B")', '^TMP("A")')
    assert "KILL the whole of it" in owner.run('write $get(^TMP("B",$job,1))')
    assert "keeps its part" in either.mumps().run('write $query(^TMP("B"))')
    assert owner.run('kill ^TMP("B",$job) write $data(^TMP("B"))') == "0"


@known_issue("A client that is not M can't name a live job's private descendants")
@pytest.mark.parametrize("verb", ["data", "kill"])
def test_any_client_reaches_a_private_descendant(cluster, gtm, verb):
    owner = gtm.mumps()
    node = owner.run("set ^TMP($job,1)=1 write $reference")
    cluster.client(verb, node)
    promised(cluster.client("data", node) == owner.run(f"write $data({node})"))


def test_a_query_names_another_jobs_first_node(machines):
    owner, other = (gtm.mumps() for gtm in machines)
    for change in ['set ^TMP($job,"z""",$char(0,255))=1', "set ^TMP($job,5,1)=1,^(2)=1",
                   "set ^TMP($job,-.5)=1", "kill ^TMP($job,-.5)", "zkill ^TMP($job,5,1)",
                   "set ^TMP($job,5)=1", "kill ^TMP($job,5)"]:
        assert owner.run(change + " write $query(^TMP)") == other.run("write $query(^TMP)")


def test_a_query_reads_no_further_than_its_answer(cluster, make_directory):
    agent = cluster.agents[0]
    agent.argv += ["--cache", "0"]
    agent.restart()
    wait_for(agent.is_listening)
    m = make_directory().mumps()
    job = m.run("write $job for i=1:1:100 set ^TMP(i,$job,1)=1")
    before = total(cluster, "reads")
    assert m.run("write $query(^TMP)") == f"^TMP(1,{job},1)"
    assert total(cluster, "reads") - before < 20


@needs_yottadb
def test_a_reverse_query_that_stops_short_of_another_jobs_nodes_is_no_error(either):
    either.mumps().run('set ^TMP("A",$job,1)=1')
    m = either.mumps()
    for _ in "unshown", "shown":
        assert m.run('set ^TMP("B",$job,1)=7 write @$query(^TMP("C"),-1)') == "7"


def test_a_walk_of_its_own_root_ends_beside_other_jobs(either):
    jobs = [either.mumps() for _ in range(3)]
    for m in jobs:
        m.run("set ^TMP($job,1)=1,^(2)=2")
    for m in jobs:
        assert m.run('merge a=^TMP($job) write a(2) set q=$name(^TMP($job)) '
                     'for  set q=$query(@q) quit:q\'[$job  write @q') == "212"


def test_a_transaction_that_uses_a_local_file_shows_no_root_late(make_directory):
    gtm = make_directory("--local", "ZZ")
    gtm.add_local_file()
    m = gtm.mumps()
    assert m.run("tstart () set ^TMP=1,^ZZ($job,1)=1 kill ^ZZ($job) tcommit") == ""
    assert "local file" in m.run("tstart () set ^TMP=2,^ZZ($job,1)=1 tcommit")
    assert m.run("trollback:$tlevel  write ^TMP,$data(^ZZ)") == "10"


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
