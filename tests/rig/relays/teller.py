#!/usr/bin/env python3
"""Makes contending transactions, runs and plain calls, from Python, M and C++, recorded for serial_order.py.

A path is the name of a global and any subscripts. The cell's number goes between the two.
"""

import contextlib
import json
import os
import re
import shlex
import signal
import subprocess
import sys
import threading
import time
from random import Random

import larch

GLOBALS = ["Busy", "Quiet", "Still"]  # Written less and less, so that the last is mostly read from caches.
BULK = 4200  # Updates, which is too many for one request.
# Each step that uses this node locks it, and leaves it empty. So a value there is half-done work.
GUARD = ["Guard"]
CALM = ["Calm", 1]  # In a cell of its own. It is nearly always cached when another agent writes it.
CELL_SECONDS, CELLS_AT_ONCE = 2, 3
LOST_SESSION = re.compile("%LARCH-E-EXPIRED|%LARCH-F-SETUP.*(expired|lease)")

stopping = threading.Event()


class Refused(Exception):
    """The step changed nothing."""


class Lost(Exception):
    """The session is gone, and the step may have applied."""


def ref_of(cell, path):
    return (path[0], cell, *path[1:])


class PythonSession:
    kinds = {"python_plain": 3, "python_block": 2, "python_transact": 5, "python_locked": 1}

    def __init__(self, socket):
        self._db = larch.connect(socket, timeout=None)

    def close(self):
        with contextlib.suppress(larch.Expired):
            self._db.close()

    def run(self, kind, cell, calls, naps, stall):
        """Returns the answers, and the number of tries."""
        tries = []

        def work(_block=None):
            tries.append([])
            for call, nap in zip(calls, naps):
                tries[-1].append(self._call(cell, *call))
                time.sleep(nap)
            time.sleep(stall * (len(tries) == 2))

        try:
            if kind == "python_transact":
                self._db.transact(work)
            elif kind == "python_locked":
                with self._db.lock(ref_of(cell, GUARD)):
                    work()
            else:
                with self._db.atomic() if kind == "python_block" else contextlib.nullcontext():
                    work()
        except larch.Retryable as error:
            raise Refused from error
        return tries[-1], len(tries)

    def _call(self, cell, verb, path, word=None):
        db, ref = self._db, ref_of(cell, path)
        match verb:
            case "get" | "probe":
                value = db.get(ref)
                return value and int(value)
            case "order":
                return db.order(ref, word < 0)
            case "walk":
                return [[*key[2:], int(value)] for key, value in db.walk(ref)]
            case "fill":
                return db[ref].update(dict.fromkeys(range(1, BULK + 1), word))
            case "merge":
                return db.merge(ref, ref_of(cell, word))
        return getattr(db, verb)(ref, *[word] * (word is not None))


class MSession:
    kinds = {"m_plain": 1, "m_tstart": 4, "m_locked": 1}
    CODE = {"get": "do tell($get({0}))", "probe": "do tell($get({0}))", "data": "do tell($data({0}))",
            "order": "do tell($order({0},{1}))", "walk": "do tell($$walk($name({0})))",
            "increment": "do tell($increment({0},{1}))", "add": 'if $increment({0},{1}) do tell("")',
            "set": 'set {0}={1} do tell("")', "kill": 'kill {0} do tell("")',
            "zkill": 'zkill {0} do tell("")', "merge": 'merge {0}={1} do tell("")',
            "fill": f'xecute "for n=1:1:{BULK} set @$name({{0}})@(n)={{1}}" do tell("")'}

    def __init__(self, command):
        self._process = subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", "sh", "-c", command],  # It is killed with this process.
            text=True, bufsize=1, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    def close(self):
        self._process.communicate()

    def run(self, kind, cell, calls, naps, stall):
        def name(path):
            return f"^{path[0]}({','.join(map(str, [cell, *path[1:]]))})"

        code = " ".join(
            self.CODE[verb].format(name(path), *(map(name, words) if verb == "merge" else words))
            + f" hang {nap:.3f}" * (nap > 0) for (verb, path, *words), nap in zip(calls, naps))
        code += f" hang:tries=2 {stall}" * (stall > 0)
        if kind == "m_locked":
            code = f"lock +{name(GUARD)} {code} lock -{name(GUARD)}"
        return self._exchange(("T" if kind == "m_tstart" else "P") + code)

    def _exchange(self, request):
        with contextlib.suppress(BrokenPipeError):
            os.write(self._process.stdin.fileno(), f"{request}\n".encode())
        said = ""
        for line in self._process.stdout:
            if line.startswith("["):
                tries, answers = json.loads(line)
                return answers, tries
            print(line, end="", file=sys.stderr, flush=True)
            said += line
        assert LOST_SESSION.search(said), "an M program ended"
        raise Lost


class RunSession(MSession):
    """Each step is one run, or is refused."""
    kinds = {"run": 2, "run_guarded": 1}

    def run(self, kind, cell, calls, naps, stall):
        def name(path):
            return ",".join(map(str, ref_of(cell, path)))

        code = " ".join(f"{verb} {name(path)} {name(words[0]) if verb == 'merge' else [*words, 0][0]}"
                        + f" nap - {nap}" * (nap > 0) for (verb, path, *words), nap in zip(calls, naps))
        if kind == "run_guarded":
            code = f"lock {name(GUARD)} 0 {'clock - 0 ' * (len(calls) % 2)}{code} unlock {name(GUARD)} 0"
        answers, tries = self._exchange(code)
        if answers is None:
            raise Refused
        return answers, tries


class Teller:
    """One thread, with one session after another."""

    def __init__(self, record, random):
        self._record = record
        self._random = random

    def work(self, connect, job):
        while not stopping.is_set():
            with contextlib.suppress(Lost, larch.Expired), contextlib.closing(connect()) as session:
                while not stopping.is_set():
                    job(self, session, int(time.monotonic() / CELL_SECONDS) * 10)
                    time.sleep(self._random.uniform(0, 0.004))

    def contend(self, session, first_cell):
        cell = first_cell + self._random.randrange(CELLS_AT_ONCE)
        [kind] = self._random.choices(list(session.kinds), session.kinds.values())
        self.step(session, kind, cell, self._calls(kind, cell))

    def linger(self, session, first_cell):
        """An agent stops fetching a global whose copies don't pay, so this one is mostly read."""
        cell = first_cell + CELLS_AT_ONCE
        self.step(session, "python_block", cell, [["get", CALM]] * 60)
        if self._random.random() < 0.2:
            self.step(session, "python_plain", cell, [["set", CALM, self._random.randrange(1, 10 ** 9)]])

    def step(self, session, kind, cell, calls):
        naps = self._random.choices([0, 0.002, 0.01], [20, 3, 1], k=len(calls))
        # In the second try alone, which then outlasts its claim, so that its guess goes wrong.
        stall = 0.25 * (calls[0] == ["get", ["Busy", 1]] and self._random.random() < 0.25)
        self._note("begin", cell, kind, calls)
        try:
            self._note("ok", *session.run(kind, cell, calls, naps, stall))
        except (Refused, larch.Expired) as error:
            self._note("refused", repr(error.__cause__ or error))
            if isinstance(error, larch.Expired):
                raise

    def _note(self, *event):
        os.write(self._record, json.dumps([time.monotonic(), id(self), *event]).encode() + b"\n")

    def _calls(self, kind, cell):
        if kind.endswith("plain"):
            return [self._plain(kind, cell)]
        if kind.endswith("locked"):  # It doesn't read first, since it may be told of a dead holder.
            return [["set", GUARD, self._random.randrange(1, 10 ** 9)], ["get", GUARD], ["zkill", GUARD]]
        return [["get", GUARD]] * (kind == "run_guarded") + self._transaction(cell)

    def _path(self, cell, weights, depths=(1, 2, 2)):
        """One cell in three has a single busy node, at which claims queue."""
        if cell % 10 == 0 and self._random.random() < 0.7:
            return ["Busy", 1]
        subscripts = [self._random.randint(1, 2) for _ in range(self._random.choice(depths))]
        return [*self._random.choices(GLOBALS, weights), *subscripts]

    def _read(self, cell):
        path = self._path(cell, [1, 1, 1])
        return self._random.choice([
            *[["get", path]] * 3, ["data", path], ["data", path[:-1]], ["walk", path[:-1]],
            ["order", path, 1], ["order", path, -1],
            ["probe", ["Bulk", self._random.choice([1, 2000, BULK])]]])

    def _write(self, cell):
        path, value = self._path(cell, [12, 4, 1]), self._random.randrange(1, 10 ** 9)
        source = [self._random.choice([name for name in GLOBALS if name != path[0]]), path[1]]
        return self._random.choice([
            *[["set", path, value]] * 4, ["increment", path, value], ["add", path, value], ["zkill", path],
            ["kill", path], ["kill", path[:-1]], ["merge", path[:2], source]])

    def _plain(self, kind, cell):
        while True:
            call = self._random.choice([self._read, self._write, self._write])(cell)
            if kind != "m_plain" or call[0] not in ["walk", "merge"]:  # M makes many calls of those.
                return call

    def _transaction(self, cell):
        def some(make, most):
            return [make(cell) for _ in range(self._random.randint(1, most))]

        random, path, value = self._random, self._path(cell, [1, 0, 0]), self._random.randrange(1, 10 ** 9)
        return random.choices([
            [["get", path], ["set", path, value]],
            [["data", ["Busy"]], ["kill", ["Busy", 1]], ["kill", ["Busy", 2]]],  # Conflicts by removals.
            [["walk", [random.choice(GLOBALS[1:])]]] * 12,  # Long enough for a copy to be recalled.
            some(self._read, 2) + some(self._write, 1),  # Write skew and phantoms.
            some(self._read, 3) + some(self._read, 3),
            some(lambda cell: random.choice([self._read, self._write])(cell), 8),
            some(self._read, 2) + some(self._write, 2) + [["fill", ["Bulk"], value]] + some(self._write, 2),
        ], [60, 40, 40, 120, 50, 50, 1])[0]


def main():
    path, seed, socket, *words = sys.argv[1:]
    signal.signal(signal.SIGTERM, lambda *_: stopping.set())
    threading.excepthook = lambda failure: (sys.excepthook(*failure[:3]), os._exit(1))
    record = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    if words[0] == "sweep":
        calls = [*(["walk", [name]] for name in GLOBALS), ["probe", ["Bulk", 1]], ["probe", ["Bulk", BULK]]]
        calls.append(["get", CALM])
        teller, session = Teller(record, Random(seed)), PythonSession(socket)
        for cell in words[1:]:
            teller.step(session, "python_transact", int(cell), calls)
        return
    connects = [lambda: PythonSession(socket)] * 3 + [lambda: MSession(words[0])] * 2
    connects += [lambda: RunSession("exec " + shlex.join([words[1], socket]))]
    jobs = [*((connect, Teller.contend) for connect in connects), (connects[0], Teller.linger)]
    threads = [threading.Thread(target=Teller(record, Random(f"{seed} {path[-15:]} {number}")).work,
                                args=job) for number, job in enumerate(jobs)]
    for thread in threads:
        thread.start()
    while not stopping.is_set():
        time.sleep(0.1)  # A signal that another thread gets wouldn't wake a join.
    for thread in threads:
        thread.join()


if __name__ == "__main__":
    main()
