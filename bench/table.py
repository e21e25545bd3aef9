"""Prints results as a Markdown table: medians, the worst runs, and Larch's ratios beside its targets."""

import statistics
from dataclasses import dataclass
from typing import Callable

from experiments import ADDING_SESSIONS, OLD_BUILDS, RECORD_DEPTHS, WITH_CACHES
from systems import PEERS, Report

Results = dict[str, dict[str, list[Report]]]  # By system, then by the name of the runs.


def run_has(run: Report, title: str) -> bool:
    """The old builds can't measure trips."""
    return "trip" not in title or "trip" in run["waits"]


@dataclass(frozen=True)
class Line:
    title: str
    runs: str
    figure: Callable[[Report], float]
    more_is_better: bool = False
    peer_target: float | None = None  # How many times better than the best peer Larch must be.
    baseline_target: float | None = None
    others_runs: str | None = None  # If the others are compared by other runs than Larch.

    def figures(self, results: Results, system: str) -> list[float]:
        """From best to worst."""
        own = system in WITH_CACHES and self.runs in results.get(system, {})
        name = self.runs if own or system == "larch" else self.others_runs or self.runs
        runs = [run for run in results.get(system, {}).get(name, []) if run_has(run, self.title)]
        return sorted(map(self.figure, runs), reverse=self.more_is_better)


def wait(name: str, column: str = "p99_ms", scale: float = 1) -> Callable[[Report], float]:
    return lambda report: scale * float(report["waits"][name][column])


def field(name: str, scale: float = 1) -> Callable[[Report], float]:
    return lambda report: scale * float(report[name])


def trips_a_call(report: Report) -> float:
    save = report["waits"]["save"]
    return float(save["p50_trips"] * save["count"] / report["save_calls"])


def lines_in_trips(title: str, runs: str) -> list[Line]:
    return [
        *(Line(f"{title}, {action}: p99 trips", runs, wait(action, "p99_trips"))
          for action in ("view", "open", "save")),
        Line(f"{title}, save: p50 trips for each write and lock call", runs, trips_a_call)
    ]


LINES = [
    Line("View, 2 ms apart: p99 ms", "serial", wait("view"), False, 10, 10),
    Line("Open, 2 ms apart: p99 ms", "serial", wait("open"), False, 10, 10),
    Line("Serial save, 2 ms apart: p99 ms", "serial", wait("save"), False, 2.2, 1),
    Line("Pipelined save against their serial: p99 ms", "pipelined", wait("save"), False, 5, 5, "serial"),
    Line("Deferred save against their serial: p99 ms", "deferred", wait("save"), False, 10, 10, "serial"),
    Line("Deferred save against their pipelined: p99 ms", "deferred", wait("save"), False, 2),
    Line("Deferred save: p99 trips", "deferred", wait("save", "p99_trips")),
    Line("A trip, 2 ms apart: p50 ms", "serial", wait("trip", "p50_ms")),
    *lines_in_trips("The plain clinic", "serial"),
    *(Line(f"Records at subscript {depth}, {title}", f"depth-{depth}", figure)
      for title, figure in (("view: p50 ms", wait("view", "p50_ms")), ("view: p99 ms", wait("view")),
                            ("MB sent to caches in a run", field("fill_bytes", 1e-6)))
      for depth in RECORD_DEPTHS),
    *(Line(f"Lone {kind}, 2 ms apart: p50 trips", "each-write", wait(kind, "p50_trips"))
      for kind in ("set", "kill", "atomic", "increment", "lock", "unlock")),
    *(Line(f"{title} to one file by {sessions} sessions, 2 ms apart", f"{name}-{sessions}",
           field("hand_overs_per_s"), True)
      for name, title in (("add", "Adds/s"), ("deferred-add", "Deferred adds/s"))
      for sessions in ADDING_SESSIONS),
    Line("Clinic, p99 within 5 ms: requests/s", "clinic", field("requests_per_s"), True, 5, 2),
    Line("Mix, p99 within 5 ms: requests/s", "mix", field("requests_per_s"), True, 2),
    Line("Durable writes/s", "writes", field("requests_per_s"), True, 2),
    Line("Lone durable set: p50 µs", "set", wait("set", "p50_ms", 1000), False, 1 / 0.6),
    Line("Lone get, cached in the agent: p50 µs", "get", wait("get", "p50_ms", 1000), False, 4),
    Line("Lone get, cached in the process: p50 µs", "local-get", wait("get", "p50_ms", 1000),
         others_runs="get"),
    Line("Hand-overs/s of a hot lock", "lock", field("hand_overs_per_s"), True, 2),
    Line("The same, 2 ms apart", "far-lock", field("hand_overs_per_s"), True, 2),
    Line("Reads answered in the process, 2 ms apart: %", "serial", field("local_read_share", 100), True,
         others_runs="-"),
    Line("The same at the clinic's most requests/s: %", "clinic", field("local_read_share", 100), True,
         others_runs="-"),
    Line("Longest stall, leader killed at 80,000/s: ms", "failover", field("longest_stall_ms")),
    Line("Longest write after an agent is killed: ms", "agent-loss", field("longest_stall_ms")),
    Line("Busiest idle process: % of a core", "idle", field("percent")),
]


def number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def cell(figures: list[float]) -> str:
    if len(figures) < 2:
        return "".join(map(number, figures))
    return f"{number(statistics.median(figures))} ({number(figures[-1])})"


def ratio(line: Line, ours: list[float], rivals: list[list[float]], target: float | None) -> str:
    medians = [statistics.median(figures) for figures in rivals if figures]
    if not ours or not medians:
        return ""
    own = statistics.median(ours)
    times = own / max(medians) if line.more_is_better else min(medians) / own
    if target is None:
        return f"{number(times)}x"
    return f"{number(times)}x, {'meets' if times >= target else 'MISSES'} {number(target)}x"


def markdown(results: Results) -> str:
    peers = [system for system in results if system in PEERS]
    rivals = ["the best peer", *OLD_BUILDS]
    rows = [["Median (worst run)", *results, *(f"against {rival}" for rival in rivals)]]
    rows.append(["---"] * len(rows[0]))
    mixes = [runs for runs in results.get("larch", {}) if runs.removeprefix("mix-").isdigit()]
    for line in [*LINES, *(line for runs in mixes for line in lines_in_trips(runs.capitalize(), runs))]:
        figures = {system: line.figures(results, system) for system in results}
        ours = figures.get("larch", [])
        if ours or (line.others_runs is None and any(figures.values())):
            rows.append([
                line.title, *map(cell, figures.values()),
                ratio(line, ours, [figures[peer] for peer in peers], line.peer_target),
                ratio(line, ours, [figures.get("release", [])], None),
                ratio(line, ours, [figures.get("baseline", [])], line.baseline_target)
            ])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)
