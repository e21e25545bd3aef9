"""An awaited transaction that reads far more than its process can cache."""

import re

import pytest

from cluster import wait_for
from gtm_runs import outcomes, with_runs
from known_issues import known_issue, promised
from test_gtm_run_rules import agents_metrics, cluster, metrics_port

__all__ = ["cluster", "metrics_port"]

RECORDS = 8000  # Of 1 KB, so in 2,000 pieces.
FILL = f"for i=1:1:{RECORDS} set ^A(i)=1_$justify(0,1000)"


def scan(first, last):
    return f'xecute "for i={first}:1:{last} set sum=sum+^A(i),next=$order(^A(i))"'


def trips(gtm, metrics_port):
    forwarded = re.search(r"^larch_reads_forwarded_total (\d+)", agents_metrics(metrics_port), re.M)
    return int(forwarded[1]) + outcomes(gtm)["awaited"]


def test_a_scan_takes_no_trip_for_each_piece(make_directory, metrics_port):
    gtm = with_runs(make_directory)
    make_directory(agent=1).mumps().run(FILL)
    assert gtm.mumps().run(f"tstart () hang .01 set sum=0 {scan(1, RECORDS)} tcommit  write sum") == "8000"
    assert trips(gtm, metrics_port) < 1000


@pytest.mark.parametrize("is_warm", [False, True])
@pytest.mark.parametrize("agent", [0, 1])
@pytest.mark.parametrize("ahead", [1, 9, 3000])
def test_a_scan_never_sees_half_of_a_transfer(make_directory, ahead, agent, is_warm):
    m, other = make_directory("--no-runs").mumps(), make_directory(agent=agent).mumps()
    neighbour = make_directory().mumps()
    other.run(FILL)
    if is_warm:
        m.run(f"tstart () set sum=0 {scan(1, RECORDS)} tcommit")
    assert m.run(f"tstart () set sum=0 {scan(1, 4000)} write:'$trestart ! read:'$trestart go "
                 f"{scan(4001, RECORDS)} trollback  write sum") == ""
    other.run(f"tstart () set ^A(1)=0,^A({4000 + ahead})=2 tcommit")
    neighbour.run(f"set sum=0 {scan(1, RECORDS)}")  # So the agent has the new value.
    assert m.run("") == "8000"


def test_cached_reads_hide_no_transfer_that_has_yet_to_apply(make_directory):
    m, other = make_directory("--no-runs").mumps(), make_directory(agent=1).mumps()
    other.run("set (^WARD(1),^STORE(1))=50 for i=1:1:400 set ^A(i)=1")
    other.start("for n=1:1 tstart () set ^WARD(1)=n,^STORE(1)=100-n tcommit  hang .001")
    assert m.run(f"for n=1:1:1000 tstart () set sum=0 {scan(1, 400)} merge w=^WARD,s=^STORE trollback  "
                 "write:w(1)+s(1)'=100 n,\" \"") == ""


@known_issue("An awaited transaction checks each uncached read by a second round trip")
def test_an_uncached_read_takes_one_trip(cluster, make_directory, metrics_port):
    agent = cluster.agents[0]
    agent.argv += ["--cache", "0"]
    agent.restart()
    wait_for(agent.is_listening)
    gtm = with_runs(make_directory)
    assert gtm.mumps().run('tstart () hang .01 xecute "for i=1:1:500 set x=$get(^A(i))" tcommit') == ""
    promised(trips(gtm, metrics_port) < 750)
