"""The databases on which M programs are compared: a local file, GT.M's own server GT.CM, and Larch.

The same relay delays every byte between machines for all. Only Larch waits for a disk, as the others keep no
journal. GT.CM listens on every interface with no authentication, so everything runs in a network namespace.
"""

import contextlib
import os
import re
import signal
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator, Sequence

from gtm_files import Environment, LocalFile, make_directory
from machines import LINK_MS, Machines, pinned, run, wait_until
from systems import Larch, Programs

BUILD = Path(__file__).resolve().parents[1] / "build"
WAYS_HELP = "`file`, `gtcm`, or the `larch` program of any build, which options for `gtm-env` may follow"


def enter_private_network() -> None:
    own = os.readlink("/proc/self/ns/net")
    if os.environ.setdefault("LARCH_OUTER_NETWORK", own) == own:
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv])
    run(["ip", "link", "set", "lo", "up"])


@dataclass(frozen=True)
class Network:
    tools: Path = BUILD  # The build that has delay-relay and peer-bench.
    link_ms: int = LINK_MS  # Or 0, for no relay.
    clients: int = 1
    link_kbit: int = 0  # A second towards a client, or 0 for no limit.


@dataclass(frozen=True)
class Database:
    cluster: Larch  # Without a `file`, it holds the data. Otherwise only its trip servers run.
    file: LocalFile | None
    environments: list[Environment]  # Of M processes, on each client machine.

    def load(self, zwr: Path) -> None:
        if self.file:
            self.file.load(zwr)
        else:
            run([self.cluster.programs.larch, "load", "--agent", self.spare_socket, zwr])

    def extract(self, zwr: Path) -> None:
        if self.file:
            self.file.extract(zwr)
        else:
            zwr.write_text(run([self.cluster.programs.larch, "extract", "--agent", self.spare_socket],
                               encoding="latin-1"), encoding="latin-1")

    @property
    def spare_socket(self) -> Path:
        """Of an agent that no M process uses, so that loading warms no cache."""
        return self.cluster.socket(len(self.environments))


@contextlib.contextmanager
def started(way: str, network: Network, gtm_options: Sequence[str] = ()) -> Iterator[Database]:
    way, *own_options = re.split(" (?=--)", way)
    gtm_options = [*gtm_options, *own_options]
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        tools = network.tools.resolve()
        machines = (Machines(folder, tools / "delay-relay", network.link_ms, network.link_kbit)
                    if network.link_ms else Machines(folder, None))
        stack.callback(machines.close)
        cluster = Larch(machines, Programs(tools, Path(way).resolve(), tools / "peer-bench"))
        cluster.start_trip_servers()
        if way in ("file", "gtcm"):
            file = LocalFile(folder / "file")
            environment = _serve(file, machines, stack) if way == "gtcm" else file.environment
            machines.start_network()
            yield Database(cluster, file, [environment] * network.clients)
        else:
            cluster.agent_count = network.clients + 1
            cluster.start()
            with ThreadPoolExecutor(8) as pool:
                environments = list(
                    pool.map(lambda agent: _gtm_env(cluster, agent, gtm_options), range(network.clients)))
            yield Database(cluster, None, environments)


def _gtm_env(cluster: Larch, agent: int, options: Sequence[str]) -> Environment:
    exports = run([
        cluster.programs.larch, "gtm-env", "--agent", cluster.socket(agent), *options,
        cluster.folder / f"gtm-{agent}"
    ])
    return {**environment_after(exports), "gtm_tmp": str(cluster.folder)}


def environment_after(exports: str) -> Environment:
    variables = run(["sh", "-c", exports + "env -0"]).split("\0")[:-1]
    return dict(text.split("=", 1) for text in variables)


def _serve(file: LocalFile, machines: Machines, stack: contextlib.ExitStack) -> Environment:
    port, log = machines.ports()[0], machines.folder / "gtcm.log"
    server = [f"{file.environment['gtm_dist']}/gtcm_gnp_server", f"-service={port.own}", f"-log={log}"]
    run(pinned(machines.cores.servers[0], server), env=file.environment, cwd=machines.folder)

    def daemon() -> list[str]:
        return re.findall(r"pid : (\d+)", log.read_text())

    wait_until("GT.CM", daemon)
    stack.callback(os.kill, int(daemon()[0]), signal.SIGTERM)
    return {
        **make_directory(machines.folder / "client", f"0:{file.path}"), "GTCM_0": f"[127.0.0.1]:{port.far}"
    }
