"""The OMI port, and programs of other users than the agent's."""

import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import LARCH, Process, wait_for
from known_issues import known_issue, promised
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
    """As the package runs it, so that it can't list the files of other users' processes."""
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


def test_another_users_frozen_program_loses_its_locks_and_its_neighbours_do_not(unprivileged_agent,
                                                                                start_program):
    """The agent knows it by its client id, or as it has made no request since the stop."""
    named, nameless, quiet, silent = (start_program() for _ in range(4))
    alone, timer, rival = start_program(user=61004), start_program(user=2), start_program(user=2)
    for program, name, client in [(named, "^N", "os.getpid()"), (alone, "^A", 0), (nameless, "^U", 0),
                                  (quiet, "^Q", "os.getpid()"), (silent, "^S", 0), (timer, "^T", 0)]:
        assert program(f'omi.lock(["{name}"], {client})') == "True"
    for frozen in named, alone, nameless:
        frozen.process.send_signal(signal.SIGSTOP)
    # Two leases in a row, by the cluster's own clock.
    for name in "^N", "^A", "^U":
        wait_for(lambda: silent('omi.define(["^A"])') and rival(f'omi.lock(["{name}"], 0)') == "True",
                 timeout=300)
    timer.process.kill()
    wait_for(lambda: rival('omi.lock(["^T"], 0)') == "True", timeout=300)
    assert [rival(f'omi.lock(["{name}"], 0)') for name in ["^Q", "^S"]] == ["False", "False"]
    for frozen in named, alone, nameless:
        frozen.process.send_signal(signal.SIGCONT)
        assert "error 6, modifier 9" in frozen('omi.set(["^A"], "late")')
    assert quiet('omi.define(["^A"])') == silent('omi.define(["^A"])') == "0"


def give_more_looks(*programs):
    """A busy machine may spoil some. They come together, so that no scan tells the programs apart."""
    for _ in range(6):
        time.sleep(0.3)
        programs = programs[::-1]
        assert {program('omi.define(["^None"])') for program in programs} == {"0"}


@pytest.mark.parametrize("at_once", [False, True])
def test_of_idle_twins_that_name_no_process_only_the_frozen_lose_their_locks(unprivileged_agent,
                                                                             start_program, at_once):
    twins = [start_program(user=100_000 + os.getpid()) for _ in range(5)]  # Shared with no other test.
    timer, rival = start_program(user=2), start_program(user=2)
    assert [program("omi.socket.fileno() > 0") for program in [*twins, timer]] == ["True"] * 6
    with ThreadPoolExecutor(len(twins) if at_once else 1) as pool:
        assert set(pool.map(lambda n: twins[n](f'omi.lock(["^L", {n}], 0)'), range(5))) == {"True"}
    assert timer('omi.lock(["^T"], 0)') == "True"
    give_more_looks(*twins)
    for frozen in twins[::2]:
        frozen.process.send_signal(signal.SIGSTOP)
    # Two leases in a row, by the cluster's own clock.
    for number in 0, 2, 4:
        wait_for(lambda: rival(f'omi.lock(["^L", {number}], 0)') == "True", timeout=300)
    timer.process.kill()
    wait_for(lambda: rival('omi.lock(["^T"], 0)') == "True", timeout=300)
    assert [rival(f'omi.lock(["^L", {number}], 0)') for number in (1, 3)] == ["False", "False"]


def test_a_frozen_program_loses_its_locks_though_it_has_dropped_root_or_its_first_thread(
        unprivileged_agent, start_program):
    daemon, headless, rival = start_program(user=0), start_program(user=61005), start_program(user=2)
    assert daemon('omi.lock(["^D"], os.getpid()), os.setuid(61006)') == "(True, None)"
    nameless = start_program(user=0)
    assert nameless('os.setuid(61008), omi.lock(["^U"], 0)') == "(None, True)"
    assert headless('omi.lock(["^H"], os.getpid())') == "True"
    headless("__import__('_thread').start_new_thread(os.read, (0, 1)), print(flush=True), "
             "__import__('ctypes').CDLL(None).pthread_exit(None)")
    wait_for(lambda: "State:\tZ" in Path(f"/proc/{headless.process.pid}/status").read_text())
    for frozen in daemon, headless, nameless:
        frozen.process.send_signal(signal.SIGSTOP)
    for name in "^D", "^H", "^U":
        wait_for(lambda: rival(f'omi.lock(["{name}"], 0)') == "True")


def test_a_frozen_worker_loses_its_locks_though_its_running_parent_has_the_socket(cluster, start_program):
    parent, rival = start_program(user=0), start_program(user=0)
    worker = int(parent(
        f'os.fork() or omi.lock(["^W"], os.getpid()) and os.kill(os.getpid(), {signal.SIGSTOP:d})'))
    try:
        assert parent(f"os.waitpid({worker}, os.WUNTRACED)[0]") == str(worker)
        wait_for(lambda: rival('omi.lock(["^W"], 0)') == "True")
    finally:
        os.kill(worker, signal.SIGKILL)


def test_a_program_whose_client_id_is_a_threads_keeps_its_locks(cluster, start_program):
    threaded, timer, rival = (start_program(user=0) for _ in range(3))
    threaded("(pool := __import__('concurrent.futures').futures.ThreadPoolExecutor(1))")
    thread = threaded("pool.submit(__import__('_thread').get_native_id).result()")
    # So that it is at work as the reply is read.
    threaded("pool.submit(__import__('hashlib').pbkdf2_hmac, 'sha256', b'', b'', 10**7)")
    assert threaded(f'omi.lock(["^P"], {thread}), __import__("time").sleep(5)') == "(True, None)"
    assert timer('omi.lock(["^T"], 0)') == "True"
    timer.process.kill()
    wait_for(lambda: rival('omi.lock(["^T"], 0)') == "True", timeout=300)
    assert rival('omi.lock(["^P"], 0)') == "False"


def test_a_strangers_exit_ends_no_lease_though_its_id_was_given_as_client_id(cluster, start_program):
    late, stranger, timer, rival = (start_program(user=0) for _ in range(4))
    late("setattr(omi, 'reply', lambda *rest, read=omi.reply: __import__('time').sleep(1) or read(*rest))")
    assert late(f'omi.lock(["^P"], {stranger("os.getpid()")})') == "True"
    stranger.process.kill()
    assert timer('omi.lock(["^T"], 0), __import__("time").sleep(5)') == "(True, None)"
    timer.process.kill()
    wait_for(lambda: rival('omi.lock(["^T"], 0)') == "True", timeout=300)
    assert rival('omi.lock(["^P"], 0)') == "False"


# As system("viewer &") does.
START_ORPHAN = ("int(__import__('subprocess').check_output('sleep 600 >/dev/null & echo $!', shell=True, "
                "pass_fds=[omi.socket.fileno()], start_new_session=True))")


def test_a_dead_program_loses_its_locks_though_its_child_has_the_socket(cluster, start_program):
    parent, rival = start_program(user=0), start_program(user=0)
    assert parent('omi.lock(["^P"], os.getpid())') == "True"
    give_more_looks(parent)
    child = int(parent(START_ORPHAN))
    try:
        parent.process.kill()
        wait_for(lambda: rival('omi.lock(["^P"], 0)') == "True")
    finally:
        os.kill(child, signal.SIGKILL)


@known_issue("A dead OMI program that the agent doesn't know by its id keeps its locks behind its child")
@pytest.mark.parametrize("user, client", [(61009, "os.getpid()"), (0, 0)], ids=["dropped_root", "nameless"])
def test_a_dead_program_that_is_not_known_by_its_id_loses_its_locks_too(cluster, start_program, user, client):
    parent, timer, rival = (start_program(user=0) for _ in range(3))
    assert parent(f'os.setuid({user}), omi.lock(["^P"], {client})') == "(None, True)"
    child = int(parent(START_ORPHAN))
    try:
        parent.process.kill()
        assert timer('omi.lock(["^T"], 0), __import__("time").sleep(5)') == "(True, None)"
        timer.process.kill()
        wait_for(lambda: rival('omi.lock(["^T"], 0)') == "True", timeout=300)
        promised(rival('omi.lock(["^P"], 0)') == "True")
    finally:
        os.kill(child, signal.SIGKILL)


@pytest.mark.parametrize("start", [f"os.fork() or os.kill(os.getpid(), {signal.SIGSTOP:d})", START_ORPHAN],
                         ids=["forked", "orphan"])
def test_a_stopped_child_that_inherited_the_socket_costs_its_parent_no_lock(cluster, start_program, start):
    parent, timer, rival = (start_program(user=0) for _ in range(3))
    assert parent('omi.lock(["^P"], 0)') == timer('omi.lock(["^T"], 0)') == "True"
    child = int(parent(start))
    try:
        os.kill(child, signal.SIGSTOP)
        assert parent("__import__('time').sleep(3)") == "None"  # So that the timer's lease is the later.
        timer.process.kill()
        wait_for(lambda: rival('omi.lock(["^T"], 0)') == "True", timeout=300)
        assert rival('omi.lock(["^P"], 0)') == "False"
    finally:
        os.kill(child, signal.SIGKILL)
