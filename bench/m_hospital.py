#!/usr/bin/env python3
"""Runs a hospital's M programs, checks every answer and the database, and gives their waits.

journal/benchmark-methods.md describes it.
`compare` needs: cmake --build build --target product peer-bench delay-relay
"""

import argparse
import asyncio
import dataclasses
import json
import os
import resource
import sys
import tempfile
from pathlib import Path
from typing import Any, Iterable, Sequence

from gtm_files import Environment
from hospital import check, trips
from hospital.actions import Log
from hospital.breakdown import breakdown
from hospital.data import Size, initial_nodes
from hospital.figures import Figures, Measures, table
from hospital.nodes import read_zwr, time_of_zwr, write_zwr
from hospital.replay import replay
from hospital.terminal import compile_routines
from hospital.workloads import CONTENDERS, IN_PARTS, WORKLOADS, Options, Run
from m_databases import BUILD, WAYS_HELP, Network, enter_private_network, environment_after, started
from machines import LINK_MS, BenchError

PROBLEMS_SHOWN = 20


def chosen(kind: Any, given: argparse.Namespace) -> Any:
    return kind(
        **
        {field.name: getattr(given, field.name)
         for field in dataclasses.fields(kind) if field.name in given})


async def run_workloads(given: argparse.Namespace, environments: list[Environment], trip_servers: list[str],
                        data: Path, agents: Sequence[int] = ()) -> Log:
    options = chosen(Options, given)
    run = Run(options, environments, data.parent / "routines", Log(chosen(Size, given), options.parts),
              agents)
    compile_routines(run.routines, given.library)
    probing = asyncio.create_task(trips.probe(trip_servers, options.parts, run.log.trips))
    for name in dict.fromkeys(given.workloads):
        await WORKLOADS[name](run)
    if probing.done():
        probing.result()
    probing.cancel()
    await replay(run.log, data, run.routines, data.parent / "replay")
    return run.log


def checked_figures(log: Log, extract: Path, skew_s: float = 0, ended: bool = True) -> Figures:
    if problems := check.problems(log, read_zwr(extract), skew_s):
        signs = list(check.signs_of_load(log, read_zwr(extract), time_of_zwr(extract), skew_s))
        if signs and not ended:
            raise BenchError(f"the extract seems to be from before the run's end: {', and '.join(signs)}. "
                             "Extract again once every part has ended, and check that with --ended")
        raise BenchError("\n".join([f"{len(problems)} checks failed", *problems[:PROBLEMS_SHOWN]]))
    return Measures(log).figures()


def write_data(given: argparse.Namespace, path: Path) -> Path:
    write_zwr(initial_nodes(chosen(Size, given)), path)
    return path


def compare(given: argparse.Namespace) -> None:
    enter_private_network()
    columns, everywhere = {}, os.sched_getaffinity(0)
    for way in given.ways:
        with started(way, Network(given.build, given.link_ms, given.machines), given.gtm_option) as database:
            folder = database.cluster.folder
            data = write_data(given, folder / "data.zwr")
            database.load(data)
            servers = [option.removeprefix("--trip=") for option in database.cluster.trip_servers]
            os.sched_setaffinity(0, database.cluster.machines.cores.clients)
            agents = [] if database.file else database.cluster.agent_processes()
            before = database.cluster.costs() if given.costs and agents else {}
            log = asyncio.run(run_workloads(given, database.environments, servers, data, agents))
            after = database.cluster.costs() if before else {}
            os.sched_setaffinity(0, everywhere)
            database.extract(folder / "end.zwr")
            columns[way] = checked_figures(log, folder / "end.zwr")
            columns[way] |= {f"An action's {name}": (after[name] - before[name]) / len(log.actions)
                             for name in after}
            if given.breakdown:
                print(f"{way}:\n\n{breakdown(log, [])}\n", file=sys.stderr)
            if given.each:
                for entry, (ms, count) in Measures(log).each_of_thirty().items():
                    columns[way] |= {f"{entry}: ms": ms, f"{entry}: trips": count}
    print(json.dumps(columns) if given.json else table(columns))


def run_part(given: argparse.Namespace) -> None:
    environments = [environment_after(file.read_text()) for file in given.gtm_env] or [dict(os.environ)]
    if not all("gtmgbldir" in each and "gtm_dist" in each for each in environments):
        raise BenchError("gtm_dist and gtmgbldir must name the database, as they do after `larch gtm-env`")
    if not 0 <= given.part < given.parts:
        raise BenchError("--part must be from 0 to one less than --parts")
    if given.parts > 1 and not set(given.workloads) <= set(IN_PARTS):
        raise BenchError(f"a run in parts can have only the workloads {' and '.join(IN_PARTS)}")
    with tempfile.TemporaryDirectory() as folder:
        data = write_data(given, Path(folder) / "data.zwr")
        asyncio.run(run_workloads(given, environments, given.trip, data)).save(given.log)


def check_parts(given: argparse.Namespace) -> None:
    log = Log.merged(given.logs)
    figures = checked_figures(log, given.extract, given.skew_ms / 1000 if log.parts > 1 else 0, given.ended)
    print(json.dumps(figures) if given.json else table({"Passed": figures}))
    if any(action.spent and action.phase == "mix" for action in log.actions):
        print(f"\n{breakdown(log, given.usage)}", file=sys.stderr)


def positive(kind: type) -> Any:
    def number(text: str) -> Any:
        if not kind(text) > 0:
            raise argparse.ArgumentTypeError("must be above 0")
        return kind(text)

    return number


def add_numbers(parser: argparse.ArgumentParser, defaults: object,
                meanings: Iterable[tuple[str, type, str]]) -> None:
    for name, kind, meaning in meanings:
        parser.add_argument(f"--{name.replace('_', '-')}", type=positive(kind),
                            default=getattr(defaults, name), help=meaning + " (%(default)s)")


def make_parser() -> argparse.ArgumentParser:
    size, load, output = (argparse.ArgumentParser(add_help=False) for _ in range(3))
    add_numbers(size, Size(), [
        ("seed", int, "of the data and the traffic"), ("patients", int, "and as many users"),
        ("records", int, "that the batch job and the report go through"), ("backlog", int, "of tasks"),
        ("lock_seconds", int, "GT.CM needs 600")])
    add_numbers(load, Options(), [("seconds", float, "for which each steady load is measured"),
                                  ("terminals", int, "in the mix, over all parts"),
                                  ("sharing", int, "of the mix's terminals on one machine"),
                                  ("rate", float, "the mix's actions a second, over all parts"),
                                  ("crowd", int, "of users who save flat out"),
                                  ("shift", int, "of users who sign on together"),
                                  ("users", int, "who take turns at the thirty, and at screens"),
                                  ("rounds", int, "of the thirty, after one to warm up")])
    load.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    load.add_argument("--transactions", action="store_true",
                      help="cancel appointments under TSTART, which GT.CM and Larch 0.7.0 refuse")
    load.add_argument("--library", action="store_true", help="link the routines into a shared library")
    load.add_argument("--breakdown", action="store_true", help="also say where the mix's time goes")
    output.add_argument("--json", action="store_true")

    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("compare", parents=[size, load, output],
                                  help="on modelled machines, in turn")
    command.set_defaults(do=compare)
    command.add_argument("--ways", nargs="+", default=["file", str(BUILD / "larch")], help=WAYS_HELP)
    command.add_argument("--build", type=Path, default=BUILD, help="that has delay-relay and peer-bench")
    command.add_argument("--link-ms", type=positive(int), default=LINK_MS, help="the clients' round trip")
    command.add_argument("--machines", type=positive(int), default=CONTENDERS, help="each with an agent")
    command.add_argument("--gtm-option", action="append", default=[], help="for `larch gtm-env`")
    command.add_argument("--freeze", type=positive(float), default=0, metavar="SECONDS",
                         help="keep stopping one agent of the mix for that long, and time only the others")
    command.add_argument("--costs", action="store_true", help="also give what servers and agents spent")
    command.add_argument("--each", action="store_true", help="also give each of the thirty")

    command = commands.add_parser("data", parents=[size], help="write the initial data, to be loaded")
    command.set_defaults(do=lambda given: write_data(given, given.zwr))
    command.add_argument("zwr", type=Path)

    command = commands.add_parser("run", parents=[size, load],
                                  help="on the database that the environment names")
    command.set_defaults(do=run_part)
    command.add_argument("log", type=Path)
    command.add_argument("--part", type=int, default=0, help="this machine's, from 0")
    command.add_argument("--parts", type=positive(int), default=1)
    command.add_argument("--gtm-env", type=Path, nargs="+", default=[], metavar="FILE",
                         help="outputs of `larch gtm-env`, to spread the terminals over several agents")
    command.add_argument("--trip", action="append", default=[], metavar="HOST:PORT", help="a trip server")

    command = commands.add_parser("check", parents=[output], help="check all the runs on one database")
    command.set_defaults(do=check_parts)
    command.add_argument("extract", type=Path, help="of the database, after them")
    command.add_argument("logs", type=Path, nargs="+")
    command.add_argument("--skew-ms", type=float, default=10,
                         help="the most by which the parts' clocks differ")
    command.add_argument("--usage", type=Path, nargs="+", default=[], metavar="FILE",
                         help="of machine_usage.py, for a run with --breakdown")
    command.add_argument("--ended", action="store_true",
                         help="your word that every part ended before the extract began")
    return parser


if __name__ == "__main__":
    arguments = make_parser().parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1], ) * 2)
    try:
        arguments.do(arguments)
    except (BenchError, OSError, ValueError) as error:
        sys.exit(f"m_hospital.py: {error}")
