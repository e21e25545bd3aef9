"""Starts Larch or a peer on three servers, and runs one workload on it at a time."""

import json
import os
import signal
import socket
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import install
from machines import SERVERS, Argv, BenchError, Machines, pinned, run, wait_until

Report = dict[str, Any]
AGENTS = 8
THREADS = 8  # Of a load generator that has more than a few sessions.


@dataclass(frozen=True)
class Programs:
    tools: Path
    larch: Path
    peer_bench: Path


class System:
    def __init__(self, machines: Machines, programs: Programs):
        self.machines = machines
        self.programs = programs
        self.folder = machines.folder
        self.trip_servers: list[str] = []

    def start(self) -> None:
        raise NotImplementedError

    def start_trip_servers(self) -> None:
        """Before start(), which starts the network."""
        for server, port in enumerate(self.machines.ports()[:2]):
            self.machines.start(f"trip-{server}", self.machines.cores.servers[server], [
                self.programs.peer_bench, "trip-server", "--listen", f"127.0.0.1:{port.own}", "--dir", "."
            ])
            self.trip_servers.append(f"--trip=127.0.0.1:{port.far}")

    def generator(self, workload: str, light: bool) -> Argv:
        """The command for a workload. With a `light` load the system is set up for short waits."""
        raise NotImplementedError

    def after_load(self) -> None:
        """Whatever a careful operator would do between a bulk load and service."""

    def close(self) -> None:
        self.machines.close()

    def load(self, workload: str, *options: object) -> None:
        self._generate(workload, False, ["--phase", "load", *options])
        self.after_load()

    def measure(self, workload: str, *options: object, light: bool = False) -> Report:
        result = self.folder / "result.json"
        self._generate(workload, light, ["--phase", "run", "--json", result, *self.trip_servers, *options])
        report: Report = json.loads(result.read_text())
        return report

    def _generate(self, workload: str, light: bool, options: Argv) -> None:
        run(pinned(self.machines.cores.clients, [*self.generator(workload, light), *options]), timeout=600)

    def _peer(self, workload: str, peer: str, ports: list[int], links: int) -> Argv:
        return [
            self.programs.peer_bench, workload, "--peer", peer, "--ports", ",".join(map(str, ports)),
            "--links", links
        ]


class Larch(System):
    """With its defaults: nothing is configured but addresses and folders."""
    agent_count = AGENTS

    def start(self) -> None:
        ports = self.machines.ports()
        self.config = self._write_config("larch.toml", [(port.public, port.own) for port in ports])
        self._agents_config = self._write_config("agents.toml", [(port.far, port.own) for port in ports])
        self.machines.start_network()
        run(self._command("init"))
        for server in range(SERVERS):
            run(self._command("init", "--id", server + 1))
            self.start_server(server)
        self.agents = list(range(self.agent_count))  # Those that the workloads use.
        for agent in self.agents:
            self.start_agent(agent)

    def _write_config(self, name: str, ports: list[tuple[int, int]]) -> Path:
        (self.folder / name).write_text("certificates = 'certs'\n" + "".join(
            f"[[server]]\nid = {server + 1}\ndata = 'data-{server}'\n"
            f"address = '127.0.0.1:{dialled}'\nlisten = '127.0.0.1:{own}'\n"
            for server, (dialled, own) in enumerate(ports)))
        return self.folder / name

    def start_server(self, server: int) -> None:
        self.machines.start_server(server, self._command("server", "--id", server + 1))

    def start_agent(self, agent: int) -> None:
        self.machines.start(f"agent-{agent}", self.machines.cores.clients,
                            [self.programs.larch, "agent", "--config", self._agents_config, "--socket",
                             self.socket(agent)])
        wait_until("an agent",
                   lambda: run([self.programs.larch, "data", "--agent",
                                self.socket(agent), "^Z"]))

    def leader(self) -> int:
        return int(json.loads(run(self._command("status", "--json")))["leader"]) - 1

    def fill_bytes(self) -> int:
        """Of all the ranges that the servers have sent to caches."""
        servers = json.loads(run(self._command("status", "--json")))["servers"]
        return sum(int(server["counters"]["fill_bytes_total"]) for server in servers)

    def agent_processes(self) -> list[int]:
        return [self.machines.processes[f"agent-{agent}"].pid for agent in self.agents]

    def costs(self) -> dict[str, float]:
        """So far, of all servers or agents together."""
        servers = json.loads(run(self._command("status", "--json")))["servers"]
        seconds = self.machines.cpu_seconds()
        return {
            **{name: sum(server["counters"].get(f"{name}_total", 0) for server in servers)
               for name in ("requests", "reads", "fills", "recalls", "news", "news_updates")},
            **{f"ms in {kind}s": 1000 * sum(spent for name, spent in seconds.items() if name.startswith(kind))
               for kind in ("server", "agent")},
        }

    def generator(self, workload: str, light: bool) -> Argv:
        return [
            self.programs.larch, "bench", workload,
            *(f"--agent={self.socket(agent)}" for agent in self.agents)
        ]

    def trip_ms(self) -> float:
        """The median, beside one session's writes. Needs start_trip_servers()."""
        return float(self.measure("writes", "--seconds", 2)["waits"]["trip"]["p50_ms"])

    def check(self) -> None:
        self._generate("clinic", False, ["--phase", "check"])

    def _command(self, name: str, *options: object) -> Argv:
        return [self.programs.larch, name, "--config", self.config, *options]

    def socket(self, agent: int) -> Path:
        """Numbers beyond the last agent go round."""
        return self.folder / f"agent-{agent % self.agent_count}.sock"


def leader_first(ports: list[int], leader: int) -> list[int]:
    return ports[leader:] + ports[:leader]


class Zookeeper(System):
    # Its worker pools cost more in hand-offs than they gain on four cores.
    JAVA_OPTIONS = [
        "-Xms6g", "-Xmx6g", "-XX:+AlwaysPreTouch", "-XX:+UseTransparentHugePages",
        "-Djava.net.preferIPv4Stack=true", "-Dzookeeper.digest.enabled=false",
        "-Dzookeeper.commitProcessor.numWorkerThreads=0", "-Dzookeeper.nio.numWorkerThreads=0",
        "-Dzookeeper.nio.numSelectorThreads=2", "-Dzookeeper.fsync.warningthresholdms=60000"
    ]

    def start(self) -> None:
        class_path = install.zookeeper_class_path(self.programs.tools)
        self.ports, quorum, election = (self.machines.ports() for _ in range(3))
        self.machines.start_network()
        for server in range(SERVERS):
            data = self.folder / f"data-{server}"
            data.mkdir()
            (data / "myid").write_text(f"{server + 1}\n")
            settings = {
                "dataDir": data,
                "clientPortAddress": "127.0.0.1",
                "clientPort": self.ports[server].own,
                "tickTime": 2000,
                "initLimit": 10,
                "syncLimit": 5,
                "maxClientCnxns": 0,
                "clientPortListenBacklog": 4096,
                "admin.enableServer": "false",
                "snapCount": 2_000_000,
                "globalOutstandingLimit": 20_000
            }
            for other in range(SERVERS):
                pair = [
                    port.own if other == server else port.public for port in (quorum[other], election[other])
                ]
                settings[f"server.{other + 1}"] = f"127.0.0.1:{pair[0]}:{pair[1]}"
            (data / "zoo.cfg").write_text("".join(f"{name}={value}\n" for name, value in settings.items()))
            self.machines.start_server(server, [
                "java", *self.JAVA_OPTIONS, "-cp", class_path,
                "org.apache.zookeeper.server.quorum.QuorumPeerMain", data / "zoo.cfg"
            ])
        wait_until("ZooKeeper", lambda: all("Mode:" in self._status(server) for server in range(SERVERS)))
        self.leader = next(server for server in range(SERVERS) if "Mode: leader" in self._status(server))

    def _status(self, server: int) -> str:
        with socket.create_connection(("127.0.0.1", self.ports[server].own), timeout=5) as connection:
            connection.sendall(b"srvr")
            return connection.makefile().read()

    def generator(self, workload: str, light: bool) -> Argv:
        # A follower's read takes a second round trip, and a read waits behind its session's writes. So a
        # light load has many sessions on the leader, and a heavy one a few, which batch well, on each server.
        ports = leader_first([port.public for port in self.ports], self.leader)
        if light:
            return self._peer(workload, "zookeeper", ports[:1], 32 if self.machines.delayed else 8)
        return self._peer(workload, "zookeeper", ports, 3)


class Postgres(System):
    SETTINGS = {
        "listen_addresses": "127.0.0.1",
        "unix_socket_directories": "",
        "max_connections": 400,
        "shared_buffers": "2GB",
        "wal_buffers": "64MB",
        "min_wal_size": "1GB",
        "max_wal_size": "3GB",
        "checkpoint_timeout": "30min",
        "random_page_cost": 1.1,
        "jit": "off",
        "enable_seqscan": "off",
        "enable_bitmapscan": "off",
        "plan_cache_mode": "force_generic_plan"
    }

    def start(self) -> None:
        self.bin = install.from_conda_forge(self.programs.tools, "postgresql")
        self.ports = self.machines.ports()
        self.machines.start_network()
        self.folder.chmod(0o777)
        user: dict[str, Any] = {"user": "nobody"} if os.getuid() == 0 else {}  # It refuses to run as root.
        run([self.bin / "initdb", "-N", "-A", "trust", "-U", "postgres", "--locale=C", "-D", "data-0"],
            cwd=self.folder, **user)
        with open(self.folder / "data-0/postgresql.conf", "a") as file:
            file.writelines(f"{name} = '{value}'\n" for name, value in self.SETTINGS.items())
        for server, port in enumerate(self.ports):
            if server > 0:
                run([
                    self.bin / "pg_basebackup", "-h", "127.0.0.1", "-p", self.ports[0].public, "-U",
                    "postgres", "-c", "fast", "-R", "-D", f"data-{server}"
                ], cwd=self.folder, **user)
            self.machines.start_server(server,
                                       [self.bin / "postgres", "-D", f"data-{server}", "-p", port.own],
                                       **user)
            wait_until("PostgreSQL", lambda: self.sql("select 1"))
        self.sql("create table nodes (key bytea primary key, value bytea) with (fillfactor = 80)",
                 "create table locks (name bytea primary key)",
                 "alter system set synchronous_standby_names = 'ANY 1 (*)'", "select pg_reload_conf()")
        wait_until(
            "the standbys", lambda: self.sql(
                "select count(*) from pg_stat_replication where sync_state = 'quorum' and state = 'streaming'"
            ) == "2")

    def sql(self, *statements: str) -> str:
        return run([
            self.bin / "psql", "-XAtq", "-h", "127.0.0.1", "-p", self.ports[0].own, "-U", "postgres",
            *(f"--command={statement}" for statement in statements)
        ]).strip()

    def after_load(self) -> None:
        self.sql("vacuum analyze nodes")

    def generator(self, workload: str, light: bool) -> Argv:
        # Over a network, or when every request waits for a commit, backends mostly idle, so more are better.
        return self._peer(workload, "postgres", [self.ports[0].public],
                          16 if self.machines.delayed or workload == "set" else 4)

    def close(self) -> None:
        for server in range(SERVERS):
            if f"server-{server}" in self.machines.processes:
                self.machines.stop(f"server-{server}", signal.SIGQUIT)  # Takes its backends with it.
        super().close()


class Etcd(System):
    def start(self) -> None:
        self.bin = install.etcd_programs(self.programs.tools)
        self.ports, self.peer_ports = self.machines.ports(), self.machines.ports()
        self.machines.start_network()
        self._start_servers()

    def _start_servers(self) -> None:
        url = "http://127.0.0.1:{}".format
        cluster = ",".join(f"s{server}={url(port.public)}" for server, port in enumerate(self.peer_ports))
        for server, (port, peer_port) in enumerate(zip(self.ports, self.peer_ports)):
            self.machines.start_server(server, [
                self.bin / "etcd", f"--name=s{server}", f"--data-dir=data-{server}",
                f"--initial-cluster={cluster}", f"--listen-client-urls={url(port.own)}",
                f"--advertise-client-urls={url(port.public)}", f"--listen-peer-urls={url(peer_port.own)}",
                f"--initial-advertise-peer-urls={url(peer_port.public)}", "--log-level=error",
                "--quota-backend-bytes=8000000000", "--backend-batch-interval=10ms", "--max-txn-ops=4096"
            ], env={
                **os.environ, "GOGC": "400"
            })
        wait_until("etcd", lambda: self._leader() is not None)

    def _leader(self) -> int | None:
        endpoints = ",".join(f"127.0.0.1:{port.own}" for port in self.ports)
        servers = json.loads(
            run([self.bin / "etcdctl", f"--endpoints={endpoints}", "endpoint", "status", "-wjson"]))
        return next((server for server, status in enumerate(entry["Status"] for entry in servers)
                     if status.get("leader") == status["header"]["member_id"]), None)

    def after_load(self) -> None:
        # A bulk load leaves buffers so large that reads are slow until a restart.
        for server in range(SERVERS):
            self.machines.stop(f"server-{server}")
        self._start_servers()

    def generator(self, workload: str, light: bool) -> Argv:
        leader = self._leader()
        if leader is None:
            raise BenchError("etcd has no leader")
        ports = leader_first([port.public for port in self.ports], leader)
        return self._peer(workload, "etcd", ports[:1] if light else ports, 1)


class Valkey(System):
    def start(self) -> None:
        programs = install.from_conda_forge(self.programs.tools, "valkey-server")
        self.ports = self.machines.ports()
        self.machines.start_network()
        for server, port in enumerate(self.ports):
            (self.folder / f"data-{server}").mkdir()
            role = ["--replicaof", "127.0.0.1", self.ports[0].public] if server > 0 else ["--io-threads", 4]
            self.machines.start_server(server, [
                programs / "valkey-server", "--bind", "127.0.0.1", "--port", port.own, "--dir",
                f"data-{server}", "--save", "", "--appendonly", "yes", "--appendfsync", "always",
                "--auto-aof-rewrite-percentage", 0, "--repl-diskless-sync-delay", 0,
                "--client-output-buffer-limit", "replica 0 0 0", *role
            ])
        replication = [
            programs / "valkey-cli", "-h", "127.0.0.1", "-p", self.ports[0].own, "info", "replication"
        ]
        wait_until("Valkey's replicas", lambda: run(replication).count("state=online") == SERVERS - 1)

    def generator(self, workload: str, light: bool) -> Argv:
        return self._peer(workload, "valkey", [self.ports[0].public], 128)


PEERS: dict[str, type[System]] = {
    "zookeeper": Zookeeper,
    "postgres": Postgres,
    "etcd": Etcd,
    "valkey": Valkey
}
