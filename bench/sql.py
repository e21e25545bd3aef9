#!/usr/bin/env python3
"""Times SQL over a file of records against `larch extract`, and checks each answer."""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "process"))

from cluster import LARCH, Cluster  # noqa: E402
from postgres import Postgres, open_to_postgres  # noqa: E402

TABLES = """
CREATE EXTENSION larch_fdw;
CREATE SERVER larch FOREIGN DATA WRAPPER larch_fdw OPTIONS (agent '{agent}');
CREATE FOREIGN TABLE p (
  ien numeric, name text OPTIONS (node '0', piece '1'),
  sex text OPTIONS (node '0', piece '2', codes 'M:MALE;F:FEMALE'),
  born date OPTIONS (node '0', piece '3', format 'fileman'), kin numeric OPTIONS (node '0', piece '4'),
  street text OPTIONS (node '.11', piece '1'), city text OPTIONS (node '.11', piece '2')
) SERVER larch OPTIONS (global '^P(ien)');
CREATE FOREIGN TABLE names (name text, ien numeric) SERVER larch OPTIONS (global '^N(name,ien)');
"""
SCAN = "COPY (TABLE p) TO '/dev/null' CSV"


def write_records(path: Path, count: int) -> None:
    with path.open("w") as file:
        file.write("Records\n01-JAN-2027 00:00:00 ZWR\n")
        for n in range(1, count + 1):
            born = (230 + n % 90) * 10000 + (1 + n % 12) * 100 + 1 + n % 28
            file.write(f'^P({n},0)="NAME{n:07},ANY^{"MF"[n % 2]}^{born}^{n * 7919 % count + 1}"\n'
                       f'^P({n},.11)="{n % 977} LARCH STREET^CITY {n % 40}"\n^N("NAME{n:07},ANY",{n})=""\n')


def queries(count: int) -> dict[str, tuple[str, int]]:
    """Each with its answer."""
    middle = count // 2
    kin = "p JOIN p AS kin ON kin.ien = p.kin"
    return {
        "one record": (f"SELECT count(p) FROM p WHERE ien = {middle}", 1),
        "1,000 in a range": (f"SELECT count(p) FROM p WHERE ien > {middle} AND ien <= {middle + 1000}", 1000),
        "a name, its record and its kin": (
            f"SELECT count(kin.*) FROM {kin} JOIN names n ON n.ien = p.ien "
            f"WHERE n.name = 'NAME{middle:07},ANY'", 1),
        "100 and their kin": (f"SELECT count(kin.name) FROM {kin} WHERE p.ien BETWEEN 1 AND 100", 100),
        "all, grouped": ("SELECT sum(n) FROM (SELECT count(*) n FROM p GROUP BY city, sex) AS groups", count),
        "all and their kin": (f"SELECT count(kin.name) FROM {kin}", count),
    }


def clinic(cluster: Cluster) -> str:
    """The p99 of each wait, in ms."""
    report = cluster.client("bench", "clinic", "--sessions", 600, "--rate", 10000, "--seconds", 6, "--json")
    waits = json.loads(report)["waits"]
    return ", ".join(f"{name} {waits[name]['p99_ms']:.1f}" for name in ("view", "open", "save"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=1_000_000)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--clinic", action="store_true", help="also time the clinic, alone and beside scans")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="sql-") as folder, Postgres() as postgres:
        cluster = Cluster(Path(folder) / "cluster", agents=2, options=["--memory", "2GiB"]).start()
        try:
            write_records(Path(folder) / "records.zwr", options.records)
            cluster.client("load", Path(folder) / "records.zwr")
            postgres(TABLES.format(agent=open_to_postgres(cluster.agents[1])))
            for _ in range(options.repeats):
                started = time.monotonic()
                with open(Path(folder) / "extract.zwr", "w") as file:
                    subprocess.run([LARCH, "extract", "^P"], env=cluster.environment(1), check=True,
                                   stdout=file, stderr=subprocess.DEVNULL)
                between = time.monotonic()
                assert postgres(SCAN + "\\g\n\\echo :ROW_COUNT") == [str(options.records)]
                print(f"extract {between - started:.2f} s, CSV {time.monotonic() - between:.2f} s")
            for name, (query, answer) in queries(options.records).items():
                lines = postgres("\\timing on\n" + f"{query};\n" * options.repeats)
                assert lines[::2] == [str(answer)] * options.repeats, lines
                times = [float(line.split()[1]) for line in lines[1::2]]
                print(f"{name}: median {statistics.median(times):.1f} ms, worst {max(times):.1f}", flush=True)
            for _ in range(options.repeats if options.clinic else 0):
                print("clinic alone:", clinic(cluster), flush=True)
                with subprocess.Popen(postgres.psql(*["-c", SCAN] * 1000), env=postgres.environment) as scans:
                    print("beside scans:", clinic(cluster), flush=True)
                    assert scans.poll() is None
                    scans.terminate()
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
