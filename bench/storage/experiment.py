"""A three-server cluster on this machine, whose servers can be measured, crashed and started again."""

import argparse
import json
import re
import shutil
import subprocess
import sys
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path
from typing import Any, NoReturn

METRICS_OFFSET = 10
CAUGHT_UP_ENTRIES = 1000
LOG_LINES_SHOWN = 15


def parser_for(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--larch", default="build/larch")
    parser.add_argument("--dir", type=Path, required=True, help="for the cluster; it is left behind")
    parser.add_argument("--port", type=int, default=7400, help="the first of 20")
    return parser


class Experiment:
    def __init__(self, options: argparse.Namespace, cleanup: ExitStack, *settings: Any) -> None:
        self.options = options
        self.cleanup = cleanup
        up = self.start("up", "--port", options.port, "--metrics", options.port + METRICS_OFFSET, *settings)
        if up.stdout is None or up.stdout.readline() != "ready\n":
            self.fail("the cluster didn't start")
        manifest = json.loads((options.dir / "cluster.json").read_text())
        self.servers = {server["id"]: server for server in manifest["servers"]}
        self.socket = manifest["agents"][0]["socket"]

    def spawn(self, argv: list[Any]) -> "subprocess.Popen[str]":
        process = self.cleanup.enter_context(
            subprocess.Popen(list(map(str, argv)), stdout=subprocess.PIPE, text=True))
        self.cleanup.callback(process.terminate)
        return process

    def start(self, *arguments: Any) -> "subprocess.Popen[str]":
        return self.spawn([self.options.larch, *arguments, "--dir", self.options.dir])

    def fail(self, reason: str) -> NoReturn:
        for log in sorted(self.options.dir.glob("*.log")):
            print(f"{log} ends:", *log.read_text().splitlines()[-LOG_LINES_SHOWN:], sep="\n", file=sys.stderr)
        sys.exit(reason)

    def result(self, process: "subprocess.Popen[str]") -> str:
        """What the process printed. If it failed, so does the experiment."""
        printed = process.communicate()[0]
        if process.returncode != 0:
            self.fail(f"{printed}{process.args!r} ended with code {process.returncode}")
        return printed

    def status(self) -> Any:
        # Its exit code is no failure here, since servers are crashed on purpose.
        return json.loads(self.start("status", "--json").communicate()[0])

    def store(self, server: int) -> dict[str, float]:
        """The server's metrics about its store."""
        url = f"http://127.0.0.1:{self.options.port + METRICS_OFFSET + server - 1}/metrics"
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as page:
            found = re.findall(r"^\w*?store_(\w+) (\S+)", page.read().decode(), re.MULTILINE)
        return {name: float(value) for name, value in found}

    def report_stores(self) -> None:
        for number, server in self.servers.items():
            peak = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{server['pid']}/status").read_text())[0]
            store = self.store(number)
            print(f"server {number}: {store['file_bytes'] / 1e6:.0f} MB of tables,",
                  f"backlog {store['compaction_backlog_bytes'] / 1e6:.0f} MB,",
                  f"peak resident {int(peak) * 1024 / 1e6:.0f} MB,",
                  f"longest write {store['longest_write_us'] / 1e3:.0f} ms,",
                  f"{store['writes_over_100_ms']:.0f} over 100 ms", flush=True)

    def crash(self, *numbers: int, wipe: bool = False) -> None:
        for number in numbers:
            subprocess.run(["kill", "-KILL", str(self.servers[number]["pid"])], check=True)
        time.sleep(1)
        if wipe:
            for number in numbers:
                shutil.rmtree(self.servers[number]["data"])

    def start_again(self, *numbers: int) -> float:
        """Returns the seconds until the servers are verified and have caught up."""
        began = time.monotonic()
        for number in numbers:
            self.servers[number]["pid"] = self.spawn(self.servers[number]["argv"]).pid
        while not all(one["verified"] and one["lag"] is not None and one["lag"] < CAUGHT_UP_ENTRIES
                      for one in self.status()["servers"] if one["id"] in numbers):
            time.sleep(0.05)
        return time.monotonic() - began
