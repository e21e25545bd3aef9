#!/usr/bin/env python3
"""Times cold views of several shapes on many new agents; journal/following-pointers.md has figures.

It needs: cmake --build build --target product peer-bench delay-relay
"""

import argparse
import json
import random
import re
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from gtm_files import Environment
from hospital.figures import Figures, percentile, table
from hospital.nodes import Nodes, write_zwr
from m_databases import BUILD, WAYS_HELP, Database, Network, enter_private_network, started
from machines import LINK_MS, BenchError, run

Views = list[tuple[str, float]]

PATIENTS = 50_000
# Each adds what it reads of patient `p` to `n`.
SHAPES = {
    "Four pointers deep":
    'set d=$order(^Pat("B","DOE,JO "_p,"")),v="" for i=1:1:3 set v=$order(^Pat(d,"V",v),-1) quit:v=""  '
    'set o=$piece(^Visit(v,0),"^",3),n=n+^Drug($piece(^Order(o,0),"^",2))',
    "Its own number": 'set n=n+^Own(2,p,0)+$get(^Own(55,p,1))+$data(^Flag(p))+^Lab(+^Own(2,p,"LR"),0)',
    "The newest of a long index":
    'set t="" for i=1:1:5 set t=$order(^Note("AC",p,t),-1) quit:t=""  set n=n+^Note($order(^(t,"")),0)',
    "A chain": "set k=p for i=1:1:6 set k=$piece(^Link(k),\"|\",2),n=n+k",
    "Names within JSON":
    'set x=^Doc("p "_p),n=n+^Ward($piece(x,"""",4))+^Ward($piece(x,"""",8))',
    "A name's first letters":
    'set x=$order(^Who("B","N"_p_" ")),d=$order(^(x,"")),n=n+^Who(d,0)+^Kin($piece(^Who(d,0),"^",2))',
    "No pointers": f"for i=1:1:4 set n=n+^Link(p*i*7919#{PATIENTS}+1)",
}
LOOP = ('for j=1:1:$length(all," ") set p=$piece(all," ",j),n=0,began=$zut xecute code '
        'set took=$zut-began write n," ",took,! hang pause')


def data() -> Nodes:
    chance = random.Random(1)

    def text() -> str:
        return f"{chance.randrange(1000)}^{chance.randbytes(30).hex()}"

    def other(times: int = 1) -> int:
        return chance.randint(1, times * PATIENTS)

    nodes: Nodes = {}
    numbers = list(map(str, range(1, PATIENTS + 1)))
    for p, shuffled in zip(numbers, chance.sample(numbers, PATIENTS)):
        nodes |= {
            ("Pat", "B", f"DOE,JO {shuffled}", p): "", ("Pat", p, "0"): text(), ("Drug", f"RX-{p}"): text(),
            ("Own", "2", p, "0"): text(), ("Own", "2", p, "LR"): f"{shuffled};Lab(", ("Lab", p, "0"): text(),
            ("Own", "55", p, str(chance.randrange(2))): text(), ("Link", p): f"{text()}|{other()}|z",
            ("Doc", f"p {p}"): f'{{"ward":"W {other()}","was":"W {other()}"}}', ("Ward", f"W {p}"): text(),
            ("Who", "B", f"N{shuffled} X", p): "", ("Who", p, "0"): f"7^{other()}^{text()}",
            ("Kin", p): text()
        }
    for number in map(str, range(1, 4 * PATIENTS + 1)):
        nodes |= {("Pat", str(other()), "V", number): "", ("Visit", number, "0"): f"{text()}^{other(4)}",
                  ("Order", number, "0"): f"1^RX-{other()}^{text()}"}
    for number in map(str, range(1, 12 * PATIENTS + 1)):
        nodes |= {("Note", number, "0"): text(),
                  ("Note", "AC", str(other()), str(3_000_000 + chance.randrange(10**5)), number): ""}
    return nodes


def view(environment: Environment, code: str, patients: list[int], pause_s: float) -> Views:
    """Gives each view's sum and milliseconds."""
    start = 'set n=$data(^None),all=$ztrnlnm("all"),code=$ztrnlnm("code"),pause=+$ztrnlnm("pause") '
    given = {"code": code, "all": " ".join(map(str, patients)), "pause": str(pause_s)}
    printed = run([environment["gtm_dist"] + "/mumps", "-run", "%XCMD", start + LOOP],
                  env=environment | given)
    return [(total, int(microseconds) / 1000) for total, microseconds in re.findall(r"(.+) (.+)", printed)]


def on_all(database: Database, code: str, chance: random.Random, views: int, pause_s: float) -> list[Views]:
    with ThreadPoolExecutor(len(database.environments)) as pool:
        running = [pool.submit(view, environment, code, chance.sample(range(1, PATIENTS + 1), views), pause_s)
                   for environment in database.environments]
    return [each.result() for each in running]


def leaders_counts(database: Database) -> Counter[str]:
    if database.file:
        return Counter()
    cluster = database.cluster
    status = json.loads(run([cluster.programs.larch, "status", "--config", cluster.config, "--json"]))
    return Counter(status["servers"][status["leader"] - 1]["counters"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ways", nargs="+", default=["file", str(BUILD / "larch")], help=WAYS_HELP)
    parser.add_argument("--link-ms", type=int, default=LINK_MS, help="the clients' round trip")
    parser.add_argument("--agents", type=int, default=40)
    parser.add_argument("--views", type=int, default=30, help="of each shape, on each agent")
    parser.add_argument("--first", type=int, default=3, help="views before those, which are listed apart")
    parser.add_argument("--pause", type=float, default=0.1, help="seconds between an agent's views")
    parser.add_argument("--only", default="", help="a pattern in the shapes' names")
    given = parser.parse_args()
    enter_private_network()
    nodes = data()
    columns: dict[str, Figures] = {way: {} for way in given.ways}
    sums: dict[str, list[str]] = {}
    for way in given.ways:
        with started(way, Network(BUILD, given.link_ms, given.agents)) as database:
            write_zwr(nodes.items(), database.cluster.folder / "data.zwr")
            database.load(database.cluster.folder / "data.zwr")
            for shape, code in SHAPES.items():
                if not re.search(given.only, shape):
                    continue
                chance = random.Random(shape)
                first = on_all(database, code, chance, given.first, given.pause)
                before = leaders_counts(database)
                later = on_all(database, code, chance, given.views, given.pause)
                counts = leaders_counts(database) - before
                totals = [total for views in first + later for total, _ in views]
                if sums.setdefault(shape, totals) != totals:
                    raise BenchError(f"{way} got another answer: {shape}")
                figures = {f"view {place}, p50 ms": percentile([ms for _, ms in alike], .5)
                           for place, alike in enumerate(zip(*first), 1)}
                times = [ms for views in later for _, ms in views]
                figures |= {"p50 ms": percentile(times, .5), "p99 ms": percentile(times, .99),
                            "the leader's reads": counts["reads_total"] / len(times),
                            "KB": counts["fill_bytes_total"] / 1000 / len(times)}
                columns[way] |= {f"{shape}: {name}": figure for name, figure in figures.items()}
    print(table(columns))


if __name__ == "__main__":
    main()
