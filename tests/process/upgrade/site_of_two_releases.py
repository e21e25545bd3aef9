"""A loaded cluster whose machines each have a package of their own, of this release or of another."""

import contextlib
import os
import shutil
import subprocess
import sys
import urllib.request
from pathlib import Path

from archiving import Archiver
from cluster import LARCH, ROOT, Process, larch, wait_for
from gateways.gtm import Directory

HERE = Path(__file__).parent
BUILD = Path(LARCH).parent
NEXT_BUILD = ROOT / "build-next" / "build"
RELEASED_BUILD = ROOT / "build-released" / "build"


class Release:
    def __init__(self, build, prefix):
        subprocess.run(["cmake", "--install", build, "--strip", "--prefix", prefix], check=True,
                       stdout=subprocess.DEVNULL)
        self.prefix = prefix
        self.program = prefix / "bin" / "larch"
        self.python = build / "python"
        self.name = larch("--version", program=self.program).stdout.strip()

    def install_in(self, prefix):
        """As dpkg does, it renames each new file over the old."""
        def replace(source, target):
            os.replace(shutil.copy(source, f"{target}.new"), target)

        for part in ["bin", "lib/larch"]:
            shutil.copytree(self.prefix / part, prefix / part, copy_function=replace, dirs_exist_ok=True)


class Site(contextlib.ExitStack):
    """Each agent stands for an application machine, with programs in M, Python and C++."""

    def __init__(self, cluster, folder, agents_metrics_port=None):
        super().__init__()
        self._metrics_port = agents_metrics_port
        self.cluster = cluster
        self.folder = folder
        self.archiver = Archiver(cluster, folder / "backups")
        self.terminals = []  # With the release of each.
        self.workers = 0
        self._programs = []

    def begin(self, release):
        self.callback(self.archiver.start().stop)
        self.cluster.client("set", "^Count", 0)
        self.cluster.client("set", "^Constant", 1)
        self.callback(self._end_jobs)
        for machine, agent in enumerate(self.cluster.agents):
            release.install_in(self._prefix(machine))
            self.log_in(machine, release)
            self._start(f"recorder-{machine}", machine, BUILD / "rig_record", "--agent", agent.socket,
                        "--tag", "Rig", "--seed", machine, "--seconds", 86400, "--sessions", 3, "--pause", 30,
                        "--out", self.folder / f"{machine}.record")

    def _prefix(self, machine):
        return self.folder / f"machine-{machine}"

    def _start(self, name, machine, *argv, **variables):
        program = Process(argv, self.cluster.folder / f"{name}.log")
        self.callback(program.start({**self.cluster.environment(machine), **variables}).kill)
        self._programs.append(program)

    def _end_jobs(self):
        """They would wait for ever for a cluster that has stopped."""
        for terminal, _ in self.terminals:
            for job in terminal.jobs:
                job.kill()
            terminal.end()

    def log_in(self, machine, release):
        """Starts an M terminal and a Python worker, with the package that the machine now has."""
        prefix = self._prefix(machine)
        options = ["--agent", self.cluster.agents[machine].socket]
        directory = Directory(prefix / "bin" / "larch", options, prefix / "gtm")
        if not (prefix / "gtm" / "worker.o").exists():
            directory.tool("mumps", HERE / "worker.m")
        terminal = directory.mumps()
        terminal.jobs = []
        self.terminals.append((terminal, release))
        assert terminal.run("lock +^Terminal($job) write 1") == "1"
        self.start_job(terminal, release)
        self._start(f"python-{self.workers}", machine, sys.executable, HERE / "worker.py",
                    PYTHONPATH=str(release.python))
        self.workers += 1

    def start_job(self, terminal, release):
        """It must get its parent's library, whatever is installed by now."""
        def m_sessions():
            return {each["process"]: each["release"] for each in self.cluster.listing("sessions")
                    if each["program"] == "mumps"}

        before = m_sessions()
        assert terminal.run("job ^worker write 1") == "1"
        [(process, its_release)] = wait_for(lambda: m_sessions().items() - before.items(), what="the job")
        terminal.jobs.append(Process(["mumps"], os.devnull, process))
        assert its_release == release.name
        self.workers += 1

    def nodes(self, name):
        lines = self.cluster.client("extract", name).splitlines()[2:]
        return {key: value.strip('"') for key, value in (line.split("=", 1) for line in lines)}

    def await_work(self):
        """Until every worker has gone on."""
        before = self.nodes("^Done")

        def has_gone_on():
            assert not self.nodes("^Failed") and all(program.running for program in self._programs)
            done = self.nodes("^Done").items()
            return sum(int(count) > int(before.get(key, 0)) + 2 for key, count in done) == self.workers

        wait_for(has_gone_on, what="every worker")

    def check_shared_memory(self, agents_have):
        """Programs of the other release do without rings, but still read most nodes by themselves."""
        def count_rings():
            return sum(Path(f"/proc/{agent.pid}/maps").read_text().count("larch-rings")
                       for agent in self.cluster.agents)

        listed = [(each["kind"], each["release"]) for each in self.cluster.listing("upgrade")["processes"]]
        wait_for(lambda: count_rings() == listed.count(("program", agents_have.name)), what="their rings")

        def reads_on_copies():
            return sum(self.metric(machine, "reads_on_copies_total") for machine in range(2))

        def reads_by_itself():
            assert terminal.run('set x=0 xecute "for i=1:1:1E5 set x=x+^Constant" write x') == "100000"
            return reads_on_copies() > before + 1E6

        terminal = next(terminal for terminal, release in self.terminals if release is not agents_have)
        before = reads_on_copies()
        wait_for(reads_by_itself, what="reads on copies")

    def metric(self, machine, start):
        """The sum of an agent's samples whose names start so."""
        with urllib.request.urlopen(f"http://127.0.0.1:{self._metrics_port + machine}/metrics") as page:
            lines = page.read().decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith("larch_" + start))

    @staticmethod
    def restart(process, release):
        process.argv[0] = str(release.program)
        process.restart()

    def move(self, process, release):
        """One step of docs/upgrades.md."""
        self.restart(process, release)
        if process in self.cluster.agents:
            machine = self.cluster.agents.index(process)
            release.install_in(self._prefix(machine))
            self.log_in(machine, release)
        self.cluster.admin("status", "--wait", 60, "--all", program=release.program)
        self.await_work()

    def finish(self):
        """Checks all that the programs did. Returns the longest that an action took, in seconds."""
        self.cluster.client("set", "^Stop", 1)
        wait_for(lambda: len(self.nodes("^Longest")) == self.workers, what="the workers to end")
        done = {key: int(count) for key, count in self.nodes("^Done").items()}
        assert int(self.cluster.client("get", "^Count")) == sum(done.values())
        by_m = sum(count for key, count in done.items() if '"M"' in key)
        assert self.nodes("^Pair") == {"^Pair(1)": str(by_m), "^Pair(2)": str(-by_m)}
        for program in self._programs:
            program.stop()
        records = list(self.folder.glob("*.record"))
        logs = self.cluster.folder.glob("server-*.log")
        subprocess.run([BUILD / "rig_check", "--upgrade", *records, *logs], check=True)
        wait_for(lambda: all(each["program"] != "rig_record" for each in self.cluster.listing("sessions")))
        abandoned = sum(record.read_text().split().count("abandon") for record in records)
        assert self.cluster.status()["servers"][self.cluster.leader().id - 1]["counters"][
            "expired_sessions"] == abandoned, "only those that the recorders give up on purpose may expire"
        return max(map(float, self.nodes("^Longest").values()))
