#!/usr/bin/env python3
"""Measures what each of many M processes costs, when all read one dictionary through one agent.

The processes start one after another. Each reads one node and then the whole dictionary, twice, and stays.
"""

import argparse
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "process"))

from cluster import Cluster, free_ports, larch  # noqa: E402

FILES, FIELDS = 200, 100
PROGRAM = """\
reader set x=^DD(1,1,0) write $zut," ",$$walk," ",$$walk,! read x quit
walk() set start=$zut,(count,file,field)=""
 for  set file=$order(^DD(file)) quit:file=""  do
 . for  set field=$order(^DD(file,field)) quit:field=""  set count=count+($piece(^(field,0),"^")=file)
 zhalt:count'=$zcmdline 1 quit $zut-start
"""


def kibibytes(pid: int, field: str) -> int:
    return int(re.findall(rf"^{field}: +(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text(), re.M)[0])


def metric(port: int, name: str) -> float:
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics") as page:
        return float(re.findall(rf"^larch_{name}\S* (\S+)", page.read().decode(), re.M)[0])


def measure(folder: Path, count: int, readers: list[subprocess.Popen[str]]) -> str:
    ports = free_ports(4)
    cluster = Cluster(folder / "cluster", options=["--metrics", ports])
    try:
        agent = cluster.start().agents[0]
        cluster.client("load", "-", input="".join(
            f'^DD({file},{field},0)="{file}^{os.urandom(40).hex()}"\n'
            for file in range(1, FILES + 1) for field in range(1, FIELDS + 1)))
        exports = larch("gtm-env", "--agent", agent.socket, folder / "gtm").stdout
        listed = subprocess.check_output(["sh", "-c", exports + "env -0"], text=True)
        environment = dict(variable.split("=", 1) for variable in listed.split("\0")[:-1])
        mumps = environment["gtm_dist"] + "/mumps"
        (folder / "reader.m").write_text(PROGRAM)
        subprocess.run([mumps, "reader.m"], env=environment, cwd=folder, check=True)
        times = []
        for _ in range(count):
            started = time.time()
            reader = subprocess.Popen([mumps, "-run", "reader", str(FILES * FIELDS)], env=environment,
                                      cwd=folder, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            readers.append(reader)
            assert reader.stdout
            first_read, first_walk, second_walk = map(int, reader.stdout.readline().split())
            times.append((first_read / 1e3 - started * 1e3, first_walk / 1e3, second_walk / 1e3))
        cells = [f"{metric(ports + 3, name) / 1024:,.0f}" for name in ["fill_bytes", "copy_bytes"]]
        cells += [f"{statistics.median(kibibytes(each.pid, field) for each in readers):,.0f}"
                  for field in ["Anonymous", "Pss"]]
        cells += [f"{statistics.median(column):.1f}" for column in zip(*times)]
        return f"| {count} | {' | '.join(cells)} |"
    finally:
        for reader in readers:
            reader.communicate("\n")
        cluster.stop()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--processes", type=int, nargs="+", default=[1, 20, 500])
    print("| Processes | Fetched, KiB | Copied, KiB | Private, KiB each | PSS, KiB each "
          "| Start to first read, ms | First walk, ms | Second walk, ms |\n|" + "---:|" * 8)
    for count in parser.parse_args().processes:
        with tempfile.TemporaryDirectory(prefix="gtm-") as folder:
            print(measure(Path(folder).resolve(), count, []), flush=True)


if __name__ == "__main__":
    main()
