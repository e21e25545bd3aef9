"""^TMP and its like: what lies under a process's own $JOB is in its memory, and all the rest is in Larch."""

import signal

import pytest

from agent_faults import outage
from cluster import wait_for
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


def test_private_nodes_need_no_cluster_and_no_file(cluster, gtm):
    m = gtm.mumps()
    m.run("")
    with outage(cluster):
        assert m.run('set a(1)=1,a(2)=2,^TMP("A",$job)=0 '
                     'merge ^UTILITY($job)=a,^TMP("A",$job)=^UTILITY($job) '
                     'tstart  kill ^TMP("A",$job,1) tcommit  write $increment(^TMP("A",$job,2)),'
                     '$order(^("")),$order(^(2)),$data(^TMP("A",$job)),@$query(^TMP("A",$job))') == "32113"
    with open(f"/proc/{m.process.pid}/maps") as maps:
        assert not [line for line in maps if "SYSV" in line or ".dat" in line]


@pytest.mark.parametrize("line", [
    "write $get(^TMP(j,1))", 'write $order(^TMP("A",j,""))', "write $data(^TMP(j))", "write $query(^TMP(j))",
    "set ^TMP(j,1)=2", "kill ^TMP(j)", "merge a=^TMP(j)", "set ^A(j)=2 merge ^TMP=^A"])
def test_a_reference_to_a_live_jobs_private_nodes_is_an_error(gtm, line):
    owner, other = gtm.mumps(), gtm.mumps()
    job = owner.run("set ^TMP($job,1)=1 write $job")
    assert f"job {job} keeps its part of ^TMP" in other.run(f"set j={job} {line}")
    assert owner.run("write ^TMP($job,1)") == "1"


def test_a_kill_from_above_takes_the_shared_nodes_and_only_ones_own_private_ones(gtm):
    first, second = gtm.mumps(), gtm.mumps()
    for m in first, second:
        m.run('set ^TMP("A",$job)=1,^TMP("A","shared")=2')
    assert first.run("kill ^TMP write $data(^TMP)") == "0"
    assert second.run('write $order(^TMP("A",""))=$job,$order(^TMP("A",$job))') == "1"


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


@known_issue("a process's private nodes are in its memory, and nothing in Larch marks their place")
def test_a_walk_from_above_finds_a_live_jobs_nodes_or_fails(gtm):
    ward, desk = gtm.mumps(), gtm.mumps()
    job = ward.run('set ^TMP("LIST",$job)=1 write $job')
    assert job.isdigit()
    found = desk.run('write $order(^TMP("LIST",""))')
    promised(found == job or "LARCH-E" in found, found)
