"""Checks the files' records and indexes in one pass over an extract, and keeps little of them."""

from typing import Iterable, Iterator

from hospital.actions import Log, Statements
from hospital.data import initial_record
from hospital.files import FILES, INDEXES, field_of
from hospital.nodes import Key, Node, Nodes, difference
from hospital.records import RecordId, by_record, digest, file_of, gathered

SHOWN_IN_CHARTS = ("PATIENT", "ORDER")


class RecordCheck:
    def __init__(self, log: Log, said: Statements):
        self.records: dict[RecordId, Nodes] = {}  # Only the fields, of new records and of those in charts.
        self.others: Nodes = {}  # Neither in a record nor in an index.
        self._log = log
        deleted = {name for _, (name, ) in said["deleted"]}
        self._added = {(file, number): (name, patient)
                       for _, (file, number, name, patient) in said["added"] if name not in deleted}
        self._has_doubles = len(self._added) + len(deleted) != len(said["added"])
        # By file and number: whether a record is yet to be seen, and whether each of its index entries is.
        self._unseen = {file: bytearray(b"\0" + b"\1" * log.size.count_of(file)) for file in FILES}
        for file, number in self._added:
            self._unseen[file] += bytes(max(int(number) + 1 - len(self._unseen[file]), 0))
            self._unseen[file][int(number)] = 1
        self._unlisted = {(name, index): self._unseen[name].copy()
                          for name, file in FILES.items() for index in file.indexes}

    def is_old(self, file: str, number: str) -> bool:
        return 0 < int(number) <= self._log.size.count_of(file)

    def problems(self, extract: Iterable[Node]) -> Iterator[str]:
        """It must be in order, so that a file's records come before its indexes."""
        if self._has_doubles or any(self.is_old(*record) for record in self._added):
            yield "a record's number was given twice"
        extra = []
        for record, nodes in by_record(extract):
            if record:
                yield from self._record(*record, gathered(record[0], nodes))
            else:
                extra += [difference(key, value, None) for key, value in nodes if not self._takes(key, value)]
        for file, flags in self._unseen.items():
            yield from (f"{file} {number} is lost" for number in _numbers(flags))
        for (file, index), flags in self._unlisted.items():
            for number in _numbers(flags):
                if value := field_of(self._fields(file, number), INDEXES[index]):
                    yield difference((*FILES[file].root, index, value, number), None, "")
        yield from extra

    def _record(self, file: str, number: str, record: Nodes) -> Iterator[str]:
        if self.is_old(file, number):
            old = initial_record(self._log.size, file, number)
            if file == "PATIENT":
                old["1", ] = record.get(("1", ), "")  # The audit trail accounts for it.
            if record != old:
                yield f"{file} {number} has changed"
        elif (file, number) in self._added:
            name, patient = self._added[file, number]
            if digest(file, record) != self._log.digests.get(name):
                yield f"{file} {number} isn't what {name} makes on a local file"
            if "PATIENT" in FILES[file].labels and field_of(record, "PATIENT") != patient:
                yield f"{file} {number} is in the wrong chart"
        else:
            yield f"{file} {number} is doubled, or nobody added it"
            return
        self._unseen[file][int(number)] = 0
        if file in SHOWN_IN_CHARTS or not self.is_old(file, number):
            self.records[file, number] = {key: record.get(key, "") for key in [("0", ), ("1", )]}

    def _fields(self, file: str, number: str) -> Nodes:
        return self.records.get((file, number)) or initial_record(self._log.size, file, number)

    def _takes(self, key: Key, value: str) -> bool:
        """All but an index entry that shouldn't be there."""
        file, within = file_of(key)
        if len(within) != 3 or (file, within[0]) not in self._unlisted or not within[2].isdigit():
            self.others[key] = value
            return True
        index, indexed, number = within
        if value or not indexed or indexed != field_of(self._fields(file, number), INDEXES[index]):
            return False
        self._unlisted[file, index][int(number)] = 0
        return True


def _numbers(flags: bytearray) -> Iterator[str]:
    return (str(number) for number, flag in enumerate(flags) if flag)
