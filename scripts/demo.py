"""Runs an unmodified M program and the clinic workload on a local cluster, and kills the leader midway."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

LARCH = os.environ.get("LARCH_BINARY", "build/larch")
ROUTINE = Path(__file__).with_name("orders.m")
CLERKS = 8
SECONDS = 16
WARM_UP = 2
# The whole network's peak, or as much of it as this machine's cores carry beside three servers.
SHARE = min(1.0, len(os.sched_getaffinity(0)) / 16)
LOAD = ["--sessions", f"{6000 * SHARE:.0f}", "--rate", f"{80000 * SHARE:.0f}", "--seconds", str(SECONDS),
        "--warm-up", str(WARM_UP)]


def announce(step: str) -> None:
    print(f"\n== {step}", flush=True)


def free_port() -> int:
    """The first of three."""
    for first in range(7400, 8400, 3):
        try:
            for port in range(first, first + 3):
                socket.create_server(("127.0.0.1", port)).close()
            return first
        except OSError:
            continue
    sys.exit("no free ports from 7400 to 8400")


def kill_leader(folder: Path) -> None:
    leader = json.loads(subprocess.check_output([LARCH, "status", "--dir", folder, "--json"]))["leader"]
    servers = json.loads((folder / "cluster.json").read_text())["servers"]
    announce(f"kill -9 of the leader, server {leader}")
    os.kill(next(server["pid"] for server in servers if server["id"] == leader), signal.SIGKILL)


def m_environment(agent: str, folder: Path) -> dict[str, str]:
    exports = subprocess.check_output([LARCH, "gtm-env", "--agent", agent, folder], text=True)
    variables = subprocess.check_output(["sh", "-c", exports + "env -0"], text=True).split("\0")[:-1]
    return dict(variable.split("=", 1) for variable in variables)


def start_m(entry: str, environment: dict[str, str], folder: Path) -> subprocess.Popen[bytes]:
    """Runs in a new folder, and prints to `output` there."""
    folder.mkdir()
    shutil.copy(ROUTINE, folder)
    with (folder / "output").open("w") as output:
        return subprocess.Popen([f"{environment['gtm_dist']}/mumps", "-run", entry], cwd=folder,
                                env={**environment, "gtmroutines": "."}, stdin=subprocess.DEVNULL,
                                stdout=output)


def numbers_printed(folder: Path, pattern: str) -> list[int]:
    return sorted(int(line) for path in folder.glob(f"{pattern}/output") for line in path.read_text().split())


def run_clinic(folder: Path) -> bool:
    clinic = [LARCH, "bench", "clinic", "--dir", str(folder), *LOAD]
    announce("Beside them: larch " + " ".join(clinic[1:]))
    with subprocess.Popen(clinic, stderr=subprocess.PIPE, text=True) as workload:
        for line in workload.stderr or ():
            print(line, end="", flush=True)
            if line == "running\n":
                time.sleep(WARM_UP + SECONDS / 2)
                if workload.poll() is not None:
                    sys.exit("the workload ended before the leader could be killed")
                kill_leader(folder)
    return workload.returncode == 0


def show(folder: Path, cleanup: ExitStack) -> int:
    subprocess.run([LARCH, "status", "--dir", folder], check=True)
    agents = [agent["socket"] for agent in json.loads((folder / "cluster.json").read_text())["agents"]]
    environments = [m_environment(agent, folder / f"gtm-{n}") for n, agent in enumerate(agents)]
    announce(f"{CLERKS} GT.M processes run this program, which knows nothing of Larch")
    print(ROUTINE.read_text(), end="")
    clerks = [start_m("orders", environments[n % len(agents)], folder / f"clerk-{n}") for n in range(CLERKS)]
    for clerk in clerks:
        cleanup.callback(clerk.kill)
    passed = run_clinic(folder)
    subprocess.run([LARCH, "set", "^STOP", "1", "--agent", agents[0]], check=True)
    if any([clerk.wait() for clerk in clerks]):
        sys.exit("an M process failed")
    start_m("stored^orders", environments[0], folder / "audit").wait()
    told, stored = numbers_printed(folder, "clerk-*"), numbers_printed(folder, "audit")
    announce(f"The M clerks were told of {len(told)} orders, and the charts hold {len(stored)}")
    passed &= bool(told) and told == stored == list(range(1, len(told) + 1))
    announce("The cluster afterwards")
    subprocess.run([LARCH, "status", "--dir", folder], check=False)
    announce("Every check passed: nothing was lost or doubled" if passed else "THE WORKLOAD FAILED")
    return 0 if passed else 1


def main() -> int:
    # Not /tmp, which may be in memory, where a sync costs nothing.
    with tempfile.TemporaryDirectory(prefix="larch-demo-", dir="/var/tmp") as folder:
        announce("Starting three servers and two agents")
        command = [LARCH, "up", "--dir", folder, "--agents", "2", "--port", str(free_port()),
                   "--memory", "512MiB", "--witness", f"{folder}/witness"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up, ExitStack() as cleanup:
            cleanup.callback(up.terminate)
            if up.stdout and up.stdout.readline() == "ready\n":
                return show(Path(folder), cleanup)
    return 1


if __name__ == "__main__":
    sys.exit(main())
