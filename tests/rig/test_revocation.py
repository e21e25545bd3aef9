"""A revoked agent gains nothing from a follower whose log lags behind the revocation."""

import base64
import contextlib
import os

from cluster import larch
from nemesis import both_ways
from testbed import Testbed


def write(agent, value, timeout=60):
    done = larch("set", "^A", value, "--agent", agent.socket, "--timeout", timeout, check=False)
    return done.returncode == 0


def statuses(bed):
    return {server["id"]: server for server in bed.status()["servers"]}


def test_a_follower_that_lags_relays_nothing_for_a_revoked_agent(tmp_path_factory):
    with contextlib.ExitStack() as stack:
        bed = Testbed(tmp_path_factory.mktemp("revoked"))
        stack.callback(bed.stop)
        bed.start(servers=3, agents=2)
        direct, relayed = bed.agents
        outcast = bed.add_outcast()
        leader = bed.leader()
        laggard, other = [server for server in bed.servers if server is not leader]

        # The limit is for each connection, so the log falls minutes behind while agents' calls pass.
        stack.enter_context(bed.proxies.thin(both_ways([leader], [laggard]), megabits=1))
        stack.enter_context(bed.proxies.cut(both_ways([outcast, relayed], [leader, other])))
        nodes = "".join(f'^BIG({n})="{base64.b64encode(os.urandom(75_000)).decode()}"\n' for n in range(200))
        larch("load", "-", "--agent", direct.socket, input=f"label\n05-JAN-2027 12:00:00 ZWR\n{nodes}")

        assert write(outcast, "before")
        before_revoking = statuses(bed)[leader.id]["applied_index"]
        bed.admin("revoke", outcast)
        assert not write(outcast, "while attached", timeout=3)
        outcast.restart()
        assert not write(outcast, "attached anew", timeout=5)
        assert larch("get", "^A", "--agent", direct.socket).stdout == "before\n"
        assert write(relayed, "by another")
        assert "is revoked" in laggard.log.read_text()
        assert statuses(bed)[laggard.id]["applied_index"] < before_revoking, "the follower caught up"
        bed.check_logs()
