"""Checks every screen of a run, and the database that it left."""

import itertools
import math
from collections import defaultdict
from typing import Iterable, Iterator

from hospital.actions import Action, Log
from hospital.check_database import DatabaseCheck
from hospital.files import field_of
from hospital.nodes import Node

ORDERS_SHOWN = 5


def problems(log: Log, extract: Iterable[Node], skew_s: float = 0) -> list[str]:
    """`skew_s` is the most by which the clocks of the run's machines differed."""
    check = DatabaseCheck(log, math.ceil(skew_s))
    return [*check.problems(extract), *ScreenCheck(check, skew_s).problems()]


def signs_of_load(log: Log, extract: Iterable[Node], extracted_at: float, skew_s: float) -> Iterator[str]:
    """That the extract was made before the run had ended."""
    if late := sum(action.answered > extracted_at + 1 + skew_s for action in log.actions):
        yield f"{late} actions were answered after its time"
    if users := len({key[1] for key, _ in extract if key[0] == "ZHJOB"}):
        yield f"{users} users are still signed on"


class ScreenCheck:
    """An action must see all that was answered before it was typed, and nothing typed after its end."""
    def __init__(self, database: DatabaseCheck, skew_s: float):
        self._database = database
        self._said = database.said
        self._skew_s = skew_s
        self._actions = {action.token: action for action in database.log.actions}

    def problems(self) -> Iterator[str]:
        for action in self._actions.values():
            if action.alone not in (None, action.fixed_part):
                yield f"{action.token} {action.call} got other answers than on a local file"
        yield from self._numbers()
        yield from self._addresses()
        yield from self._orders()
        yield from self._openings()

    def _before(self, first: Action | None, second: Action) -> bool:
        """No action stands for the initial data."""
        return first is None or first.answered + self._skew_s < second.typed

    def _could_see(self, view: Action, change: Action | None) -> bool:
        return change is None or not self._before(view, change)

    def _numbers(self) -> Iterator[str]:
        latest: dict[str, Action] = {}
        for action, (name, _) in sorted(self._said["counted"], key=lambda said: int(said[1][1])):
            if name in latest and self._before(action, latest[name]):
                yield f"{name} gave {action.token} a higher number than a later action's"
            latest[name] = max(latest.get(name, action), action, key=lambda other: other.typed)

    def _addresses(self) -> Iterator[str]:
        for view, (patient, value) in self._said["address"]:
            history = self._database.histories.get(("PATIENT", patient, "TEXT1"), [])
            if value not in history:
                yield f"{view.token} saw an address that patient {patient} never had"
                continue
            writer, *later = (self._actions.get(text.partition("/")[0])
                              for text in history[history.index(value):])
            if not self._could_see(view, writer) or any(self._before(other, view) for other in later):
                yield f"{view.token} saw an address of another time"

    def _orders(self) -> Iterator[str]:
        charts = defaultdict(list)  # Newest first.
        for _, patient, name in sorted(((int(number), field_of(record, "PATIENT"), field_of(record, "NAME"))
                                        for (file, number), record in self._database.records.items()
                                        if file == "ORDER"), reverse=True):
            charts[patient].append(name)
        signers = {name: action for action, (name, ) in self._said["signed"]}
        for view, (patient, *words) in self._said["orders"]:
            shown = dict(word.split(":") for word in words)
            chart = charts[patient]
            if [name for name in chart if name in shown] != list(shown):
                yield f"{view.token} saw orders that aren't patient {patient}'s, or out of turn"
                continue
            for name in chart[:chart.index(list(shown)[-1]) + 1] if len(shown) == ORDERS_SHOWN else chart:
                if shown.get(name) not in self._statuses(view, name, signers.get(name)):
                    yield f"{view.token} saw the order {name} as {shown.get(name, 'absent')}"

    def _statuses(self, view: Action, order: str, signer: Action | None) -> list[str | None]:
        """That the view may show. An order is in the index before it has one."""
        adder = self._actions.get(order.partition(".")[0])
        if adder is None or signer and self._before(signer, view):
            return ["signed"]
        if not self._could_see(view, adder):
            return [None]
        unsaved: list[str | None] = [] if self._before(adder, view) else [None, "unknown"]
        return [*unsaved, "new", *(["signed"] if signer and self._could_see(view, signer) else [])]

    def _openings(self) -> Iterator[str]:
        """One user at a time has a chart open, and only then is another refused."""
        closers = defaultdict(list)
        for action, _ in reversed(self._said["closed"]):
            closers[action.terminal].append(action)
        spells = defaultdict(list)
        for opener, (patient, ) in self._said["opened"]:
            spells[patient].append((opener, closers[opener.terminal].pop()))
        for patient, both in spells.items():
            both.sort(key=lambda spell: spell[0].answered)
            for (_, closer), (opener, _) in itertools.pairwise(both):
                if self._before(opener, closer):
                    yield f"{opener.token} opened the chart of patient {patient} while it was open"
        for action, (patient, ) in self._said["refused"]:
            if all(
                    self._before(closer, action) or self._before(action, opener)
                    for opener, closer in spells[patient]):
                yield f"{action.token} was refused a chart that nobody had open"
