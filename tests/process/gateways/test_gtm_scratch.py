"""^TMP and its like are ordinary globals, also under a process's own $JOB."""

import signal
from random import Random

import pytest

from cluster import wait_for
from gtm_runs import outcomes, with_file, with_runs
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


@pytest.mark.parametrize("node", ["^TMP", '^TMP("QUEUE",1)', "^TMP(20240101,1)", "^TMP({job},1)",
                                  '^TMP("X{job}")', '^XUTL("XQ",{job})', "^TMPL({job})"])
def test_a_node_is_shared_across_machines(machines, node):
    ward, desk = (gtm.mumps() for gtm in machines)
    node = node.format(job=ward.run("write $job"))
    assert ward.run(f"set {node}=7") == ""
    assert desk.run(f"write $increment({node})") == "8"
    assert ward.run(f"write {node}") == "8"


def stored(cluster):
    return cluster.client("extract").splitlines()[2:]


def total(cluster, counter):
    return sum(server["counters"][counter + "_total"] for server in cluster.status()["servers"])


@pytest.mark.parametrize("way", ["{}", "set ^A=1 {}", "tstart  {} trollback "])
def test_a_root_that_was_filled_before_its_first_use_is_not_taken_for_empty(cluster, gtm, way):
    owner = gtm.mumps()
    cluster.client("set", f'^TMP("IN",{owner.run("write $job")},1)', "c", agent=1)
    assert owner.run(way.format('set x=$get(^TMP("IN",$job,1))') + " write x") == "c"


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
    make_directory().mumps().run('for day=1:1:3000 set ^TMP("A",2E7+day)=1')
    owner, gtm = make_directory().mumps(), with_runs(make_directory)
    owner.run('set ^TMP("A",$job,1)=1')
    assert gtm.mumps().run('kill ^TMP("A")') + owner.run("write $data(^TMP)") == "0"
    assert outcomes(gtm)["awaited"] == 0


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
    assert stored(cluster) == [f'^TMP({job},5)="5"']


def test_a_halt_overwrites_no_clients_write_and_undoes_no_kill(cluster, gtm):
    owner = gtm.mumps()
    job = owner.run('write $job for i=1:1:5000 set (^TMP($job,i),^TMP("A",$job,i))="m"')
    cluster.client("kill", '^TMP("A")')
    for i in 1, 5000:
        cluster.client("set", f"^TMP({job},{i})", "c")
    owner.halt()
    assert stored(cluster) == [f'^TMP({job},{i})="{"mc"[i in (1, 5000)]}"' for i in range(1, 5001)]


def test_the_owner_and_another_client_lose_no_increment_of_a_root(cluster, either):
    owner = either.mumps()
    job = owner.run("set ^TMP($job,1)=1 write $job")
    owner.start("for n=0:1 quit:$data(^Stop)  hang .001*($increment(^TMP($job))>0)")
    cluster.client("shell", input=f"write $incr(^TMP({job}))\n" * 200 + "set ^Stop=1\n", agent=1)
    assert owner.result() + owner.run("write ^TMP($job)-n") == "200"


@pytest.mark.parametrize("verb", ["data", "kill"])
def test_any_client_reaches_a_jobs_node(cluster, gtm, verb):
    owner = gtm.mumps()
    node = owner.run("set ^TMP($job,1)=1 write $reference")
    cluster.client(verb, node)
    assert cluster.client("data", node) == owner.run(f"write $data({node})")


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


def test_a_job_that_starts_in_a_transaction_reads_what_its_parent_had_set(either):
    (either.folder / "child.m").write_text("child(parent) set ^SEEN=^TMP(parent,1) quit\n")
    m, watcher = either.mumps(), either.mumps()
    assert m.run('set ^TMP($job,1)=7 tstart () job ^child($job) write "open",! read line') == "open"
    wait_for(lambda: watcher.run("write $get(^SEEN)") == "7")


def test_others_use_a_jobs_nodes_while_it_lives_and_after_it_is_killed(machines):
    owner, other = (gtm.mumps() for gtm in machines)
    other.run("set j=" + owner.run("set ^TMP($job,1)=1,^(2)=2 write $job"))
    assert other.run("kill ^TMP(j,1) write $increment(^TMP(j,2))") == "3"
    assert owner.run("set ^TMP($job,3)=4 write $data(^(1)),^(2)") == "03"
    owner.process.kill()
    assert other.run("write ^TMP(j,2),^(3)") == "34"


@pytest.mark.parametrize("copy", ['^TMP("LIST")', "^TMP($job)"])
def test_a_merge_into_scratch_is_of_one_instant(machines, copy):
    m, writer = (gtm.mumps() for gtm in machines)
    writer.start('for n=1:1 tstart () xecute "for i=1:1:20 set ^PAT(7,i)=n" tcommit  hang .001')
    wait_for(lambda: m.run("write $data(^PAT(7))") == "10")
    for _ in range(200):
        assert m.run(f"set c=$name({copy}) merge @c=^PAT(7) write @c@(1)=@c@(20)") == "1"


def test_a_kill_of_a_jobs_first_node_sets_nothing(cluster, either):
    """Nearly full disks take only kills."""
    m = either.mumps()
    m.run("set ^TMP($job,1)=1,^(2)=2")
    before = set(stored(cluster))
    m.run("kill ^TMP($job,1)")
    assert set(stored(cluster)) < before


def test_a_query_ends_in_a_restarted_transaction_whose_neighbour_has_gone(either):
    m, neighbour = either.mumps(), either.mumps()
    neighbour.run("set ^N=0")
    assert m.run('set ^TMP("A",$job,1)=1 tstart () set n=^N write:$trestart=1 "again",! read:$trestart=1 x '
                 'set q=$query(^TMP("A",$job,1)),^OUT=q write:\'$trestart "first",! read:\'$trestart x '
                 'tcommit  write "done",q') == "first"
    neighbour.run('set ^TMP("B",$job,1)=1,^N=1')
    assert m.run("") == "again"
    neighbour.run('kill ^TMP("B",$job)')
    assert m.run("") == "done"


@pytest.mark.parametrize("options", [["--no-local"], ["--local", "TMP,W*", "--local=X", "--local-mib", 1]])
def test_the_options_of_an_old_login_script_hide_nothing(cluster, make_directory, options):
    node = make_directory(*options).mumps().run("set ^WORK($job,1)=7 write $reference")
    assert cluster.client("get", node) == "7"


def test_what_a_killed_job_of_an_old_release_left_is_an_ordinary_node(cluster, either):
    cluster.client("set", '^TMP(12345678,"%LarchPrivate")', "^TMP(12345678,1)")
    said = either.mumps().run("write $data(^TMP(12345678,1)),$query(^TMP)")
    assert said == '0^TMP(12345678,"%LarchPrivate")'
