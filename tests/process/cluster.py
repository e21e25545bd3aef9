"""A real cluster for tests: `larch up` in a folder, with each process open to faults."""

import contextlib
import json
import os
import random
import re
import select
import signal
import socket
import subprocess
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
LARCH = str(Path(os.environ.get("LARCH_BINARY", ROOT / "build" / "larch")).resolve())
CRASH_REPORT = re.compile(r"Sanitizer|runtime error:|broken invariant|terminate called")

_claims = []


def free_ports(count):
    """The first of `count` free ports in a row, which no other test process will pick."""
    assert count <= 32
    blocks = range(20000, 32000, 32)
    for first in random.SystemRandom().sample(blocks, len(blocks)):
        claim = socket.socket(socket.AF_UNIX)
        try:
            claim.bind(f"\0larch-test-ports-{first}")
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            claim.close()
            continue
        _claims.append(claim)
        return first
    raise AssertionError("other tests have claimed every block of ports")


@contextlib.contextmanager
def ports_given_back():
    """Those that were claimed meanwhile."""
    earlier = len(_claims)
    yield
    while len(_claims) > earlier:
        _claims.pop().close()


def wait_for(condition, timeout=60, what="a condition"):
    """Polls until `condition()` is true, and returns its value."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"timed out waiting for {what}"
        time.sleep(0.05)
    return value


def larch(*arguments, check=True, timeout=120, program=None, **options):
    """Runs the program to its end, and returns the CompletedProcess with its output as text."""
    done = subprocess.run([program or LARCH, *map(str, arguments)], capture_output=True, text=True,
                          timeout=timeout, **options)
    assert not CRASH_REPORT.search(done.stderr), done.stderr
    assert not check or done.returncode == 0, f"{arguments} failed:\n{done.stdout}{done.stderr}"
    return done


class Process:
    """A server or agent. Signals go through a pidfd, so a reused pid is never hit."""

    def __init__(self, argv, log, pid=None):
        self.argv = [str(word) for word in argv]
        self.log = Path(log)
        self.pid = pid
        self._handle = None if pid is None else os.pidfd_open(pid)
        self._child = None

    def start(self, env=None):
        assert not self.running
        with self.log.open("ab") as output:
            self._child = subprocess.Popen(self.argv, stdout=output, stderr=output, env=env)
        self.pid = self._child.pid
        self._handle = os.pidfd_open(self.pid)
        return self

    @property
    def running(self):
        return self._handle is not None and not self._ended_within(0)

    def pause(self):
        self._signal(signal.SIGSTOP)

    def resume(self):
        self._signal(signal.SIGCONT)

    def kill(self):
        self._end(signal.SIGKILL)

    def stop(self):
        self._end(signal.SIGTERM)

    def restart(self):
        self.stop()
        self.start()

    def _signal(self, number):
        try:
            signal.pidfd_send_signal(self._handle, number)
        except ProcessLookupError:
            pass

    def _ended_within(self, seconds):
        poller = select.poll()
        poller.register(self._handle, select.POLLIN)
        return bool(poller.poll(seconds * 1000))

    def _end(self, number):
        if self._handle is None:
            return
        self._signal(number)
        self.resume()
        ended = self._ended_within(60)
        self._signal(signal.SIGKILL)
        if self._child:
            self._child.wait()
        os.close(self._handle)
        self._handle = None
        assert ended, f"{self.argv} did not stop"


class Server(Process):
    def __init__(self, record, folder):
        super().__init__(record["argv"], folder / f"server-{record['id']}.log", record.get("pid"))
        self.id = record["id"]
        self.data = Path(record["data"])
        self.site = record.get("site")


class Agent(Process):
    def __init__(self, record, log):
        super().__init__(record["argv"], log, record["pid"])
        self.socket = record["socket"]

    def is_listening(self):
        """The file alone may be the last process's, which this one is about to remove."""
        with socket.socket(socket.AF_UNIX) as probe:
            return probe.connect_ex(self.socket) == 0


class Cluster:
    """`servers` maps ids to Servers, and `agents` is a list. `options` are more words for `larch up`."""

    def __init__(self, folder, servers=3, agents=1, options=(), env=None, program=LARCH):
        self.folder = Path(folder)
        self.config = self.folder / "larch.toml"
        self.port = free_ports(servers + 5)  # Some to spare, for a standby and new members.
        self.servers = {}
        self.agents = []
        self._env = {**os.environ, **(env or {})}
        self._up = None
        self._argv = [program, "up", "--dir", self.folder, "--servers", servers, "--agents", agents,
                      "--port", self.port, "--witness", self.folder / "witness", *options]
        if "--memory" not in options:
            self._argv += ["--memory", "128MiB"]

    def start(self):
        argv = list(map(str, self._argv))
        self._up = subprocess.Popen(argv, stdout=subprocess.PIPE, text=True, env=self._env)
        assert select.select([self._up.stdout], [], [], 120)[0], "larch up never became ready"
        assert self._up.stdout.readline() == "ready\n"
        manifest = json.loads((self.folder / "cluster.json").read_text())
        self.servers = {record["id"]: Server(record, self.folder) for record in manifest["servers"]}
        self.agents = [Agent(record, self.folder / f"agent-{number}.log")
                       for number, record in enumerate(manifest["agents"], 1)]
        return self

    def stop(self):
        if self._up:
            self._up.terminate()
            self._up.communicate(timeout=60)
            self._up = None
        for process in [*self.agents, *self.servers.values()]:
            process.stop()

    def check_logs(self):
        for log in self.folder.glob("*.log"):
            text = log.read_text(errors="replace")
            if report := CRASH_REPORT.search(text):
                raise AssertionError(f"{log}:\n{text[max(0, report.start() - 1000):report.start() + 8000]}")

    def environment(self, agent=0):
        """For a client program."""
        return {**self._env, "LARCH_AGENT": self.agents[agent].socket}

    def client(self, *arguments, agent=0, **options):
        """Runs a data command, such as client("get", "^A"), and returns its output less the newline."""
        return larch(*arguments, env=self.environment(agent), **options).stdout.removesuffix("\n")

    def admin(self, *arguments, **options):
        return larch(*arguments, "--dir", self.folder, **options)

    def listing(self, *arguments):
        """Such as listing("locks", "^A")."""
        return json.loads(self.admin(*arguments, "--json").stdout)

    def start_newcomer(self, server_id):
        """Adds a server to the configuration, and starts it on an empty folder. It is not yet a member."""
        with self.config.open("a") as config:
            config.write(f'[[server]]\nid = {server_id}\naddress = "127.0.0.1:{self.port + server_id - 1}"\n'
                         f'data = "server-{server_id}"\n')
        larch("init", "--config", self.config)
        record = {"id": server_id, "data": self.folder / f"server-{server_id}",
                  "argv": [LARCH, "server", "--config", self.config, "--id", server_id]}
        self.servers[server_id] = Server(record, self.folder).start()
        wait_for(lambda: self.status()["servers"][-1]["reachable"], what="the new server")
        return self.servers[server_id]

    def status(self):
        return json.loads(self.admin("status", "--json", check=False).stdout)

    def leader(self):
        """Waits for one."""
        return self.servers[wait_for(lambda: self.status()["leader"], what="a leader")]

    def followers(self):
        leader = self.leader()
        return [server for server in self.servers.values() if server is not leader]

    def await_sound(self):
        """Waits until every running server that is a member has caught up."""
        def sound():
            status = self.status()
            return status["leader"] and all(
                server["verified"] and not server.get("suspended")
                and (server["role"] in ("arbiter", "tiebreaker")
                     or not server["counters"].get("store_health"))
                for server in status["servers"]
                if server["voter"] is not None and self.servers[server["id"]].running)
        wait_for(sound, what="the servers to catch up")
