#!/usr/bin/env python3
"""Times cold reports of several shapes, each on a machine of its own; journal/fetching-ahead.md has figures.

It needs: cmake --build build --target product peer-bench delay-relay
"""

import argparse
import random

from hospital.figures import Figures, table
from hospital.nodes import Nodes, write_zwr
from m_databases import BUILD, WAYS_HELP, Network, enter_private_network, started
from machines import LINK_MS, BenchError, run

RECORDS = 100_000
FEW = 2000  # Records of a file that a few wide fills would bring whole.
WALK = 'set i="" for j=1:1:2000 set i=$order(^List(i)),k=$piece(^(i),"|",2)'
SHAPES = {
    "Along a list": f"{WALK},n=n+^Big(k)",
    "Backwards, by a piece of a subscript":
    'set i="" for j=1:1:2000 set i=$order(^Index(i),-1),n=n+^Big(+$order(^(i,"")))',
    "Two globals and a pointer": f'{WALK},n=n+^Twin(k,"x")+^Named($piece(^Big(k),"^",2))',
    "A file's own pointers": 'set i="" for j=1:1:2000 set i=$order(^Big(i)),n=n+^Named($piece(^(i),"^",2))',
    "Half of the entries": f"{WALK} set:k#2 n=n+^Big(k)",
    "A tenth of them": f"{WALK} set:k#10=0 n=n+^Big(k)",
    "A small file": f"{WALK},n=n+^Few(k#{FEW},1)",
    "A small file of tiny records": f"{WALK},n=n+^Tiny(k#{5 * FEW})",
    "Counting": "for k=1:1:30000 set n=n+^Big(k)",
    "Lists of five": 'for j=1:200:8000 for i=j:1:j+4 set n=n+^Big($piece(^List(i),"|",2))',
    "At random": f"set k=1 for j=1:1:300 set k=k*48271#2147483647,n=n+^Big(k#{RECORDS})",
}


def data() -> Nodes:
    chance = random.Random(1)

    def text(size: int) -> str:
        return f"{chance.randrange(1000)}^n-{chance.randrange(RECORDS)}^{chance.randbytes(size // 2).hex()}"

    nodes: Nodes = {}
    for number in map(str, range(RECORDS)):
        nodes |= {("Big", number): text(200), ("Twin", number, "x"): text(120),
                  ("Named", f"n-{number}"): text(120), ("List", number): f"a|{chance.randrange(RECORDS)}|z",
                  ("Index", number, f"{chance.randrange(RECORDS)};Big("): ""}
    nodes |= {("Few", str(number), str(field)): text(50) for number in range(FEW) for field in range(10)}
    return nodes | {("Tiny", str(number)): text(0) for number in range(5 * FEW)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ways", nargs="+", default=["file", str(BUILD / "larch")], help=WAYS_HELP)
    parser.add_argument("--link-ms", type=int, default=LINK_MS, help="the clients' round trip")
    given = parser.parse_args()
    enter_private_network()
    nodes = data()
    columns: dict[str, Figures] = {way: {} for way in given.ways}
    sums: dict[str, str] = {}
    for way in given.ways:
        with started(way, Network(BUILD, given.link_ms, len(SHAPES))) as database:
            write_zwr(nodes, database.cluster.folder / "data.zwr")
            database.load(database.cluster.folder / "data.zwr")
            for (shape, code), environment in zip(SHAPES.items(), database.environments):
                total, microseconds = run([
                    environment["gtm_dist"] + "/mumps", "-run", "%XCMD",
                    'set n=$data(^None),t=$zut xecute $ztrnlnm("code") write n," ",$zut-t'
                ], env={**environment, "code": code}).split()
                if sums.setdefault(shape, total) != total:
                    raise BenchError(f"{way} got another answer: {shape}")
                columns[way][f"{shape}, ms"] = int(microseconds) / 1000
    print(table(columns))


if __name__ == "__main__":
    main()
