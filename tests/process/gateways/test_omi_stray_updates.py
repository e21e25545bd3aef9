"""An OMI update whose connection has gone is settled before any later request."""

import contextlib
import glob
import os
import socket
import time
from pathlib import Path

import pytest

from agent_faults import LateLinks, start_agent
from cluster import wait_for
from omi_client import GET, INCREMENT, SET, Agent, ls, message, ref, ss


def send_set(agent, node, value):
    agent.socket.sendall(message(SET, b"\0" + ref(node) + ls(value)))


def connected(dial):
    agent = dial()
    agent.connect()
    return agent


@pytest.mark.parametrize("end", ["kill", "stop"])
def test_an_update_that_failed_with_its_agent_never_applies_over_a_later_one(cluster, dial, end):
    links, old = LateLinks(cluster), connected(dial)
    old.set(["^A"], "first")
    links.lose_agent_during(lambda: send_set(old, ["^A"], "o" * 5000), end)
    new = connected(dial)
    new.set(["^A"], "new")
    links.flowing.set()
    wait_for(lambda: new.get(["^A"]) != b"new" or len(cluster.listing("sessions")) == 1)
    assert new.get(["^A"]) == b"new"


def test_an_update_that_was_given_up_at_another_agent_never_applies_over_a_later_one(cluster, dial, omi_port):
    links, old = LateLinks(cluster), connected(dial)
    old.set(["^A"], "first")
    links.flowing.clear()
    send_set(old, ["^A"], "o" * 5000)
    wait_for(lambda: links.held > 4000, what="the update to leave the agent")
    old.close()
    with contextlib.closing(Agent(omi_port + 1)) as new:
        new.connect()
        new.set(["^A"], "new")
        links.flowing.set()
        wait_for(lambda: len(cluster.listing("sessions")) == 1)
        assert new.get(["^A"]) == b"new"


def test_an_update_that_misses_its_deadline_applies_once_if_its_program_waits(cluster, dial):
    program = connected(dial)
    program.set(["^A"], "0")
    for server in cluster.servers.values():
        server.pause()
    program.socket.sendall(message(INCREMENT, b"\0" + ref(["^A"]) + ss("1")))
    time.sleep(1)
    for server in cluster.servers.values():
        server.resume()
    program.reply(1)
    assert program.get(["^A"]) == b"1"


def test_an_update_whose_program_gave_up_in_a_failover_never_applies_over_a_later_one(cluster, dial):
    pairs = [(connected(dial), connected(dial))[::-1 if number % 2 else 1] for number in range(20)]
    for old, new in pairs:
        assert old.define(["^A"]) == new.define(["^A"]) == 0
    for server in cluster.servers.values():
        server.pause()
    for number, (old, new) in enumerate(pairs):
        send_set(old, ["^A", number], "old")
        old.socket.shutdown(socket.SHUT_WR)
        assert old.closed_by_server()
        send_set(new, ["^A", number], "new")
    for server in cluster.servers.values():
        server.kill()
    for server in cluster.servers.values():
        server.start()
    for _, new in pairs:
        new.reply(1)
    wait_for(lambda: len(cluster.listing("sessions")) == len(pairs))
    assert {new.get(["^A", number]) for number, (_, new) in enumerate(pairs)} == {b"new"}


def test_a_read_on_a_spare_connection_settles_an_update_whose_close_the_agent_has_yet_to_read(cluster, dial):
    pairs = [(connected(dial), connected(dial)) for _ in range(20)]
    for old, spare in pairs:
        assert old.define(["^A"]) == spare.define(["^A"]) == 0
    cluster.agents[0].pause()
    for number, (old, spare) in enumerate(pairs):
        send_set(old, ["^A", number], "old")
        old.close()
        spare.socket.sendall(message(GET, ref(["^A", number])))
    cluster.agents[0].resume()
    seen = [bool(spare.reply(1)[0]) for _, spare in pairs]
    wait_for(lambda: len(cluster.listing("sessions")) == len(pairs))
    assert [bool(spare.define(["^A", number])) for number, (_, spare) in enumerate(pairs)] == seen


def test_a_read_waits_for_an_update_on_its_way_whose_close_the_agent_reads_later(cluster, dial):
    old, spare = connected(dial), connected(dial)
    assert old.define(["^A"]) == spare.define(["^A"]) == 0
    for server in cluster.servers.values():
        server.pause()
    send_set(old, ["^A"], "old")
    wait_for(lambda: glob.glob(cluster.agents[0].socket + ".writers/*"))
    cluster.agents[0].pause()
    read = message(GET, ref(["^A"]))
    spare.socket.sendall(read[:1])  # So that the agent comes to this connection first.
    old.close()
    spare.socket.sendall(read[1:])
    cluster.agents[0].resume()
    for server in cluster.servers.values():
        server.resume()
    seen = bool(spare.reply(1)[0])
    wait_for(lambda: len(cluster.listing("sessions")) == 1)
    assert bool(spare.define(["^A"])) == seen


def test_a_request_for_other_nodes_does_not_wait_for_it(cluster, dial):
    old, bystander = connected(dial), connected(dial)
    assert old.define(["^A"]) == bystander.define(["^B"]) == 0
    for server in cluster.servers.values():
        server.pause()
    send_set(old, ["^A"], "old")
    wait_for(lambda: glob.glob(cluster.agents[0].socket + ".writers/*"))
    old.close()
    send_set(bystander, ["^B"], "new")
    wait_for(lambda: len(glob.glob(cluster.agents[0].socket + ".writers/*")) == 2, 20, "it to be sent on")
    for server in cluster.servers.values():
        server.resume()
    bystander.reply(1)


def stall(agent):
    """A thread runs on for a moment after the signal."""
    agent.pause()
    threads = Path(f"/proc/{agent.pid}/task")
    wait_for(lambda: all("State:\tT" in status.read_text() for status in threads.glob("*/status")))


def close_behind_a_pipeline(agent, how):
    """The close can't leave the program's socket, as the agent's has no room for what comes before it."""
    agent.socket.setblocking(False)
    with contextlib.suppress(BlockingIOError):
        while True:
            agent.socket.sendall(message(GET, ref(["^Other", "s" * 250])) * 100)
    agent.close() if how == "close" else agent.socket.shutdown(socket.SHUT_WR)


@pytest.mark.parametrize("how", ["close", "shutdown"])
def test_an_update_whose_close_lies_behind_a_long_pipeline_is_dropped(cluster, dial, how):
    old, spare = connected(dial), connected(dial)
    assert old.define(["^A"]) == spare.define(["^A"]) == 0
    stall(cluster.agents[0])
    send_set(old, ["^A"], "old")
    close_behind_a_pipeline(old, how)
    cluster.agents[0].resume()
    wait_for(lambda: len(cluster.listing("sessions")) == 1)
    assert spare.define(["^A"]) == 0


def test_a_read_waits_for_an_update_on_its_way_whose_close_lies_behind_a_long_pipeline(cluster, dial):
    old, spare = connected(dial), connected(dial)
    assert old.define(["^A"]) == spare.define(["^A"]) == 0
    for server in cluster.servers.values():
        server.pause()
    send_set(old, ["^A"], "old")
    wait_for(lambda: glob.glob(cluster.agents[0].socket + ".writers/*"))
    stall(cluster.agents[0])
    spare.socket.sendall((read := message(GET, ref(["^A"])))[:1])
    close_behind_a_pipeline(old, "close")
    spare.socket.sendall(read[1:])
    cluster.agents[0].resume()
    for server in cluster.servers.values():
        server.resume()
    seen = bool(spare.reply(1)[0])
    wait_for(lambda: len(cluster.listing("sessions")) == 1)
    assert bool(spare.define(["^A"])) == seen


def test_programs_that_send_ahead_add_no_work_to_each_others_requests(cluster, dial, tmp_path):
    agent, calls = cluster.agents[0], tmp_path / "calls"
    agent.stop()
    agent.argv = ["strace", "-D", "-f", "-e", "trace=socket", "-o", str(calls), *agent.argv]
    options = os.environ.get("ASAN_OPTIONS", "") + ":detect_leaks=0"  # That check can't run under strace.
    start_agent(cluster, env={**os.environ, "ASAN_OPTIONS": options})
    crowd = [connected(dial) for _ in range(60)]
    assert not any(program.define(["^A"]) for program in crowd)
    before = calls.read_text().count("NETLINK_SOCK_DIAG")
    assert before >= len(crowd)  # One to admit each.
    for server in cluster.servers.values():
        server.pause()
    for program in crowd:
        program.socket.sendall(message(SET, b"\0" + ref(["^A"]) + ls("v")) * 2)
    wait_for(lambda: len(glob.glob(agent.socket + ".writers/*")) == len(crowd))
    for program in crowd:
        send_set(program, ["^A"], "v")
    for server in cluster.servers.values():
        server.resume()
    assert [program.reply(1) for program in crowd * 3] == [b""] * 3 * len(crowd)
    assert calls.read_text().count("NETLINK_SOCK_DIAG") - before <= 2 * 3 * len(crowd)


def test_an_agents_restart_delays_nobody_for_updates_that_were_answered(cluster, dial):
    connected(dial).set(["^A"], "answered")
    cluster.agents[0].restart()
    assert not os.listdir(cluster.agents[0].socket + ".writers")
