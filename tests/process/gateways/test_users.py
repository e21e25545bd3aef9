"""The OMI port, and programs of other users than the agent's."""

import os
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from cluster import LARCH, Process, wait_for
from omi_client import Agent

pytestmark = pytest.mark.skipif(os.getuid() != 0, reason="only root can run programs as other users")

NOBODY = 65534  # Both a user and its group.
AGENTS_USER = 1

# Runs each line of its input as a call on an OMI connection, and prints the outcome.
PROGRAM = """
import os, sys
from omi_client import Agent
for line in sys.stdin:
    try:
        if "omi" not in globals():
            omi = Agent(int(sys.argv[1]))
            omi.connect()
        print(eval(line), flush=True)
    except Exception as error:
        print("failed:", error, flush=True)
"""


@pytest.fixture
def start_program(folder, omi_port):
    """Returns a function that makes a call in a new program of that user, and has its `process`."""
    folder.chmod(0o755)
    shutil.copy(Path(__file__).with_name("omi_client.py"), folder)
    started = []

    def start(user=NOBODY):
        process = subprocess.Popen([sys.executable, "-c", PROGRAM, str(omi_port)], cwd=folder, text=True,
                                   user=user, group=user, extra_groups=[], stdin=subprocess.PIPE,
                                   stdout=subprocess.PIPE)
        started.append(process)

        def call(line):
            print(line, file=process.stdin, flush=True)
            return process.stdout.readline().strip()

        call.process = process
        return call

    yield start
    for process in started:
        process.kill()
        process.communicate()


def test_the_port_admits_those_whom_the_socket_would(cluster, omi_port, start_program):
    path = Path(cluster.agents[0].socket)
    cluster.folder.chmod(0o755)

    def admitted():
        connect = f"import socket; socket.socket(socket.AF_UNIX).connect({str(path)!r})"
        by_socket = subprocess.run([sys.executable, "-c", connect], user=NOBODY, group=NOBODY, cwd="/",
                                   extra_groups=[], capture_output=True).returncode == 0
        assert (start_program()('omi.define(["^A"])') == "0") == by_socket
        return by_socket

    assert not admitted()
    assert f"refused a connection from user {NOBODY}" in cluster.agents[0].log.read_text()
    os.chown(path, -1, NOBODY)
    assert admitted()
    path.chmod(0o606)
    assert not admitted()
    os.chown(path, -1, 0)
    assert admitted()
    cluster.folder.chmod(0o750)
    assert not admitted()
    subprocess.run(["setfacl", "-m", f"user:{NOBODY}:x", cluster.folder], check=True)
    assert admitted()
    subprocess.run(["setfacl", "-m", f"group:{NOBODY}:r", path], check=True)
    assert not admitted()


def test_a_refused_user_gains_nothing_by_closing_before_the_check(cluster, omi, omi_port, start_program):
    recorder = Agent(omi_port)
    sent, real = [], recorder.socket

    class Recording:
        def sendall(self, data):
            sent.append(data)
            real.sendall(data)

        def __getattr__(self, name):
            return getattr(real, name)

    recorder.socket = Recording()
    recorder.connect()
    recorder.set(["^A"], "late")
    omi.kill(["^A"])
    cluster.agents[0].pause()
    send = (f"import socket; s = socket.create_connection(('127.0.0.1', {omi_port})); "
            f"s.sendall({b''.join(sent)!r}); s.close()")
    subprocess.run([sys.executable, "-c", send], user=NOBODY, cwd="/", check=True)
    cluster.agents[0].resume()
    wait_for(lambda: "refused a connection" in cluster.agents[0].log.read_text())
    assert omi.define(["^A"]) == 0
    real.close()


@pytest.fixture
def unprivileged_agent(cluster, folder, omi_port):
    """As the package runs it."""
    cluster.agents[0].stop()
    home = folder / "agent"
    shutil.copytree(cluster.folder, home, ignore=shutil.ignore_patterns("*.sock*", "server-?", "witness"))
    shutil.copy(LARCH, home)
    for path in [home, *home.rglob("*")]:
        os.chown(path, AGENTS_USER, AGENTS_USER)
    for path in [folder, home]:
        path.chmod(0o755)
    agent = Process(["setpriv", f"--reuid={AGENTS_USER}", f"--regid={AGENTS_USER}", "--clear-groups",
                     home / "larch", "agent", "--config", home / "larch.toml", "--socket", home / "a.sock",
                     "--omi", omi_port], cluster.folder / "unprivileged.log").start()

    def listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", omi_port)) == 0

    wait_for(listening)
    (home / "a.sock").chmod(0o666)
    yield
    agent.stop()


def outlast_a_lease(start_program):
    """By the cluster's own clock."""
    timer, rival = start_program(user=0), start_program(user=0)
    assert timer('omi.lock(["^T"], 0), __import__("time").sleep(5)') == "(True, None)"
    timer.process.kill()
    wait_for(lambda: rival('omi.lock(["^T"], 0)') == "True", timeout=300)


def test_neither_its_own_stop_nor_a_neighbours_costs_a_program_its_locks(unprivileged_agent, start_program):
    idle, named, nameless, rival = (start_program() for _ in range(4))
    holders = {"^I": (idle, 1), "^N": (named, "os.getpid()"), "^U": (nameless, 0)}
    for name, (program, client) in holders.items():
        assert program(f'omi.lock(["{name}"], {client})') == "True"
    for frozen in named, nameless:
        frozen.process.send_signal(signal.SIGSTOP)
    outlast_a_lease(start_program)
    for name, (program, _) in holders.items():
        assert rival(f'omi.lock(["{name}"], 0)') == "False"
        program.process.send_signal(signal.SIGCONT)
        assert program(f'omi.set(["{name}"], "mine"), omi.define(["{name}"])') == "(None, 1)"


def test_a_dead_programs_locks_last_until_its_child_closes_the_socket(cluster, start_program):
    parent, rival = start_program(user=0), start_program(user=0)
    assert parent('omi.lock(["^P"], os.getpid())') == "True"
    child = int(parent("int(__import__('subprocess').check_output('sleep 600 >/dev/null & echo $!', "
                       "shell=True, pass_fds=[omi.socket.fileno()], start_new_session=True))"))
    try:
        parent.process.kill()
        outlast_a_lease(start_program)
        assert rival('omi.lock(["^P"], 0)') == "False"
    finally:
        os.kill(child, signal.SIGKILL)
    wait_for(lambda: rival('omi.lock(["^P"], 0)') == "True")
