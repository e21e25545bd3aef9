"""The database before a run, which follows from a seed."""

import hashlib
import random
import struct
from dataclasses import dataclass
from typing import Iterator

from hospital.files import FIELDS, FILES, INDEXES, POINTERS
from hospital.nodes import Node, Nodes, reference_to

ITEMS = 1000
PARAMETERS = 300
SUBSCRIBERS = 200
SAVED_VARIABLES = 19  # Of a task.
LONG_AGO = 5_600_000_000  # In seconds, from where $HOROLOG begins.

# Each event's subscribers. These counts give each action about the reads of its model in VistA.
EVENTS = {
    "SIGNON": 4, "SIGNOFF": 1, "REGISTER": 20, "FIELD": 4, "ENROL": 14, "SELECT": 5, "ADDRESS": 13,
    "PHONE": 1, "VITAL": 5, "ENCOUNTER": 10, "VISIT": 11, "TITLE": 11, "NOTE": 19, "NOTESIGN": 21, "ORDER": 3,
    "LAB": 4, "CONSULT": 3, "ORDERSIGN": 7, "LABSIGN": 18, "CONSULTSIGN": 40, "REACTANT": 14, "ALLERGY": 17,
    "SLOTS": 14, "BOOK": 17, "REASON": 11, "CANCEL": 32, "REINDEX": 1, "ADD": 6, "DELETE": 4, "INSERT": 4,
    "MAIL": 7, "ALERT": 4,
}


@dataclass(frozen=True)
class Size:
    seed: int = 1
    patients: int = 2000  # And as many users.
    records: int = 500  # That the batch job re-indexes, and that the report lists.
    backlog: int = 2000  # Tasks that wait for the workload `tasks`.
    lock_seconds: int = 3  # After which a program asks for a lock again. GT.CM can hang when one runs out.

    def count_of(self, file: str) -> int:
        patients = {"USER": 1, "PATIENT": 1, "ORDER": 6, "VITAL": 3}.get(file, 0) * self.patients
        return patients or {"ITEM": ITEMS, "HISTORY": self.records, "RESULT": 200 * self.records}.get(file, 0)


def initial_nodes(size: Size) -> Iterator[Node]:
    yield from initial_tables(size).items()
    for name, file in FILES.items():
        for number in map(str, range(1, size.count_of(name) + 1)):
            record = initial_record(size, name, number)
            yield from (((*file.root, number, *key), value) for key, value in record.items())
            yield from ((key, "") for key in file.index_entries(number, record))


def initial_tables(size: Size) -> Nodes:
    """All but the files' records and indexes."""
    chance = random.Random(size.seed)
    headers = {(*file.root, "0"): "{0}^{0}".format(size.count_of(name)) for name, file in FILES.items()}
    return {**_dictionary(size), **_parameters(chance), **_events(chance), **headers, **_backlog(size)}


def initial_record(size: Size, file: str, number: str) -> Nodes:
    """Each follows from its number, so that nobody need keep them all. It is empty if there is none."""
    if not 0 < int(number) <= size.count_of(file):
        return {}
    noise = hashlib.shake_128(f"{size.seed} {file} {number}".encode()).digest(106 if file == "RESULT" else 28)
    when, patient, user, item = struct.unpack_from("<4I", noise)
    when = LONG_AGO + (when % 10**8 if file == "RESULT" else 60 * int(number))
    whose = "" if "PATIENT" in FILES[file].lacks else patient % size.patients + 1
    author = user % size.patients + 1
    fields = [file.lower() + number, when, number, whose, author, "signed", item % ITEMS + 1]
    return {("0", ): "^".join(map(str, fields)), ("1", ): "x" + noise[16:].hex()}


def _dictionary(size: Size) -> Nodes:
    nodes: Nodes = {("ZHDD", "WAIT"): str(size.lock_seconds)}
    for name, file in FILES.items():
        root = reference_to(file.root)
        nodes["ZHDD", name, "0"] = name
        nodes["ZHDD", name, "0", "ROOT"] = root
        for number, (label, (node, piece)) in enumerate(FIELDS.items(), 1):
            if label in file.lacks:
                continue
            field = ("ZHDD", name, str(number))
            nodes["ZHDD", name, "B", label, str(number)] = ""
            nodes[(*field, "0")] = f"{label}^{label if label in POINTERS else ''}^{node}^{piece}"
            nodes[(*field, "CHECK")] = f'if $length(value)>{40 + number}!(value["^") set $ecode=",U4,"'
            if label == "STATUS":
                nodes[(*field, "SHOW")] = 'set:value="" value="unknown"'
            for index in (index for index in file.indexes if INDEXES[index] == label):
                nodes["ZHDD", name, "INDEXED", label] = ""
                entry = reference_to((*file.root, index))[:-1] + ",value,record)"
                nodes[(*field, "INDEX", "1", "SET")] = f'set {entry}=""'
                nodes[(*field, "INDEX", "1", "KILL")] = f"kill {entry}"
            if label in file.audited:
                nodes[(*field, "AUDIT")] = "1"
                if node == "1" and piece <= 7:
                    nodes[(*field, "AFTER")] = f"do changed^ZHKERN({int(piece <= 5)})"
    return nodes


def _parameters(chance: random.Random) -> Nodes:
    nodes: Nodes = {}
    for number in map(str, range(1, PARAMETERS + 1)):
        nodes["ZHPAR", number, "0"] = f"P{number}"
        nodes["ZHPAR", "B", f"P{number}", number] = ""
        for level, kind in enumerate(["USER", "SERVICE", "SITE"], 1):
            nodes["ZHPAR", number, "LEVEL", str(level), "0"] = kind
            for owner in [1] if kind == "SITE" else chance.sample(range(1, ITEMS), 20):
                nodes["ZHPAR", "VALUE", number, kind, str(owner)] = str(chance.randint(1, ITEMS))
    return nodes


def _events(chance: random.Random) -> Nodes:
    nodes: Nodes = {("ZHEVENT", str(number), "CODE"): f'do notice^ZHKERN("P{chance.randint(1, PARAMETERS)}")'
                    for number in range(1, SUBSCRIBERS + 1)}
    for event, (name, count) in enumerate(EVENTS.items(), SUBSCRIBERS + 1):
        nodes["ZHEVENT", "B", name, str(event)] = ""
        for place, subscriber in enumerate(chance.sample(range(1, SUBSCRIBERS + 1), count), 1):
            nodes["ZHEVENT", str(event), "TO", str(place), "0"] = str(subscriber)
    return nodes


def _backlog(size: Size) -> Nodes:
    nodes: Nodes = {("ZHTASK", "0"): str(size.backlog)}
    for task in map(str, range(1, size.backlog + 1)):
        nodes["ZHTASK", task, "STATE"] = "scheduled"
        nodes["ZHTASK", task, "FOR"] = f"backlog{task}"
        nodes.update({("ZHTASK", task, "SAVED", str(i)): f"backlog{task}/{i}"
                      for i in range(1, SAVED_VARIABLES + 1)})
        nodes["ZHQUEUE", "BACKLOG", "DUE", str(LONG_AGO + int(task) // 20), task] = ""
    return nodes
