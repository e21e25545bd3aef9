"""Bugs that are still open, and that a few processes can show."""

import contextlib
import os
import pty
import socket
import ssl
import subprocess
import time
from pathlib import Path

import pytest

from cluster import LARCH, free_ports, wait_for
from known_issues import known_issue, promised
from test_waits import metric

LEASE_SECONDS = 10


@pytest.fixture
def port():
    return free_ports(5)


@pytest.fixture
def cluster(make_cluster, omi_port, port):
    return make_cluster(options=["--omi", omi_port, "--metrics", port])


@known_issue("OMI has no heartbeat, so a program that is stopped looks like one that is idle")
def test_a_silent_omi_programs_lock_comes_free(cluster, omi):
    assert omi.lock(("^PAT", 7))
    promised(cluster.client("shell", input=f"lock +^PAT(7):{2 * LEASE_SECONDS} write $test\n") == "1")


@known_issue("a disk that has been through a reboot may be an old one")
def test_two_servers_go_on_though_one_reboots_just_after_the_third_has_died(cluster):
    cluster.await_sound()
    dead, rebooted = cluster.followers()
    for server in dead, rebooted:
        server.kill()
    next((cluster.folder / "witness").glob(f"*-{rebooted.id}.witness")).unlink()
    rebooted.start()
    promised(is_served_within(cluster, 2 * LEASE_SECONDS))


def is_served_within(cluster, seconds):
    with contextlib.suppress(subprocess.TimeoutExpired):
        done = subprocess.run([LARCH, "incr", "^N"], env=cluster.environment(), timeout=seconds)
        return done.returncode == 0
    return False


@known_issue("a server counts connections before it knows who is calling")
def test_a_server_that_is_full_of_agents_still_admits_its_operator(cluster):
    server = cluster.followers()[0]
    most = len(os.listdir(f"/proc/{server.pid}/fd")) + 100
    server.stop()
    server.argv = ["prlimit", f"--nofile={most}", *server.argv]
    server.start()
    cluster.await_sound()
    tls = ssl.create_default_context(cafile=cluster.folder / "certs" / "ca.pem")
    tls.check_hostname = False
    tls.load_cert_chain(cluster.folder / "certs" / "agent.pem")
    with contextlib.ExitStack() as stack:
        for _ in range(most):
            plain = socket.create_connection(("127.0.0.1", cluster.port + server.id - 1))
            with contextlib.suppress(OSError):
                agent = stack.enter_context(tls.wrap_socket(plain))
                agent.sendall(agent.recv(8))  # Its own preamble.
        promised(cluster.status()["servers"][server.id - 1]["reachable"])


@known_issue("a hold keeps no label")
def test_a_lock_is_listed_with_the_label_under_which_it_was_taken(cluster):
    program = ('import larch\ndb = larch.connect()\ndb.set_label("ada")\ndb.lock(("PAT", 7))\n'
               'db.set_label("bob")\ndb.set(("B",), 1)\nprint(flush=True)\ninput()')
    environment = {**cluster.environment(), "PYTHONPATH": str(Path(LARCH).parent / "python")}
    with subprocess.Popen(["/usr/bin/python3", "-c", program], env=environment, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as holder:
        holder.stdout.readline()
        [lock] = cluster.listing("locks")
        holder.communicate(b"\n")
    promised(lock["label"] == "ada")


@known_issue("a wait is timed from when its call is first sent")
def test_the_histogram_of_commits_counts_an_outage_before_the_session_opened(cluster, port):
    for server in cluster.servers.values():
        server.pause()
    with subprocess.Popen([LARCH, "set", "^A", "1"], env=cluster.environment()):
        wait_for(lambda: metric(port, "clients") > 0)
        time.sleep(LEASE_SECONDS / 2)
        for server in cluster.servers.values():
            server.resume()
    wait_for(lambda: metric(port, "commit_wait_seconds_count") == 1)
    promised(metric(port, "commit_wait_seconds_sum") >= LEASE_SECONDS / 2)


@known_issue("an early read stands only if a copy answered it")
def test_a_large_value_is_read_once_after_an_input(make_directory, folder):
    loader = make_directory().mumps()
    assert loader.run('for n=1:1:8 set ^IMG(n)=$justify(n,1E6)') == ""
    loader.halt()
    m = make_directory(LARCH_RUN_LOG=str(folder / "runs")).mumps()  # The loader reads nothing early.
    for number in range(1, 9):
        assert m.run(f"write $length(^IMG({number}))") == "1000000"
    m.halt()
    promised("stale" not in (folder / "runs").read_text())


@known_issue("a terminal's output goes through the C library, which takes a full one for an error")
def test_a_command_waits_for_a_terminal_that_does_not_block(cluster):
    cluster.client("set", "^A", "x" * 100_000)
    screen, terminal = pty.openpty()
    os.set_blocking(terminal, False)
    with open(screen), open(terminal), subprocess.Popen([LARCH, "extract"], env=cluster.environment(),
                                                        stdout=terminal) as command:
        with contextlib.suppress(subprocess.TimeoutExpired):
            command.wait(6 * LEASE_SECONDS)
        is_waiting = command.poll() is None
        command.kill()
    promised(is_waiting)
