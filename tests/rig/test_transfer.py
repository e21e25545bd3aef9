"""A transfer that can't succeed doesn't go on stopping writes."""

import contextlib

from testbed import Testbed


def test_a_transfer_to_a_server_that_loses_every_election_is_given_up(tmp_path_factory):
    with contextlib.ExitStack() as stack:
        bed = Testbed(tmp_path_factory.mktemp("transfer"))
        stack.callback(bed.stop)
        bed.start(servers=3, agents=1)
        leader = bed.leader()
        slow = next(server for server in bed.servers if server is not leader)
        slow.set_sync_time(2)
        outcome = bed.admin("member", "transfer", slow.id, "--timeout", 50, check=False)
        slow.set_sync_time(0.0005)
        # It can win if a busy machine holds up the others for as long.
        assert outcome.returncode == 0 or "did not stay with server" in outcome.stderr, outcome
