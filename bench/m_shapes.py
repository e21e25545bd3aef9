#!/usr/bin/env python3
"""Repeats small M actions that are chosen to be bad for runs, flat out, and gives their rates.

It needs: cmake --build build --target product peer-bench delay-relay
"""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor

from gtm_files import Environment
from hospital.figures import Figures, table
from m_databases import BUILD, WAYS_HELP, Network, enter_private_network, started
from machines import LINK_MS, run

MACHINES = 8
SHOW = "hang 0"  # It ends a run, as output does.
COUNT = "lock +^N set ^N=$get(^N)+1 lock -^N"
CHURN = f"set ^N=n {SHOW}"


def computing(ms: int) -> str:
    return f'xecute "for i=1:1:{ms * 25000} set x=i*3"'


# How many processes repeat which line, and what three more do meanwhile. `me` numbers them, and `n` counts.
SHAPES = {
    "A write, then output": (1, f"set ^A(n)=1 {SHOW}", ""),
    "A stamp under a lock, with output": (1, f"lock +^A set ^A=$zut {SHOW} lock -^A {SHOW}", ""),
    "The same, by eight": (8, f"lock +^A set ^A=$zut {SHOW} lock -^A {SHOW}", ""),
    "A lock and output, by eight": (8, f"lock +^A {SHOW} lock -^A {SHOW}", ""),
    "A count under a lock, by eight": (8, f"{COUNT} {SHOW}", ""),
    "The same, then 20 ms of computing": (8, f"{COUNT} {computing(20)} {SHOW}", ""),
    "A write, 20 ms, then the count": (8, f"set ^A(me)=n {computing(20)} {COUNT} {SHOW}", ""),
    "A count in a transaction, then 20 ms":
    (8, f"tstart () set ^N=$get(^N)+1 tcommit  {computing(20)} {SHOW}", ""),
    "A count with no lock, by eight": (8, f"set ^N=$get(^N)+1 {SHOW}", ""),
    "$INCREMENT and a record, by eight": (8, f"set ^A($increment(^N))=$horolog {SHOW}", ""),
    "A read of a busy node": (1, f"set x=$get(^N) {SHOW}", CHURN),
    "A copy of a busy node": (1, f"set ^A=$get(^N) {SHOW}", CHURN),
    "Writes of a node that batch jobs read": (3, CHURN, f"set ^A(me,n)=$get(^N) {computing(1)}"),
    "Counts beside batch jobs that count": (3, f"{COUNT} {SHOW}", f"{COUNT} {computing(5)}"),
    "A lock that is taken": (1, f"lock +^L(n):0 {SHOW} lock", "lock:'$test +^L:1 hang .1"),
    "The first free slot of eight": (8, 'xecute "for s=1:1 lock +^S(s):0 quit:$test" hang .01 lock', ""),
    "Two that poll for their turns": (2, "set:$get(^N)#2+1=me ^N=$get(^N)+1 set n=$get(^N)\\2", ""),
    "A MERGE of 1,000 nodes":
    (1, f'xecute:n=1 "for i=1:1:1000 set v(i)=i" merge:n=1 ^B=v merge ^A(n)=^B {SHOW}', ""),
    "Writes beside 50 MB of changing locals":
    (1, f'xecute "for i=1:1:200 set v(n*200+i#50000)=$justify(i,1000)" set ^A=n {SHOW}', ""),
}


def repeat(environment: Environment, me: int, line: str, start: float, seconds: float) -> int:
    loop = f"for n=1:1 quit:$zut>{(start + seconds) * 1e6:.0f}  {line}"
    return int(run([
        environment["gtm_dist"] + "/mumps", "-run", "%XCMD",
        f'set me={me}+$data(^None) hang {start}-($zut/1E6) xecute "if 0",$ztrnlnm("loop") write n'
    ], env={**environment, "loop": loop}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ways", nargs="+", default=[f"{BUILD}/larch", f"{BUILD}/larch --runs"],
                        help=WAYS_HELP)
    parser.add_argument("--link-ms", type=int, default=LINK_MS, help="the clients' round trip")
    parser.add_argument("--seconds", type=float, default=2, help="for each shape")
    given = parser.parse_args()
    enter_private_network()
    columns: dict[str, Figures] = {way: {} for way in given.ways}
    for way in given.ways:
        with started(way, Network(BUILD, given.link_ms, MACHINES)) as database:
            for shape, (count, line, others) in SHAPES.items():
                start = time.time() + 0.3
                lines = [line] * count + [others] * (3 if others else 0)
                with ThreadPoolExecutor(MACHINES) as pool:
                    futures = [pool.submit(repeat, environment, me, each, start, given.seconds)
                               for me, (environment, each) in enumerate(zip(database.environments, lines), 1)]
                counts = [future.result() for future in futures]
                columns[way][shape] = sum(counts[:count]) / given.seconds
                for name in "ABN":
                    run([database.cluster.programs.larch, "kill", f"^{name}", "--agent",
                         database.spare_socket])
    print(table(columns))


if __name__ == "__main__":
    main()
