"""Finds the records in a database."""

import hashlib

from hospital.files import FILES, set_field
from hospital.nodes import Key, Nodes

Records = dict[tuple[str, str], Nodes]  # By file and number. Their keys are relative to them.
_ROOTS = {file.root: name for name, file in FILES.items()}


def take_records(nodes: Nodes) -> Records:
    """Leaves headers, indexes, and whatever a record has under a name."""
    records: Records = {}
    for key in list(nodes):
        depth = 1 if key[:1] in _ROOTS else 2
        if key[:depth] in _ROOTS and len(key) > depth + 1 and key[depth].isdigit() and key[depth +
                                                                                           1].isdigit():
            records.setdefault((_ROOTS[key[:depth]], key[depth]), {})[key[depth + 1:]] = nodes.pop(key)
    return records


def digest(file: str, record: Nodes) -> str:
    """Of what doesn't depend on other users, or on the time."""
    edited_by_all: Key = ("1", ) if file == "PATIENT" else ()
    own = {key: value for key, value in record.items() if key != edited_by_all}
    for label in ("WHEN", "SERIAL", "PATIENT"):
        set_field(own, label, "")
    return hashlib.blake2b(repr(sorted(own.items())).encode(), digest_size=8).hexdigest()
