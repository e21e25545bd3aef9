"""This release's M programs, beside an agent or servers of the last."""

import contextlib

import pytest

from cluster import LARCH, wait_for
from gateways.gtm import Directory
from site_of_two_releases import RELEASED_BUILD

OLD = RELEASED_BUILD / "larch"


@pytest.mark.next_release
@pytest.mark.parametrize("servers, agents", [(OLD, LARCH), (LARCH, OLD)], ids=["servers", "agents"])
def test_a_check_of_its_reads_leaves_a_try_its_turn(make_cluster, folder, servers, agents):
    cluster = make_cluster(program=servers)
    agent = cluster.agents[0]
    agent.argv = [str(agents), *agent.argv[1:], "--cache", "0"]
    agent.restart()
    wait_for(agent.is_listening)
    with contextlib.closing(Directory(LARCH, ["--agent", agent.socket, "--no-runs"], folder / "gtm")) as gtm:
        m, writer = gtm.mumps(), gtm.mumps()
        writer.start("for  set x=$increment(^N) hang .002")
        wait_for(lambda: m.run("write $data(^N)") == "1")
        assert m.run("tstart () set ^COPY=^N+$get(^NEW($increment(n))) hang .3 "
                     "tcommit:n<20  trollback:$tlevel  write $data(^COPY)") == "1"
