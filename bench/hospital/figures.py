"""A run's figures. Those in trips leave out the program's own computing: its time on a local file."""

import math
from collections import defaultdict
from statistics import median
from typing import Iterable

from hospital.actions import Action, Log, statements_of
from hospital.workloads import DEVICES, SAVES, THIRTY

Figures = dict[str, float]


def percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1]


def wait(action: Action) -> float:
    return action.answered - action.typed


def kinds_of(actions: list[Action]) -> dict[str, list[Action]]:
    kinds: dict[str, list[Action]] = {"view": [], "open": [], "save": []}
    for action in actions:
        kinds[{"lookup": "view", "open": "open"}.get(action.entry, "save")].append(action)
    return kinds


class Measures:
    def __init__(self, log: Log):
        self._log = log
        self._phases = defaultdict(list)
        own = defaultdict(list)
        for action in log.actions:
            self._phases[action.phase].append(action)
            if action.alone is not None:
                own[action.entry].append(action.own_seconds)
        self._own = {entry: median(seconds) for entry, seconds in own.items()}
        self._trip = {phase: self._trip_during(actions) for phase, actions in self._phases.items()}

    def figures(self) -> Figures:
        figures = {"A trip, ms": 1000 * self._trip_during(self._log.actions), **self._thirty(), **self._mix()}
        for entry in SAVES:
            figures |= self._rate(f"Contended {entry}: most a second", f"{entry}-full")
            figures |= self._waits(f"Contended {entry}, at half of that", self._phases[f"{entry}-half"])
        figures |= self._rate("Adds a second to one file", "adds")
        figures |= self._rate("A crowd's vitals a second", "crowd")
        figures |= self._waits("A crowd's vital", self._phases["crowd"])
        if workers := self._phases["tasks"]:
            ran = sum(int(count) for _, (count, ) in statements_of(workers)["ran"])
            figures["Tasks a second"] = ran / median(map(wait, workers))
        for device in DEVICES:
            figures |= self._waits(f"A screen, on a {device}", self._phases[device])
        for name, phase in [("Sign-ons at once", "shift"), ("Sign-ons logged by time", "arrivals")]:
            figures |= self._waits(name, self._phases[phase])
            figures[f"{name}: longest ms"] = 1000 * max(map(wait, self._phases[phase]), default=math.nan)
        for name, phase in [("Re-index", "batch"), ("Posting", "loop"), ("Cold report", "report"),
                            ("Stamping", "stamps"), ("Import", "imports")]:
            for action in self._phases[phase]:
                figures[f"{name}: records a second"] = self._log.size.records / wait(action)
                figures[f"{name}: trips a record"] = self._trips(action) / self._log.size.records
                figures[f"{name}: times a file's time"] = wait(action) / action.own_seconds
        if self._log.memory_kb:
            figures["A process's memory, MB"] = median(self._log.memory_kb) / 1000
        return {name: value for name, value in figures.items() if not math.isnan(value)}

    def each_of_thirty(self) -> dict[str, tuple[float, float]]:
        """The medians of its ms and its trips."""
        actions = {
            entry: [action for action in self._phases["thirty"] if action.entry == entry]
            for entry in THIRTY
        }
        return {entry: (1000 * median(map(wait, some)), median(map(self._trips, some)))
                for entry, some in actions.items() if some}

    def _trip_during(self, actions: list[Action]) -> float:
        """With a second to each side, as a phase may be very short."""
        start, end = min(action.typed for action in actions) - 1, max(action.answered
                                                                      for action in actions) + 1
        return median([length for began, length in self._log.trips if start <= began <= end] or [math.nan])

    def _trips(self, action: Action) -> float:
        return max(wait(action) - self._own.get(action.entry, 0), 0) / self._trip[action.phase]

    def _thirty(self) -> Figures:
        if not (each := self.each_of_thirty()):
            return {}
        times, trips = zip(*each.values())
        return {
            "The thirty: ms": sum(times),
            "The thirty: trips": sum(trips),
            "The thirty: median trips": median(trips)
        }

    def _mix(self) -> Figures:
        figures = self._rate("The mix: actions a second", "mix")
        for kind, actions in kinds_of(self._phases["mix"]).items():
            figures |= self._waits(f"The mix, {kind}", actions)
        return figures

    def _rate(self, name: str, phase: str) -> Figures:
        return {name: self._log.rates[phase]} if phase in self._log.rates else {}

    def _waits(self, name: str, actions: list[Action]) -> Figures:
        if not actions:
            return {}
        return {
            f"{name}: count": len(actions),
            f"{name}: p50 ms": 1000 * percentile(map(wait, actions), 0.5),
            f"{name}: p99 ms": 1000 * percentile(map(wait, actions), 0.99),
            f"{name}: p50 trips": percentile(map(self._trips, actions), 0.5),
            f"{name}: p99 trips": percentile(map(self._trips, actions), 0.99),
        }


def table(columns: dict[str, Figures]) -> str:
    def cell(value: float | None) -> str:
        return "" if value is None else f"{value:,.0f}" if value >= 100 else f"{value:.3g}"

    rows = dict.fromkeys(name for figures in columns.values() for name in figures)
    return "\n".join([
        f"| | {' | '.join(columns)} |", "|---|" + "---:|" * len(columns),
        *(f"| {row} | {' | '.join(cell(figures.get(row)) for figures in columns.values())} |" for row in rows)
    ])
