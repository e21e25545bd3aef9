"""The record of a run: what was typed, when, and what each screen showed.

A screen begins with a checksum of the answers that no other user can change. Then come statements:

    added FILE NUMBER NAME PATIENT    deleted NAME    signed NAME    audited FILE ENTRY RECORD VALUE
    counted NODE NUMBER    marked NODE    queued TASK    ran COUNT
    opened PATIENT    refused PATIENT    closed PATIENT
    address PATIENT VALUE    orders PATIENT NAME:STATUS...
"""

import json
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from hospital.data import Size
from hospital.spending import Spent


@dataclass
class Action:
    token: str  # Unique. What the action stores is named after it.
    call: str
    phase: str  # Empty if it isn't measured.
    typed: float  # Unix times.
    answered: float
    screen: str
    alone: str | None = None  # Its fixed part when it was replayed on a local file, if it was.
    own_seconds: float = 0  # Its time then.
    part: int = 0
    spent: Spent = field(default_factory=dict)

    @property
    def entry(self) -> str:
        return self.call.partition("^")[0]

    @property
    def terminal(self) -> str:
        return self.token.rpartition("-")[0]

    @property
    def fixed_part(self) -> str:
        """The checksum, and the kinds of its statements."""
        return " ".join(statement.partition(" ")[0] for statement in self.screen.split("|"))


# By kind: who made each, and its words.
Statements = dict[str, list[tuple[Action, list[str]]]]


def statements_of(actions: list[Action]) -> Statements:
    statements: Statements = defaultdict(list)
    for action in actions:
        for kind, *words in (text.split(" ") for text in action.screen.split("|")[1:]):
            statements[kind].append((action, words))
    return statements


@dataclass
class Log:
    """Of one part of a run, or of several together."""
    size: Size
    parts: int = 1  # How many ran at once.
    actions: list[Action] = field(default_factory=list)
    rates: dict[str, float] = field(default_factory=dict)  # Actions a second, in each steady phase.
    trips: list[tuple[float, float]] = field(default_factory=list)  # The Unix time, and its length.
    memory_kb: list[int] = field(default_factory=list)  # Of each terminal in the mix.
    digests: dict[str, str] = field(default_factory=dict)  # Of each new record after the replay, by name.

    def save(self, path: Path) -> None:
        path.write_text(json.dumps(self, default=vars))

    @staticmethod
    def merged(paths: list[Path]) -> "Log":
        parts = [json.loads(path.read_text()) for path in paths]
        log = Log(Size(**parts[0]["size"]), max(part["parts"] for part in parts))
        for path, part in zip(paths, parts):
            if Size(**part["size"]) != log.size:
                raise ValueError(f"{path} is of other data than {paths[0]}")
            log.actions += (Action(**action) for action in part["actions"])
            log.rates |= {phase: log.rates.get(phase, 0) + rate for phase, rate in part["rates"].items()}
            log.trips += part["trips"]
            log.memory_kb += part["memory_kb"]
            log.digests |= part["digests"]
        if len({action.token for action in log.actions}) < len(log.actions):
            raise ValueError("a part is given twice")
        return log
