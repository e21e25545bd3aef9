"""Where the mix's time went: by phase, by kind of action, and by machine."""

from collections import Counter, defaultdict
from pathlib import Path
from statistics import fmean, median

import machine_usage
from hospital.actions import Action, Log
from hospital.figures import Figures, kinds_of, percentile, table, wait
from hospital.spending import COUNTS, SECONDS

PHASES = {"mix-on": "Sign on", "mix-warm": "Three views each", "mix-off": "Sign off"}
LEAST_SHOWN = 0.01  # Of a core, or whatever else a machine's row counts.


def breakdown(log: Log, usage_files: list[Path]) -> str:
    phases = defaultdict(list)
    for action in log.actions:
        phases[action.phase].append(action)
    if not phases["mix"]:
        raise ValueError("only the workload `mix` has a breakdown")
    start, end = min(a.typed for a in phases["mix"]), max(a.answered for a in phases["mix"])
    trips = [length for began, length in log.trips if start <= began <= end] or [0]
    kinds = kinds_of(phases["mix"])
    return "\n\n".join([
        table({name: _phase(phases[phase]) for phase, name in PHASES.items()}),
        table({kind: _waits(some, trips) for kind, some in kinds.items() if some}),
        table({f"{kind}, {name}": _spent(group)
               for kind, some in kinds.items() for name, group in _groups(some).items() if group}),
        *(_slowest(kind, some) for kind, some in kinds.items() if some),
        *(f"{name}:\n\n{table(_machines(usage_files, phases[phase]))}"
          for phase, name in [("mix-on", "While all signed on"), ("mix", "In the mix")] if usage_files),
    ])


def _phase(actions: list[Action]) -> Figures:
    start, ends = min(action.typed for action in actions), defaultdict[int, float](float)
    for action in actions:
        ends[action.part] = max(ends[action.part], action.answered - start)
    return {
        "Half of the machines had finished, s": percentile(ends.values(), 0.5),
        "90% had": percentile(ends.values(), 0.9),
        "The last had": max(ends.values()),
        "One action: p50, s": percentile(map(wait, actions), 0.5),
        "Its p99": percentile(map(wait, actions), 0.99),
        "Computing on a file for one machine, s": sum(action.own_seconds for action in actions) / len(ends),
        **_spent(actions),
    }


def _waits(actions: list[Action], trips: list[float]) -> Figures:
    """The limit is the action's time on a local file, and one trip."""
    limits = [action.own_seconds + trips[i % len(trips)] for i, action in enumerate(actions)]
    return {
        "Actions": len(actions),
        **{f"{name}{share}, ms": 1000 * percentile(times, part)
           for share, part in [("p50", 0.5), ("p90", 0.9), ("p99", 0.99)]
           for name, times in [("", list(map(wait, actions))), ("The limit's ", limits)]},
        "Longest, ms": 1000 * max(map(wait, actions)),
    }


def _groups(actions: list[Action]) -> dict[str, list[Action]]:
    ordered = sorted(actions, key=wait)
    count = len(ordered)
    return {"quickest 90%": ordered[:count * 9 // 10], "slowest 1%": ordered[count * 99 // 100:]}


def _spent(actions: list[Action]) -> Figures:
    def mean(name: str) -> float:
        return fmean(action.spent.get(name, 0) for action in actions)

    whole = fmean(map(wait, actions))
    return {
        "Mean, ms": 1000 * whole,
        **{f"{title}, ms": 1000 * mean(name) for name, title in SECONDS.items()},
        "The rest, ms": 1000 * (whole - sum(map(mean, SECONDS))),
        "Of all that, waiting for a processor, ms": 1000 * mean("queued"),
        **{f"{title}, count": mean(name) for name, title in COUNTS.items()},
    }


def _slowest(kind: str, actions: list[Action]) -> str:
    slowest = _groups(actions)["slowest 1%"]

    def most(counts: Counter[str]) -> str:
        return ", ".join(f"{name} {count / len(slowest):.0%}" for name, count in counts.most_common(4))

    def waits(some: list[Action]) -> str:
        sums = defaultdict[str, float](float)
        for name, seconds in (item for action in some for item in action.spent.items() if " " in item[0]):
            sums[name] += 1000 * seconds / len(some)
        return ", ".join(f"{name}{sums[name]:.1f}" for name in sorted(sums, key=sums.__getitem__)[::-1][:8])

    start = min(action.typed for action in actions)
    return (f"The slowest 1% of {kind}s, by entry: {most(Counter(action.entry for action in slowest))}. "
            f"By machine: {most(Counter(f'#{action.part}' for action in slowest))}. "
            f"By second: {most(Counter(f'#{action.typed - start:.0f}' for action in slowest))}. "
            f"Their longest waits, in mean ms: {waits(slowest)}. Those of all: {waits(actions)}.")


def _machines(files: list[Path], actions: list[Action]) -> dict[str, Figures]:
    """Until nine tenths of the actions had ended."""
    start, end = min(action.typed for action in actions), percentile((a.answered for a in actions), 0.9)
    groups = defaultdict(list)
    for file in files:
        groups[file.stem.partition("-")[0]].append(machine_usage.rates(file, start, end))
    columns = {}
    for group, machines in groups.items():
        names = sorted(set().union(*machines))
        values = {name: [machine.get(name, 0) for machine in machines] for name in names}
        values = {name: some for name, some in values.items() if max(some) >= LEAST_SHOWN}
        columns[group] = {name: median(some) for name, some in values.items()}
        if len(machines) > 1:
            columns[f"{group}, the most"] = {name: max(some) for name, some in values.items()}
    return columns
