"""Nobody whose certificate or rights were revoked gains by a server that lags, or has no store."""

import base64
import contextlib
import os
import shutil
import socket
import ssl

import pytest

from cluster import larch, wait_for
from known_issues import known_issue, promised
from nemesis import both_ways
from operations.test_security import PREAMBLE, admin_call, exchange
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


@pytest.fixture
def bed(tmp_path_factory):
    made = Testbed(tmp_path_factory.mktemp("rights"))
    with contextlib.ExitStack() as stack:
        stack.callback(made.stop)
        made.start(servers="vvar", agents=1)
        made.admin("init", "--operator", "desk")
        yield made
    made.check_logs()


def ask_as_desk(bed, server, verb):
    """A refusal comes at once, and so before the status."""
    context = ssl.create_default_context(cafile=bed.folder / "certs" / "ca.pem")
    context.check_hostname = False
    context.load_cert_chain(bed.folder / "certs" / "admin-desk.pem")
    host, port = statuses(bed)[server.id]["address"].split(":")
    connection = context.wrap_socket(socket.create_connection((host, int(port)), timeout=30))
    return exchange(connection, PREAMBLE + admin_call(verb) + admin_call("status"), until=b'"role"')


def denies_desk(bed, server):
    return b"has no right" in ask_as_desk(bed, server, "resume")


def add_reader(bed):
    reader = bed.add_outcast()
    wait_for(lambda: write(reader, "hidden"), what="the agent")
    wait_for(lambda: gets_the_feed(reader), what="the feed")
    return reader


def gets_the_feed(agent):
    return "hidden" in larch("changes", "^A", "--agent", agent.socket, "--timeout", 6, check=False).stdout


def test_an_arbiter_and_a_laggard_obey_new_rights_also_after_a_restart_with_no_quorum(bed):
    *voters, arbiter, laggard = bed.servers
    reader = add_reader(bed)
    assert not denies_desk(bed, arbiter)
    with bed.proxies.thin(both_ways(voters, [laggard]), megabits=1):
        nodes = "".join(f'^BIG({n})="{base64.b64encode(os.urandom(75_000)).decode()}"\n' for n in range(200))
        larch("load", "-", "--no-header", "--agent", bed.agents[0].socket, input=nodes)
        before = statuses(bed)[bed.leader().id]["applied_index"]
        bed.admin("rights", reader, "--read", "^LOG")
        bed.admin("rights", "admin-desk", "--watch")
        with bed.proxies.cut(both_ways([reader], voters)):
            assert not gets_the_feed(reader)
        assert denies_desk(bed, laggard) and denies_desk(bed, arbiter)
        assert statuses(bed)[laggard.id]["applied_index"] < before, "it caught up"
        for server in bed.servers:
            server.kill()
    for server in arbiter, laggard:
        server.start()
        wait_for(lambda: statuses(bed)[server.id]["reachable"], what="the restart")
        assert denies_desk(bed, server)
        server.kill()


def test_a_server_that_is_cut_off_soon_serves_only_a_rescue(bed):
    *others, lone = bed.servers
    reader = add_reader(bed)
    with bed.proxies.cut(both_ways(others, [lone, reader])):
        bed.admin("rights", reader, "--read", "^LOG")
        assert f"server {lone.id} is away" in bed.admin("rights", "admin-desk", "--watch").stdout
        assert not gets_the_feed(reader)
        assert b"can't tell what rights" in ask_as_desk(bed, lone, "locks")
        bed.admin("backup", bed.folder / "backups", "--allow-stale", "--server", lone.id)


def test_a_server_that_is_cut_off_gives_its_data_only_for_its_own_key(bed):
    *others, lone = bed.servers
    desk = bed.folder / "desk"
    (desk / "certs").mkdir(parents=True)
    shutil.copy(bed.config, desk)
    shutil.copy(bed.folder / "certs" / "ca.pem", desk / "certs")
    shutil.copy(bed.folder / "certs" / "admin-desk.pem", desk / "certs" / "admin.pem")
    copy = ["backup", desk / "copy", "--allow-stale", "--server", lone.id, "--config", desk / bed.config.name]
    with bed.proxies.cut(both_ways(others, [lone])):
        bed.admin("rights", "admin-desk", "--watch")
        wait_for(lambda: b"can't tell what rights" in ask_as_desk(bed, lone, "locks"))
        assert f"put its server-{lone.id}.pem" in larch(*copy, check=False).stderr
        assert not list(desk.glob("copy/files/*"))
        shutil.copy(bed.folder / "certs" / f"server-{lone.id}.pem", desk / "certs")
        larch(*copy)


@known_issue("a server that is cut off can't tell that from a cluster that needs a rescue")
def test_a_server_that_is_cut_off_takes_no_rescue_by_old_rights(bed):
    *others, lone = bed.servers
    with bed.proxies.cut(both_ways(others, [lone])):
        bed.admin("rights", "admin-desk", "--watch")
        promised(denies_desk(bed, lone))
