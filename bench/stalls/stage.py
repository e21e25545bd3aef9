"""What each case works with: a fresh cluster, and a bystander whose waits are the result."""

import json
import os
import select
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
AFTERMATH = 1.0  # Seconds. A wait is seen when it ends, and work may be left over when a case returns.
CASES: dict[str, "Case"] = {}


@dataclass
class Scene:
    """One watched stretch of a case."""

    name: str
    allowance_ms: float  # What the bystander's link needs, beyond the limit on its waits.
    figures: dict[str, float] = field(default_factory=dict)
    failures: list[str] = field(default_factory=list)
    seconds: float = 0
    calls: int = 0
    median_ms: float = 0
    p99_ms: float = 0
    longest_ms: float = 0
    elections: int = 0


class Stage:
    """Sizes are multiplied by `scale`. The case has the first agent, and the bystander the last."""

    def __init__(self, build: Path, folder: Path, port: int, scale: float, cleanup: ExitStack) -> None:
        self.build = build
        self.folder = folder
        self.port = port
        self.scale = scale
        self.cleanup = cleanup
        self.scenes: list[Scene] = []
        self.agents: list[str] = []  # Their sockets.
        self.manifest: Any = None  # cluster.json

    def scaled(self, size: int, most: int = sys.maxsize) -> int:
        return max(1, min(round(size * self.scale), most))

    def start(self, *options: object, agents: int = 2) -> None:
        """Starts the cluster. `options` are more words for `larch up`."""
        up = self.spawn(self.build / "larch", "up", "--dir", self.folder, "--port", self.port,
                        "--agents", agents, "--witness", self.folder / "witness", *options)
        await_line(up, "ready")
        self.manifest = json.loads((self.folder / "cluster.json").read_text())
        self.agents = [agent["socket"] for agent in self.manifest["agents"]]

    def spawn(self, *words: object) -> "subprocess.Popen[str]":
        """A process with pipes, which ends with the case."""
        environment = {**os.environ, "PYTHONPATH": str(self.build / "python")}
        process = self.cleanup.enter_context(subprocess.Popen(
            list(map(str, words)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment))
        self.cleanup.callback(process.terminate)
        return process

    def admin(self, *words: object, check: bool = True) -> str:
        argv = [self.build / "larch", *words, "--dir", self.folder]
        done = subprocess.run(list(map(str, argv)), capture_output=True, text=True)
        if check and done.returncode != 0:
            raise RuntimeError(f"larch {words[0]}: {done.stderr.strip()}")
        return done.stdout

    def status(self) -> Any:
        return json.loads(self.admin("status", "--json", check=False))

    def restart(self, server: Any) -> None:
        """Crashes a server of the manifest, starts it again, and waits until it has caught up."""
        handle = os.pidfd_open(server["pid"])
        signal.pidfd_send_signal(handle, signal.SIGKILL)
        select.select([handle], [], [])
        os.close(handle)
        server["pid"] = self.spawn("sh", "-c", 'exec "$@" 2>>"$0"', self.folder / "restarted.log",
                                   *server["argv"]).pid
        self.admin("status", "--wait", 600)

    def term(self) -> int:
        return int(max(server.get("term") or 0 for server in self.status()["servers"]))

    @contextmanager
    def watch(self, name: str, *, agent: str | None = None, allowance_ms: float = 0,
              elections: int = 0) -> Iterator[Scene]:
        """Runs the bystander beside the block, which may cause that many elections."""
        scene = Scene(name, allowance_ms)
        self.scenes.append(scene)
        bystander = self.spawn(sys.executable, HERE / "bystander.py", agent or self.agents[-1])
        await_line(bystander, "ready")
        term, began = self.term(), time.monotonic()
        try:
            yield scene
        finally:
            scene.seconds = time.monotonic() - began
            time.sleep(AFTERMATH)
            felt = json.loads(bystander.communicate()[0])
            scene.calls, scene.median_ms, scene.p99_ms, scene.longest_ms = felt["waits"]
            scene.failures += felt["failures"]
            scene.elections = self.term() - term
            if scene.elections > elections:
                scene.failures.append("the leader changed without cause")


Case = Callable[[Stage], None]


def case(function: Case) -> Case:
    """Registers a case under its function's name. It raises an exception at a wrong answer."""
    CASES[function.__name__] = function
    return function


def await_line(process: "subprocess.Popen[str]", line: str, seconds: float = 600) -> None:
    assert process.stdout
    if not select.select([process.stdout], [], [], seconds)[0] or process.stdout.readline() != line + "\n":
        raise RuntimeError(f"{process.args!r} never said {line!r}")


def percentile(ordered: Sequence[float], percent: float) -> float:
    return ordered[min(len(ordered) - 1, int(len(ordered) * percent / 100))] if ordered else 0
