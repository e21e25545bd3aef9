"""The rig's disk errors reach the log, whichever calls it is written with."""

import re

import pytest

from cluster import larch, wait_for
from testbed import Testbed


@pytest.mark.parametrize("call", ["write", "sync"])
def test_a_failed_call_on_the_log_stops_its_server(tmp_path_factory, call):
    bed = Testbed(tmp_path_factory.mktemp("shim"))
    try:
        bed.start(servers=3, agents=1)
        leader = bed.leader()
        follower = next(server for server in bed.servers if server is not leader)
        # A new store flushes once, and the fault must meet the log. A backup waits for that flush.
        bed.admin("backup", bed.folder / "flushed", "--server", follower.id)
        with follower.failing(call, one_in=1):
            larch("set", "^A", "1", "--agent", bed.agents[0].socket)
            wait_for(lambda: not follower.running, 5, "the follower to stop")
        assert re.search(rf"cannot {call} \S+/\d+\.log", follower.log.read_text())
    finally:
        bed.stop()
