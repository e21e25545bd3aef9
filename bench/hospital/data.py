"""The database before a run, which follows from a seed."""

import random
from dataclasses import dataclass

from hospital.files import FIELDS, FILES, INDEXES, POINTERS, set_field
from hospital.nodes import Nodes, reference_to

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


def initial_nodes(size: Size) -> Nodes:
    chance = random.Random(size.seed)
    return {
        **_dictionary(size),
        **_parameters(chance),
        **_events(chance),
        **_records(chance, size),
        **_backlog(size)
    }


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


def _records(chance: random.Random, size: Size) -> Nodes:
    counts = {
        "USER": size.patients, "ITEM": ITEMS, "PATIENT": size.patients, "ORDER": 6 * size.patients,
        "VITAL": 3 * size.patients, "HISTORY": size.records, "RESULT": 200 * size.records,
    }
    nodes: Nodes = {}
    for name, file in FILES.items():
        count = counts.get(name, 0)
        nodes[(*file.root, "0")] = f"{count}^{count}"
        for number in range(1, count + 1):
            values = {
                "NAME": f"{name.lower()}{number}",
                "WHEN": LONG_AGO + (chance.randrange(10**8) if name == "RESULT" else 60 * number),
                "SERIAL": number,
                "PATIENT": chance.randint(1, size.patients),
                "USER": chance.randint(1, size.patients),
                "STATUS": "signed",
                "ITEM": chance.randint(1, ITEMS),
                "TEXT1": "x" + chance.randbytes(90 if name == "RESULT" else 12).hex(),
            }
            record: Nodes = {}
            for label, value in values.items():
                set_field(record, label, "" if label in file.lacks else value)
            nodes.update({(*file.root, str(number), *key): value for key, value in record.items()})
            nodes.update(dict.fromkeys(file.index_entries(str(number), record), ""))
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
