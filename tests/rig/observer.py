#!/usr/bin/env python3
"""Watches the output, files and sockets of M programs that make runs, while faults are made.

Whatever a program tells must be in the database at that moment and at the end, each program's writes must
be a prefix of those that it made, and no write that anybody saw may be lost.
"""

import collections
import contextlib
import itertools
import os
import re
import selectors
import shlex
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / path) for path in ["process", "process/gateways"]]

from cluster import larch  # noqa: E402
from nemesis import ESCROW_FAULTS, LANES  # noqa: E402
from omi_client import Agent  # noqa: E402
from rig import RELAYS  # noqa: E402
from small_run import make_faults, run_on_three_servers  # noqa: E402

FAULTS = [*LANES["servers"], *LANES["network"], *LANES["clients"], *ESCROW_FAULTS]
# How a program may end, beside halting and being killed.
LOST_SESSION = re.compile("%LARCH-E-EXPIRED|%LARCH-F-SETUP.*(expired|lease)")


class Testimony:
    """What has been told or seen, as the least that the database must hold."""

    def __init__(self):
        self.counts = collections.Counter()
        self.wrote = {}  # By program: the last round that it said was done.
        self.seen = {}  # By program: its last round that another session has read.
        self.turns = {}
        self.halted = set()
        self.complaints = []
        self._unchecked = {}
        self._mutex = threading.Lock()

    def hear(self, way, news):
        with self._mutex:
            self.counts[f"told_by_{way}"] += 1
            for kind, subject, value in (item.split(".") for item in news.split("_")):
                if kind == "wrote":
                    self.wrote[subject] = max(self.wrote.get(subject, 0), int(value))
                    self._unchecked[subject] = max(self._unchecked.get(subject, (0, "")), (int(value), way))
                elif kind == "saw":
                    self.seen[subject] = max(self.seen.get(subject, 0), int(value))
                elif self.turns.setdefault(subject, value) != value:
                    self.complaints.append(f"BROKEN locks-never-overlap: two programs had turn {subject}")

    def take_unchecked(self):
        with self._mutex:
            unchecked, self._unchecked = self._unchecked, {}
        return unchecked


class Program:
    """One terminal. Each start is a new process, with a new id. The nemesis takes it for a recorder."""

    _ids = itertools.count(1)

    def __init__(self, agent, exports, folder, listener):
        self._agent = agent
        self._command = f'{exports}LARCH_RUN_LOG=runs exec "$gtm_dist/mumps" -run telling'
        self._folder = folder
        self._listener = listener
        self._mutex = threading.RLock()
        self._process = None
        self.id = None

    def __repr__(self):
        return f"program-{self.id}"

    def start(self):
        with self._mutex:
            self.id = str(next(self._ids))
            with (self._folder / f"errors-{self.id}").open("w") as errors:
                self._process = subprocess.Popen(
                    f"{self._command} {self.id} {self._listener.port}", shell=True, cwd=self._folder,
                    stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=errors)
            self._listener.follow(self._process.stdout, "output")

    def pause(self):
        self._signal(signal.SIGSTOP)

    def resume(self):
        self._signal(signal.SIGCONT)

    def kill(self):
        with self._mutex:
            if self._process:
                self._process.kill()
                self._process.wait()
            self._process = None

    def restart_if_ended(self, testimony):
        with self._mutex:
            if not self._process or self._process.poll() is None:
                return
            code, errors = self._process.returncode, (self._folder / f"errors-{self.id}").read_text()
            testimony.counts["halts" if code == 0 else "sessions_lost"] += 1
            if code == 0:
                testimony.halted.add(self.id)
            elif code != 3 and not LOST_SESSION.search(errors):  # With 3, its output has the error.
                testimony.complaints.append(f"BROKEN fitting-answers: {self} exited with {code}: {errors}")
            self.start()

    def _signal(self, number):
        with self._mutex:
            if self._process:
                self._process.send_signal(number)


class Listener:
    """Reads the programs' output, sockets and files. It shares nothing with them but those."""

    def __init__(self, folder, testimony):
        self._folder = folder
        self.testimony = testimony
        self._server = socket.create_server(("127.0.0.1", 0))
        self.port = self._server.getsockname()[1]
        self._selector = selectors.DefaultSelector()
        self._selector.register(self._server, selectors.EVENT_READ)
        self._rest = collections.defaultdict(bytes)
        self._offsets = collections.Counter()
        self._next_look = 0

    def follow(self, stream, way):
        self._selector.register(stream, selectors.EVENT_READ, way)

    def listen(self):
        """False if nothing came."""
        events = self._selector.select(0.02)
        for key, _ in events:
            if key.fileobj is self._server:
                self.follow(self._server.accept()[0], "socket")
            elif not self._read_stream(key):
                self._selector.unregister(key.fileobj)
                key.fileobj.close()
        if not events or time.monotonic() > self._next_look:
            self._read_files()
        return bool(events)

    def _read_files(self):
        self._next_look = time.monotonic() + 0.02
        for name in self._folder.glob("name-*"):
            self.testimony.hear("name", name.name.removeprefix("name-"))
            name.unlink()
        for log in self._folder.glob("log-*"):
            if log.stat().st_size > self._offsets[log]:
                data = log.read_bytes()[self._offsets[log]:]
                self._offsets[log] += len(data)
                self._take(log, "file", data)

    def _read_stream(self, key):
        with contextlib.suppress(ConnectionError):
            data = os.read(key.fd, 1 << 16)
            self._take(key.fileobj, key.data, data)
            return bool(data)
        return False

    def _take(self, source, way, data):
        *lines, self._rest[source] = (self._rest[source] + data).split(b"\n")
        for line in filter(None, map(bytes.decode, lines)):
            if not line.startswith("error "):
                self.testimony.hear(way, line)
            elif not LOST_SESSION.search(line):
                self.testimony.complaints.append(f"BROKEN fitting-answers: {line}")


def check_at_once(testimony, port, done):
    """Each read starts after the news that it checks was heard, so it must find what was told."""
    reader = Agent(port)
    reader.socket.settimeout(None)
    reader.connect()
    while not done.wait(0.002):
        for program, (told, way) in testimony.take_unchecked().items():
            # A round's last write is the kill of the mark before its own.
            finished = int(reader.order(["^Mark", program, ""]) or 0)
            testimony.counts["checked_at_once"] += 1
            if finished < told:
                testimony.complaints.append(f"BROKEN told-is-stored: program {program} told of round {told} "
                                            f"by {way}, and the database then had {finished}")
            testimony.hear("reading", f"saw.{program}.{reader.order(['^Work', program, ''], True) or 0}")
    reader.close()


def check_at_end(testimony, agent):
    nodes = collections.defaultdict(lambda: collections.defaultdict(dict))
    text = larch("extract", "--agent", agent.socket, "^Work", "^Mark", "^Turn", "^Done").stdout
    for name, first, second, value in re.findall(r'^\^(\w+)\((\d+)(?:,(\d+))?\)="(.*)"$', text, re.MULTILINE):
        nodes[name][first][int(second or 0)] = value
    for program in {*nodes["Work"], *nodes["Mark"], *testimony.wrote, *testimony.seen}:
        work, marks = list(nodes["Work"][program]), set(nodes["Mark"][program])
        last = len(work)
        prefixes = [{last}] if nodes["Done"][program] else [{last - 1}, {last - 1, last}, {last}]
        if work != list(range(1, last + 1)) or marks not in [rounds - {-1, 0} for rounds in prefixes]:
            yield f"BROKEN writes-are-a-prefix: program {program} has {last} rounds, and the marks {marks}"
        if min(marks, default=0) < testimony.wrote.get(program, 0):
            yield f"BROKEN told-is-stored: program {program} told of round {testimony.wrote[program]}"
        if last < testimony.seen.get(program, 0):
            yield f"BROKEN seen-is-stored: round {testimony.seen[program]} of program {program} is lost"
        testimony.counts["rounds"] += last
    for program in testimony.halted:
        if not nodes["Done"][program]:
            yield f"BROKEN told-is-stored: program {program} halted, and its last write is lost"
    for turn, holder in testimony.turns.items():
        if nodes["Turn"][turn].get(0) != holder:
            yield f"BROKEN told-is-stored: turn {turn} was told by {holder}, and is {nodes['Turn'][turn]}"
    testimony.counts["turns"] = len(testimony.turns)


def make_programs(bed, folder, listener):
    for agent, number in itertools.product(bed.agents, range(2)):
        home = bed.folder / f"{agent}-gtm-{number}"
        exports = larch("gtm-env", "--agent", agent.socket, *["--reopen"] * number, home).stdout
        yield Program(agent, exports, folder, listener)
    subprocess.run(f'{exports}"$gtm_dist/mumps" {shlex.quote(str(RELAYS / "telling.m"))}', shell=True,
                   cwd=folder, check=True)


def observe(options, bed):
    testimony, done, folder = Testimony(), threading.Event(), bed.folder / "programs"
    folder.mkdir()
    listener = Listener(folder, testimony)
    programs = list(make_programs(bed, folder, listener))

    def listen():
        while listener.listen() or not done.is_set():
            for program in programs:
                program.restart_if_ended(testimony)

    with ThreadPoolExecutor() as pool:
        watchers = [pool.submit(listen),
                    pool.submit(check_at_once, testimony, bed.agents[0].omi_port, done)]
        try:
            for program in programs:
                program.start()
            testimony.counts.update(make_faults(options, bed, programs))
        except BaseException:
            bed.stop()  # Ends the reader's wait.
            raise
        finally:
            for program in programs:
                program.kill()
            done.set()
        for watcher in watchers:
            watcher.result()
    complaints = [*testimony.complaints, *check_at_end(testimony, bed.agents[0])]
    assert not complaints, "\n".join(complaints[:20])
    tries = (folder / "runs").read_text("latin-1")
    assert "applied" in tries and not re.search("not_begun .* as (?!the process is ending)", tries), "no runs"
    bed.check_logs()
    print("PASSED", *(f"{name}={count}" for name, count in sorted(testimony.counts.items())))


def main():
    sys.setswitchinterval(0.0002)  # The proxies share this interpreter.
    return run_on_three_servers(__doc__, FAULTS, observe)


if __name__ == "__main__":
    sys.exit(main())
