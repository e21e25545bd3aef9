#!/usr/bin/env python3
"""Runs the clinic on a database far larger than memory, then restarts and rebuilds a follower."""

import argparse
import json
import re
import shutil
import subprocess
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path
from typing import Any

METRICS_OFFSET = 10


class Experiment:
    def __init__(self, options: argparse.Namespace, cleanup: ExitStack) -> None:
        self.options = options
        self.cleanup = cleanup
        up = self.start("up", "--memory", options.memory, "--page-cache", "false", "--port", options.port,
                        "--metrics", options.port + METRICS_OFFSET)
        assert up.stdout is not None and up.stdout.readline() == "ready\n"
        manifest = json.loads((options.dir / "cluster.json").read_text())
        self.servers = {server["id"]: server for server in manifest["servers"]}

    def spawn(self, argv: list[Any]) -> "subprocess.Popen[str]":
        process = self.cleanup.enter_context(
            subprocess.Popen(list(map(str, argv)), stdout=subprocess.PIPE, text=True))
        self.cleanup.callback(process.terminate)
        return process

    def start(self, *arguments: Any) -> "subprocess.Popen[str]":
        return self.spawn([self.options.larch, *arguments, "--dir", self.options.dir])

    def output(self, *arguments: Any) -> str:
        return self.start(*arguments).communicate()[0]

    def clinic(self, phase: str, seconds: float = 1) -> "subprocess.Popen[str]":
        return self.start("bench", "clinic", "--phase", phase, "--patients", self.options.patients,
                          "--seconds", seconds, "--rate", self.options.rate, "--sessions", 1500)

    def metric(self, server: int, name: str) -> float:
        url = f"http://127.0.0.1:{self.options.port + METRICS_OFFSET + server - 1}/metrics"
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as page:
            return float(re.findall(rf"^\w*{name} (\S+)", page.read().decode(), re.MULTILINE)[0])

    def report_stores(self) -> None:
        for number, server in self.servers.items():
            peak = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{server['pid']}/status").read_text())[0]
            print(f"server {number}: {self.metric(number, 'store_file_bytes') / 1e6:.0f} MB of tables,",
                  f"backlog {self.metric(number, 'compaction_backlog_bytes') / 1e6:.0f} MB,",
                  f"peak resident {int(peak) * 1024 / 1e6:.0f} MB,",
                  f"longest write {self.metric(number, 'longest_write_us') / 1e3:.0f} ms,",
                  f"{self.metric(number, 'writes_over_100_ms'):.0f} over 100 ms", flush=True)

    def crash_and_start(self, number: int, wipe: bool) -> float:
        """Returns the seconds until the server is verified and has caught up."""
        server = self.servers[number]
        subprocess.run(["kill", "-KILL", str(server["pid"])], check=True)
        time.sleep(1)
        if wipe:
            shutil.rmtree(server["data"])
        began = time.monotonic()
        server["pid"] = self.spawn(server["argv"]).pid
        while True:
            found = next(one for one in self.status()["servers"] if one["id"] == number)
            if found["verified"] and found["lag"] is not None and found["lag"] < 1000:
                return time.monotonic() - began
            time.sleep(0.05)

    def status(self) -> Any:
        return json.loads(self.output("status", "--json"))

    def run(self) -> None:
        self.clinic("load").communicate()
        self.report_stores()
        print(self.clinic("run", self.options.seconds).communicate()[0])
        self.report_stores()

        follower = min(set(self.servers) - {self.status()["leader"]})
        load = self.clinic("run", self.options.rebuild_seconds)
        time.sleep(5)
        print(f"restart after a crash: {self.crash_and_start(follower, wipe=False):.1f} s")
        seconds = self.crash_and_start(follower, wipe=True)
        megabytes = self.metric(follower, "store_file_bytes") / 1e6
        print(f"rebuild: {seconds:.1f} s, {megabytes / seconds:.0f} MB/s; the clinic meanwhile:")
        print(load.communicate()[0])
        began = time.monotonic()
        print(self.output("verify"), f"took {time.monotonic() - began:.0f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--larch", default="build/larch")
    parser.add_argument("--dir", type=Path, required=True, help="for the cluster; it is left behind")
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--memory", default="128MiB")
    parser.add_argument("--patients", type=int, default=700_000, help="each takes about 6 KB")
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--rebuild-seconds", type=int, default=60, help="of load during the rebuild")
    with ExitStack() as cleanup:
        Experiment(parser.parse_args(), cleanup).run()


if __name__ == "__main__":
    main()
