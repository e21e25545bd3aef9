"""The rig's cluster: servers behind proxies, on disks that can lose what was not synced."""

import contextlib
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import threading
from pathlib import Path

from cluster import CRASH_REPORT, LARCH, Process, free_ports, larch, wait_for
from guests import Guest
from proxies import Proxies
from witnesses import copy_witness

BUILD = Path(LARCH).parent
PORTS = 32
CROWD = 32
PACKET_BUDGET = 10000  # Of the servers, beside that crowd.
BUSY = 6  # Of its agents.
DISK_FAILURE = 74  # A server's exit code.
SITES = ["main", "standby", "third", "fourth"]
ROLES = {"v": "voter", "r": "replica", "a": "arbiter", "t": "tiebreaker"}


def load_words(name, agents, *words):
    return [LARCH, "bench", name, *(word for agent in agents for word in ("--agent", agent.socket)),
            *map(str, words)]


@contextlib.contextmanager
def crowding(crowd, folder, busy=BUSY):
    """Sends packets enough to crowd the leader. Only some agents get them, so that few cores will do."""
    if not crowd:
        yield
        return
    words = load_words("mix", crowd[:busy], "--seconds", 86400, "--sessions", 4 * busy,
                       "--patients", 50 * busy, "--threads", 1)
    with (folder / "crowd.log").open("w") as log, subprocess.Popen(words, stdout=log, stderr=log) as load:
        try:
            yield
            assert load.poll() is None, "the crowd's load ended by itself"
        finally:
            load.kill()


class Node(Process):
    """A process that must run until the rig ends it."""

    def __init__(self, name, argv, folder, address=None):
        super().__init__(argv, folder / f"{name}.log")
        self.name = name
        self.address = address
        shim = {"LD_PRELOAD": str(BUILD / "librig_shim.so"), "RIG_SOURCE": address} if address else {}
        self.env = {**os.environ, **shim}
        self.guest = None
        self._turn = threading.RLock()  # Two lanes of faults may pick the same process.
        self._paused = False

    def start(self):
        with self._turn:
            return super().start(self.env)

    def move_into(self, guest):
        """Before it starts."""
        if guest:
            preloads = f"{self.env.get('LD_PRELOAD', '')} {guest.environment['LD_PRELOAD']}".strip()
            self.env.update(guest.environment, LD_PRELOAD=preloads)
        self.guest = guest
        return self

    def check_alive(self):
        with self._turn:
            assert self._handle is None or self.running, f"{self} ended by itself: {self._child.wait()}"

    def bounce(self):
        """Kills and restarts it, unless another fault has stopped it."""
        with self._turn:
            if self.running and not self._paused:
                self.kill()
                self.start()

    def discard(self):
        super()._end(signal.SIGKILL)

    def _signal(self, number):
        with self._turn:
            self._paused = number == signal.SIGSTOP
            super()._signal(number)

    def _end(self, number):
        with self._turn:
            self.check_alive()
            super()._end(number)

    def __repr__(self):
        return self.name


class NodeWithDisk(Node):
    """Its folder `data` can lose what was not synced."""

    def __init__(self, name, argv, folder, address, data):
        super().__init__(name, argv, folder, address)
        self.data = data
        self._undo = folder / name / "undo"
        self._undo.mkdir(parents=True)
        self.env.update(RIG_DATA=str(data), RIG_UNDO=str(self._undo))
        self.set_sync_time(0.0005)

    def set_sync_time(self, seconds):
        self._tell_shim("delay", int(seconds * 1e6))

    def set_wall_clock(self, days_ahead):
        self._tell_shim("clock", days_ahead * 86400)

    def set_free_bytes(self, most):
        self._tell_shim("free", most)

    def set_nearly_full(self, is_full):
        (self._undo / "full").touch() if is_full else (self._undo / "full").unlink(missing_ok=True)

    @contextlib.contextmanager
    def failing(self, call, one_in):
        self._tell_shim(f"fail-{call}", one_in)
        yield
        (self._undo / f"fail-{call}").unlink()

    def _tell_shim(self, name, number):
        (self._undo / f"next-{name}").symlink_to(str(number))
        (self._undo / f"next-{name}").replace(self._undo / name)

    def lose_unsynced(self, random):
        """Takes back each unsynced write, or in a torn one some of its sectors. Returns how many."""
        writes = 0
        for journal in sorted(self._undo.glob("*.undo")):
            entries, rest = [], journal.read_bytes()
            while len(rest) >= 24 and len(rest) >= 24 + struct.unpack_from("3q", rest)[2]:
                offset, size, count = struct.unpack_from("3q", rest)
                entries.append((offset, size, rest[24:24 + count]))
                rest = rest[24 + count:]
            torn = random.random() < 0.3
            with journal.with_suffix("").open("r+b", buffering=0) as file:
                for offset, size, old in reversed(entries):
                    for start in range(-(offset % 512), len(old), 512):
                        if not torn or random.random() < 0.5:
                            os.pwrite(file.fileno(), old[max(start, 0):start + 512], offset + max(start, 0))
                    file.truncate(size)
            writes += len(entries)
        self._clear_undo()
        return writes

    def _clear_undo(self):
        for path in self._undo.glob("[0-9]*"):
            path.unlink()


class Server(NodeWithDisk):
    def __init__(self, program, number, folder, role, site):
        name = f"server-{number}"
        super().__init__(name, [program, "server", "--config", folder / f"{name}.toml", "--id", number],
                         folder, f"127.0.1.{number % 250 + 1}", folder / name / "data")
        self.id = number
        self.role, self.site = role, site  # As it joined.
        if number % 2:  # The rig's load is too light to move a server's networking to other threads.
            self.env["LARCH_NETWORK_DRILL"] = "1"
        self.witness, self._copy = folder / name / "witness", folder / name / "copy"
        self.disk_stops = 0
        self._is_disk_bad = False

    @contextlib.contextmanager
    def with_bad_disk(self):
        """Meanwhile it may stop for its disk, and the next look at it starts it again."""
        self._is_disk_bad = True
        yield
        self.check_alive()
        self._is_disk_bad = False

    def check_alive(self):
        with self._turn:
            if not self._is_disk_bad:
                super().check_alive()
            elif self._handle is not None and not self.running:
                assert self._child.wait() == DISK_FAILURE, f"{self} ended by itself: {self._child.wait()}"
                self.disk_stops += 1
                self.discard()
                self.start()

    def forget_boot(self):
        shutil.rmtree(self.witness, ignore_errors=True)

    def copy_disk(self):
        """While it is not running."""
        shutil.rmtree(self._copy, ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", self.data, self._copy], check=True)

    def swap_disk(self, old):
        """For the last copy, or else for an empty one."""
        shutil.rmtree(self.data)
        self._clear_undo()
        if old:
            self._copy.rename(self.data)


class Agent(Node):
    def __init__(self, program, number, config, port):
        self.socket = str(config.with_name(f"agent-{number}.sock"))
        self.omi_port = port
        argv = [program, "agent", "--config", config, "--socket", self.socket, "--omi", port]
        super().__init__(f"agent-{number}", argv, config.parent, f"127.0.2.{number}")


class Bystander(Node):
    """An agent of the crowd. The proxies could not carry its packets, so no partition touches it."""

    def __init__(self, number, config, ports):
        self.socket = str(config.with_name(f"crowd-{number}.sock"))
        super().__init__(f"crowd-{number}", [LARCH, "agent", "--config", config, "--socket", self.socket],
                         config.parent, f"127.0.3.{number}")
        self.env.update(RIG_BYPASS=str(ports))


class Testbed:
    __test__ = False
    memory = "64MiB"

    def __init__(self, folder, program=LARCH, in_guests=False):
        self.folder = folder
        self.in_guests = in_guests
        self.program = program
        self.config = folder / "larch.toml"
        self.archive = folder / "backups"
        self.proxies = Proxies()
        self.servers = []
        self.agents = []
        self.crowd = []
        self.outcasts = []  # Agents whose certificates are revoked, and their clients.
        self._entries = {}
        self._settings = ""
        self._port = free_ports(PORTS)
        self._bypass = folder / "ports"
        self._bypass.mkdir()

    def start(self, servers, agents, crowded=False, packet_budget=0):
        """`servers` is a number of voters, or a layout such as "vv|vv|a": the roles at each site."""
        budget = packet_budget or crowded * PACKET_BUDGET
        self._settings = f"packet_budget = {budget}\n" if budget else ""
        layout = "v" * servers if isinstance(servers, int) else servers
        founders = [self._define_server(ROLES[letter], site)
                    for site, letters in zip(SITES, layout.split("|")) for letter in letters]
        self._configure(founders)
        self.admin("init", "--id", *[server.id for server in founders])
        self.servers = [server.start() for server in founders]
        port = free_ports(agents)
        for number in range(agents):
            agent = Agent(self.program, number + 1, self.config, port + number)
            self.agents.append(agent.move_into(self._guest_for(agent) if number else None).start())
        for number in range(CROWD if crowded else 0):
            self.crowd.append(Bystander(number + 1, self.config, self._bypass).start())
        self.await_sound()

    def stop(self):
        for process in self.outcasts + self.crowd + self.agents + self.servers:
            process.discard()
        self.proxies.close()

    def add_server(self, role="voter", site="main"):
        """It is not yet a member."""
        server = self._define_server(role, site)
        self._configure([*self.servers, server])
        self.servers = [*self.servers, server.start()]
        return server

    def drop_server(self, server):
        self.servers = [other for other in self.servers if other is not server]
        server.kill()
        self._configure(self.servers)
        shutil.rmtree(server.data.parent)

    def clone(self, server):
        """Of its disk and its witness, at an address that no partition touches. It must not be running."""
        folder = self.folder / "clone"
        shutil.rmtree(folder, ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", server.data.parent, folder], check=True)
        for witness in server.witness.glob("*.witness"):
            copy_witness(witness, folder / "witness")
        text = (self.folder / f"{server}.toml").read_text().replace(f"{server.data.parent}/", f"{folder}/")
        config = self.folder / "clone.toml"
        config.write_text(re.sub(r'listen = ".*"', f'listen = "127.0.0.1:{free_ports(1)}"', text))
        return Node("clone", [self.program, "server", "--config", config, "--id", server.id], self.folder,
                    "127.0.5.1")

    def add_outcast(self):
        """Starts an agent that has a certificate of its own."""
        number = 100 + len(self.outcasts)
        self.admin("init", "--agent", number)
        folder = self.folder / f"outcast-{number}"
        (folder / "certs").mkdir(parents=True)
        for name, installed_as in [("ca", "ca"), (f"agent-{number}", "agent")]:
            shutil.copy(self.folder / "certs" / f"{name}.pem", folder / "certs" / f"{installed_as}.pem")
        config = Path(shutil.copy(self.config, folder))
        self.outcasts.append(Agent(self.program, number, config, free_ports(2)).start())
        return self.outcasts[-1]

    def servers_at(self, site):
        return [server for server in self.servers if server.site == site]

    def admin(self, *arguments, **options):
        return larch(*arguments, "--config", self.config, program=self.program, **options)

    def status(self):
        return json.loads(self.admin("status", "--json", check=False).stdout)

    def leader(self):
        def find():
            self.check_alive()
            number = self.status()["leader"]
            return next((server for server in self.servers if server.id == number), None)
        return wait_for(find, what="a leader")

    def await_sound(self):
        def sound():
            self.check_alive()
            status = self.status()
            return status["leader"] and all(
                server["verified"] and not server.get("suspended")
                and (server["role"] in ("arbiter", "tiebreaker") or not server["counters"]["store_health"])
                for server in status["servers"]
                if server["voter"] or server.get("member") in ("replica", "tiebreaker"))
        wait_for(sound, timeout=120, what="every server to catch up")

    def check_alive(self):
        for server in self.servers:
            server.check_alive()

    def check_logs(self):
        for log in self.folder.glob("*.log"):
            assert not CRASH_REPORT.search(log.read_text(errors="replace")), f"{log} reports a crash"

    def _define_server(self, role, site):
        server = Server(self.program, len(self._entries) + 1, self.folder, role, site)
        self.proxies.sites[server.address] = site
        port = self._port + server.id % PORTS
        proxy = self.proxies.add(server.address, port)
        (self._bypass / str(proxy)).symlink_to(str(port))
        self._entries[server.id] = (
            f'[[server]]\nid = {server.id}\naddress = "127.0.0.1:{proxy}"\n'
            f'listen = "127.0.0.1:{port}"\ndata = "{server.data}"\n')
        if (role, site) != ("voter", "main"):
            self._entries[server.id] += f'role = "{role}"\nsite = "{site}"\n'
        return server.move_into(self._guest_for(server))

    def _guest_for(self, node):
        return Guest(self.folder / f"{node}.clocks") if self.in_guests else None

    def _configure(self, servers):
        rest = f'certificates = "certs"\nmemory = "{self.memory}"\n{self._settings}' + "".join(
            self._entries[each.id] for each in servers)
        texts = {f"{server.name}.toml": f'witness = "{server.witness}"\n{rest}' for server in servers}
        for name, text in {**texts, self.config.name: rest}.items():
            (self.folder / "next.toml").write_text(text)
            (self.folder / "next.toml").replace(self.folder / name)
        self.admin("init")
