#!/usr/bin/env python3
"""Times cold reports of several shapes, each on a machine of its own; journal/fetching-ahead.md has figures.

It needs: cmake --build build --target product peer-bench delay-relay
"""

import argparse
import random
import re
from concurrent.futures import ThreadPoolExecutor

from gtm_files import Environment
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
    "Sorted in scratch": 'for j=1:1:1000 set ^TMP($job,j*7919#1000,$piece(^List(j),"|",2))="" '
    'if j=1000 set i="" for j=1:1:1000 set i=$order(^TMP($job,i)),n=n+^Big($order(^(i,"")))',
    "Records that grow": f'{WALK.replace("2000", "100").replace("List", "Short")},n=n+^Grown(k,0)',
}
# Another user of the report's machine, who gives the longest wait.
BYSTANDER = ('set n=0 for  set t=$zut,i=$increment(^Mine($job)),t=$zut-t set:i>1&(t>n) n=t '
             'quit:$zsearch($ztrnlnm("done"))\'=""  hang .02')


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
    for place, record in enumerate(chance.sample(range(RECORDS), 200)):
        nodes["Short", str(place)] = f"a|{record}|z"
        nodes |= {("Grown", str(record), str(field)): text(200) for field in range(1 if place < 20 else 100)}
    return nodes | {("Tiny", str(number)): text(0) for number in range(5 * FEW)}


def run_m(environment: Environment, code: str) -> list[str]:
    """Gives what the code leaves in `n`, and its microseconds."""
    return run([
        environment["gtm_dist"] + "/mumps", "-run", "%XCMD",
        'set n=$data(^None),began=$zut xecute $ztrnlnm("code") write n," ",$zut-began'
    ], env={**environment, "code": code}).split()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ways", nargs="+", default=["file", str(BUILD / "larch")], help=WAYS_HELP)
    parser.add_argument("--link-ms", type=int, default=LINK_MS, help="the clients' round trip")
    parser.add_argument("--link-kbit", type=int, default=0, help="a second, of answers. It adds a bystander")
    parser.add_argument("--only", default="", help="a pattern in the shapes' names")
    given = parser.parse_args()
    enter_private_network()
    nodes = data()
    columns: dict[str, Figures] = {way: {} for way in given.ways}
    sums: dict[str, str] = {}
    for way in given.ways:
        with started(way, Network(BUILD, given.link_ms, len(SHAPES), given.link_kbit)) as database:
            write_zwr(nodes.items(), database.cluster.folder / "data.zwr")
            database.load(database.cluster.folder / "data.zwr")
            for (shape, code), environment in zip(SHAPES.items(), database.environments):
                if not re.search(given.only, shape):
                    continue
                done = database.cluster.folder / "done"
                done.unlink(missing_ok=True)
                with ThreadPoolExecutor() as pool:
                    bystander = pool.submit(run_m, {**environment, "done": str(done)},
                                            BYSTANDER if given.link_kbit else "")
                    try:
                        total, microseconds = run_m(environment, code)
                    finally:
                        done.touch()
                if sums.setdefault(shape, total) != total:
                    raise BenchError(f"{way} got another answer: {shape}")
                columns[way][f"{shape}, ms"] = int(microseconds) / 1000
                if given.link_kbit:
                    columns[way][f"{shape}: a bystander's longest wait"] = int(bystander.result()[0]) / 1000
    print(table(columns))


if __name__ == "__main__":
    main()
