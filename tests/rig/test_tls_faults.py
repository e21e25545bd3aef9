"""Damage on the wire and a wrong clock cost one connection each, and the log says why."""

import contextlib
import random

import pytest

from cluster import larch, wait_for
from testbed import Testbed


@pytest.fixture
def bed(tmp_path_factory):
    with contextlib.ExitStack() as stack:
        testbed = Testbed(tmp_path_factory.mktemp("tls"))
        stack.callback(testbed.stop)
        testbed.start(servers=3, agents=1)
        yield testbed
        for process in testbed.servers + testbed.agents:
            process.check_alive()
        testbed.check_logs()


def increment(bed):
    return int(larch("incr", "--agent", bed.agents[0].socket, "^N").stdout)


def await_line(processes, text):
    wait_for(lambda: any(text in process.log.read_text() for process in processes), what=repr(text))


def test_a_flipped_bit_costs_one_connection(bed):
    assert increment(bed) == 1
    with bed.proxies.damage(random.Random(1), odds=0.1):
        await_line(bed.servers, "bytes were damaged on the way")
        await_line(bed.agents, "bytes were damaged on the way")
    assert increment(bed) == 2


@pytest.mark.parametrize("days, own_line, others_line", [
    (-2, "not yet valid by this machine's clock", "too new for its clock"),
    (36500, "has expired by this machine's clock", "says that our certificate has expired")])
def test_a_server_with_a_wrong_clock_shuts_only_itself_out(bed, days, own_line, others_line):
    leader = bed.leader()
    follower = next(server for server in bed.servers if server is not leader)
    follower.set_wall_clock(days)
    bed.proxies.reset_connections()
    await_line([follower], own_line)
    await_line([leader], others_line)
    await_line(bed.agents, others_line)
    assert increment(bed) == 1
    follower.set_wall_clock(0)
    bed.await_sound()
