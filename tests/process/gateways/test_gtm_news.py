"""An M process takes no lease. test_gtm_races.py shows that its reads are fresh all the same."""

from agent_faults import outage
from cluster import Cluster, wait_for
from gtm import Directory, Mumps
from gtm_runs import outcomes, with_runs
from test_gtm_output import MakeDirectory


def following(make_directory: MakeDirectory) -> tuple[Directory, Mumps]:
    gtm = with_runs(make_directory)
    m = gtm.mumps()
    m.run("set ^A=0")

    def has_read_early() -> bool:
        before = outcomes(gtm).total()
        m.run("hang .2 write ^A")
        return outcomes(gtm).total() > before

    wait_for(has_read_early, what="the agent to follow the log")
    return gtm, m


def test_a_writer_waits_for_no_frozen_agent(cluster: Cluster, make_directory: MakeDirectory) -> None:
    _, m = following(make_directory)
    writer = with_runs(make_directory, agent=1)
    other = writer.mumps()
    m.run("set ^B=0")
    assert m.run("write ^B") == "0"
    with outage(cluster):
        other.run("set ^B=1")
    assert " recalls_us=0 " in (writer.folder / "runs.log").read_text().splitlines()[-1]
    assert m.run("write ^B") == "1"
