"""Works out the whole database from the screens, and compares it with an extract."""

import itertools
from collections import Counter, defaultdict
from dataclasses import dataclass
from typing import Iterable, Iterator

from hospital.actions import Log, statements_of
from hospital.check_records import RecordCheck
from hospital.data import SAVED_VARIABLES, initial_record, initial_tables
from hospital.files import FIELDS, FILES, field_of
from hospital.nodes import Key, Node, Nodes, difference, key_of, reference_to

Field = tuple[str, str, str]  # A file, a record's number and a label.


@dataclass
class Edit:
    old: str
    new: str
    time: int


class DatabaseCheck:
    def __init__(self, log: Log, slack_s: int):
        self.log = log
        self.said = statements_of(log.actions)
        self.slack_s = slack_s  # By which times that different machines stored may be out of order.
        self.histories: dict[Field, list[str]] = {}  # The values of each audited field, in order.
        self._files = RecordCheck(log, self.said)
        self.records, self.found = self._files.records, self._files.others
        self._expected = initial_tables(log.size)

    def problems(self, extract: Iterable[Node]) -> Iterator[str]:
        yield from self._files.problems(extract)
        yield from self._stamps()
        yield from self._audits()
        yield from self._counters()
        yield from self._tasks()
        self._expect_headers()
        for key in self._expected | self.found:  # What is missing or wrong comes before what is extra.
            if (found := self.found.get(key)) != (expected := self._expected.get(key)):
                yield difference(key, found, expected)

    def _stamps(self) -> Iterator[str]:
        """Each was read from the clock under its header's lock."""
        stamps = sorted((file, int(field_of(record, "SERIAL") or 0), int(field_of(record, "WHEN") or 0))
                        for (file, number), record in self.records.items()
                        if not self._files.is_old(file, number))
        for (file, serial, time), (next_file, next_serial, next_time) in itertools.pairwise(stamps):
            if file == next_file and (serial == next_serial or next_time < time - self.slack_s):
                yield f"{file}'s stamps are out of order after the serial number {serial}"

    def _audits(self) -> Iterator[str]:
        edits: dict[Field, list[Edit]] = defaultdict(list)
        hints = defaultdict(set)
        for action, (file, entry, number, value) in self.said["audited"]:
            root = ("ZHAUDIT", file)
            pieces = "^".join(self.found.get((*root, entry, node), "") for node in "01").split("^")
            if len(pieces) != 6 or (pieces[0], pieces[5]) != (number, value):
                yield f"the audit of {action.token} is lost"
                continue
            _, place, time, user, old, new = pieces
            edits[file, number, list(FIELDS)[int(place) - 1]].append(Edit(old, new, int(time)))
            self._accept((*root, entry, "0"), (*root, entry, "1"))
            self._expected |= {(*root, *index, entry): ""
                               for index in [("B", number), ("D", time), ("U", user)]}
            hints[(*root, "0")].add(entry)
        self._accept(*(header for header, entries in hints.items() if self.found.get(header) in entries))
        for (file, number), record in self.records.items():
            for label in FILES[file].audited:
                yield from self._history((file, number, label), edits.get((file, number, label), []), record)

    def _history(self, edited: Field, edits: list[Edit], record: Nodes) -> Iterator[str]:
        """Each edit must have replaced the value of the one before."""
        file, number, label = edited
        values, time = [field_of(initial_record(self.log.size, file, number), label)], 0
        following = {edit.old: edit for edit in edits}
        while edit := following.pop(values[-1], None):
            if edit.time < time - self.slack_s:
                yield f"the audit of {' '.join(edited)} goes back in time"
            values.append(edit.new)
            time = edit.time
        if len(values) != len(edits) + 1 or values[-1] != field_of(record, label):
            yield f"an edit of {' '.join(edited)} is lost"
        self.histories[edited] = values

    def _counters(self) -> Iterator[str]:
        given = defaultdict(list)
        for _, (reference, number) in self.said["counted"]:
            given[key_of(reference)].append(int(number))
        for key, numbers in given.items():
            first = int(self._expected.get(key, 0)) + 1
            if sorted(numbers) != list(range(first, first + len(numbers))):
                yield f"{reference_to(key)} skipped or repeated a number"
            self._expected[key] = str(first + len(numbers) - 1)
        marks = {key_of(reference): action.token for action, (reference, ) in self.said["marked"]}
        if len(marks) != len(self.said["marked"]):
            yield "two actions took one free node"
        self._expected |= marks

    def _tasks(self) -> Iterator[str]:
        """Each has run once and is gone, or waits whole in one list."""
        owners = {
            key[1]: owner
            for key, owner in self._expected.items() if key[0] == "ZHTASK" and key[2:] == ("FOR", )
        }
        owners |= {task: action.token for action, (task, ) in self.said["queued"]}
        self._expected = {key: value for key, value in self._expected.items()
                          if key[0] not in ("ZHTASK", "ZHQUEUE") or key == ("ZHTASK", "0")}
        in_queues = [key for key in self.found if key[0] == "ZHQUEUE"]
        self._accept(*(key for key in in_queues
                       if key[2] in ("ALIVE", "STOP") or len(key) == 5 and key[4] in owners))
        listed, ran = Counter(key[4] for key in in_queues if len(key) == 5), 0
        for task, owner in owners.items():
            if listed[task] == 0:
                self._expected["ZHRAN", task] = owner
                ran += 1
                continue
            if listed[task] > 1:
                yield f"task {task} is listed twice"
            self._accept(("ZHTASK", task, "STATE"))
            self._expected["ZHTASK", task, "FOR"] = owner
            self._expected |= {("ZHTASK", task, "SAVED", str(i)): f"{owner}/{i}"
                               for i in range(1, SAVED_VARIABLES + 1)}
        if ran != sum(int(count) for _, (count, ) in self.said["ran"]):
            yield f"{ran} tasks are gone, but the workers ran another number"

    def _expect_headers(self) -> None:
        for _, (file, number, *_) in self.said["added"]:
            header = (*FILES[file].root, "0")
            last, count = map(int, self._expected[header].split("^"))
            self._expected[header] = f"{max(last, int(number))}^{count + 1}"

    def _accept(self, *keys: Key) -> None:
        """They must exist, with any value."""
        self._expected |= {key: self.found.get(key, "anything") for key in keys}
