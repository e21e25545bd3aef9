#!/usr/bin/env python3
"""Repeats small M actions that are chosen to be bad for runs, flat out, and gives their rates.

It needs: cmake --build build --target product peer-bench delay-relay
"""

import argparse
import contextlib
import re
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from gtm_files import Environment
from hospital.figures import Figures, table
from m_databases import BUILD, WAYS_HELP, Database, Network, enter_private_network, started
from machines import LINK_MS, BenchError, run

MACHINES = 8
OTHERS = 3
SHOW = "hang 0"  # It ends a run, as output does.
COUNT = "lock +^N set ^N=$get(^N)+1 lock -^N"
CHURN = f"set ^N=n {SHOW}"
COUNTED = "$get(^N,0)=all"


class Shape(NamedTuple):
    processes: int
    line: str  # `me` numbers the processes that repeat it, and `n` counts.
    others: str = ""  # What three more repeat meanwhile.
    check: str = "1"  # True at the end. They have made `all` rounds together.
    start: str = ""  # Before the clock starts.


def computing(ms: int) -> str:
    return f'xecute "for i=1:1:{ms * 25000} set x=i*3"'


def is_last(name: str, count: str) -> str:
    return f'$order({name}(""),-1)={count}'


SHAPES = {
    "A write, then output": Shape(1, f"set ^A(n)=1 {SHOW}", check=is_last("^A", "all")),
    "A stamp under a lock, with output": Shape(1, f"lock +^A set ^A=$zut {SHOW} lock -^A {SHOW}"),
    "The same, by eight":
    Shape(8, f"lock +^A set ^A=$zut {SHOW} lock -^A {SHOW}", check="$zut-^A<5E6"),
    "A lock and output, by eight": Shape(8, f"lock +^A {SHOW} lock -^A {SHOW}"),
    "A count under a lock, by eight": Shape(8, f"{COUNT} {SHOW}", check=COUNTED),
    "The same, then 20 ms of computing": Shape(8, f"{COUNT} {computing(20)} {SHOW}", check=COUNTED),
    "A write, 20 ms, then the count": Shape(8, f"set ^A(me)=n {computing(20)} {COUNT} {SHOW}", check=COUNTED),
    "A count in a transaction, then 20 ms":
    Shape(8, f"tstart () set ^N=$get(^N)+1 tcommit  {computing(20)} {SHOW}", check=COUNTED),
    "A count with no lock, by eight": Shape(8, f"set ^N=$get(^N)+1 {SHOW}", check="^N'>all"),
    "$INCREMENT and a record, by eight":
    Shape(8, f"set ^A($increment(^N))=$horolog {SHOW}", check=is_last("^A", "all")),
    "A read of a busy node": Shape(1, f"set x=$get(^N) {SHOW}", CHURN),
    "A copy of a busy node": Shape(1, f"set ^A=$get(^N) {SHOW}", CHURN),
    "Writes of a node that batch jobs read": Shape(3, CHURN, f"set ^A(me,n)=$get(^N) {computing(1)}"),
    "Counts beside batch jobs that count":
    Shape(3, f"{COUNT} {SHOW}", f"{COUNT} {computing(5)}", check=COUNTED),
    "A lock that is taken": Shape(1, f"lock +^L(n):0 {SHOW} lock", "lock:'$test +^L:1 hang .1"),
    "The first free slot of eight": Shape(8, 'xecute "for s=1:1 lock +^S(s):0 quit:$test" hang .01 lock'),
    "Two that poll for their turns": Shape(2, "set:$get(^N)#2+1=me ^N=$get(^N)+1 set n=$get(^N)\\2"),
    "A MERGE of 1,000 nodes":
    Shape(1, f"merge ^A(n)=^B {SHOW}", check="^A(all,1000)=1000",
          start='xecute "for i=1:1:1000 set v(i)=i" merge ^B=v'),
    "Writes beside 50 MB of changing locals":
    Shape(1, f'xecute "for i=1:1:200 set v(n*200+i#50000)=$justify(i,1000)" set ^A=n {SHOW}', check="^A=all"),
    "A write for each MB of strings, beside 100 MB":
    Shape(1, f'set ^A=n xecute "for i=1:1:1000 set v(n*1000+i#100000)=$justify(i,1000)" {SHOW}',
          check="^A=all", start="for i=0:1:99999 set v(i)=$justify(i,1000)"),
    "A batch job that only writes": Shape(1, "set ^A(n)=n", check=is_last("^A", "all")),
    "A batch job that reads and writes":
    Shape(1, "set k=n#5000,^A(k)=$get(^A(k))+1,^B(k,n)=n", check="^A(1)=(all+4999\\5000)"),
    "A batch job that re-indexes":
    Shape(1, 'set k=n#20000,v=^B(k,0) kill ^B("I",v,k) set ^B("I",v,k)=n', check='^B("I",7919,1)#20000=1',
          start='xecute "for i=0:1:19999 set v(i,0)=i*7919#10007" merge ^B=v kill v'),
}


def run_m(environment: Environment, code: str, **lines: str) -> str:
    mumps = environment["gtm_dist"] + "/mumps"
    return run([mumps, "-run", "%XCMD", code], env={**environment, **lines}).strip()


def repeat(environment: Environment, me: int, shape: Shape, start: float, seconds: float) -> int:
    line = shape.line if me <= shape.processes else shape.others
    return int(run_m(
        environment, f'set me={me}+$data(^None) xecute $ztrnlnm("start") hang {start}-($zut/1E6) '
        f'set end=$zut+{seconds * 1e6:.0f} xecute "if 0",$ztrnlnm("loop") write n-1',
        start=shape.start, loop=f"for n=1:1 quit:$zut>end  {line}"))


def rate_of(database: Database, name: str, seconds: float) -> float:
    shape, start = SHAPES[name], time.time() + 0.3
    environments = database.environments[:shape.processes + (OTHERS if shape.others else 0)]
    with ThreadPoolExecutor(MACHINES) as pool:
        futures = [pool.submit(repeat, environment, me, shape, start, seconds)
                   for me, environment in enumerate(environments, 1)]
    counts = [future.result() for future in futures]
    if run_m(database.environments[-1], f"set all={sum(counts)} write {shape.check} kill ^A,^B,^N") != "1":
        raise BenchError(f"wrong data after: {name}")
    return sum(counts[:shape.processes]) / seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ways", nargs="+", default=[f"{BUILD}/larch"], help=WAYS_HELP)
    parser.add_argument("--link-ms", type=int, default=LINK_MS, help="the clients' round trip")
    parser.add_argument("--seconds", type=float, default=2, help="for each shape")
    parser.add_argument("--rounds", type=int, default=1, help="in which the ways take turns, for a median")
    parser.add_argument("--only", default="", help="a pattern in the shapes' names")
    parser.add_argument("--skip", default="^$", help="the same. Larch 0.7.0 needs `transaction`")
    given = parser.parse_args()
    enter_private_network()
    columns: dict[str, Figures] = {way: {} for way in given.ways}
    with contextlib.ExitStack() as stack:
        network = Network(BUILD, given.link_ms, MACHINES)
        databases = [stack.enter_context(started(way, network)) for way in given.ways]
        for name in SHAPES:
            if not re.search(given.only, name) or re.search(given.skip, name):
                continue
            rounds = [[rate_of(each, name, given.seconds) for each in databases] for _ in range(given.rounds)]
            for way, rates in zip(given.ways, zip(*rounds)):
                columns[way][name] = statistics.median(rates)
    print(table(columns))


if __name__ == "__main__":
    main()
