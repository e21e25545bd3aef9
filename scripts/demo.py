"""Runs the clinic workload on a local cluster, and kills the leader midway."""

import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

LARCH = os.environ.get("LARCH_BINARY", "build/larch")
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


def show(folder: Path) -> int:
    subprocess.run([LARCH, "status", "--dir", folder], check=True)
    clinic = [LARCH, "bench", "clinic", "--dir", str(folder), *LOAD]
    announce("larch " + " ".join(clinic[1:]))
    with subprocess.Popen(clinic, stderr=subprocess.PIPE, text=True) as workload:
        for line in workload.stderr or ():
            print(line, end="", flush=True)
            if line == "running\n":
                time.sleep(WARM_UP + SECONDS / 2)
                if workload.poll() is not None:
                    sys.exit("the workload ended before the leader could be killed")
                kill_leader(folder)
    announce("The cluster afterwards")
    subprocess.run([LARCH, "status", "--dir", folder], check=False)
    passed = workload.returncode == 0
    announce("Every check passed: nothing was lost or doubled" if passed else "THE WORKLOAD FAILED")
    return workload.returncode


def main() -> int:
    # Not /tmp, which may be in memory, where a sync costs nothing.
    with tempfile.TemporaryDirectory(prefix="larch-demo-", dir="/var/tmp") as folder:
        announce("Starting three servers and two agents")
        command = [LARCH, "up", "--dir", folder, "--agents", "2", "--port", str(free_port()),
                   "--memory", "512MiB", "--witness", f"{folder}/witness"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
            try:
                return show(Path(folder)) if up.stdout and up.stdout.readline() == "ready\n" else 1
            finally:
                up.terminate()


if __name__ == "__main__":
    sys.exit(main())
