"""Finds the records in an extract."""

import hashlib
import itertools
from typing import Iterable, Iterator

from hospital.files import FILES, set_field
from hospital.nodes import Key, Node, Nodes

RecordId = tuple[str, str]  # A file and a number.
_ROOTS = {file.root: name for name, file in FILES.items()}


def file_of(key: Key) -> tuple[str, Key]:
    """And the key within it. Outside the files, the name is empty."""
    depth = 1 if key[:1] in _ROOTS else 2
    return _ROOTS.get(key[:depth], ""), key[depth:]


def _record_of(node: Node) -> RecordId | None:
    file, key = file_of(node[0])
    return (file, key[0]) if file and len(key) > 1 and key[0].isdigit() and key[1].isdigit() else None


def by_record(nodes: Iterable[Node]) -> Iterator[tuple[RecordId | None, Iterator[Node]]]:
    """Headers, indexes, and whatever a record has under a name belong to none."""
    return itertools.groupby(nodes, _record_of)


def gathered(file: str, nodes: Iterable[Node]) -> Nodes:
    """A record, with keys that are relative to it."""
    depth = len(FILES[file].root) + 1
    return {key[depth:]: value for key, value in nodes}


def digest(file: str, record: Nodes) -> str:
    """Of what doesn't depend on other users, or on the time."""
    edited_by_all: Key = ("1", ) if file == "PATIENT" else ()
    own = {key: value for key, value in record.items() if key != edited_by_all}
    for label in ("WHEN", "SERIAL", "PATIENT"):
        set_field(own, label, "")
    return hashlib.blake2b(repr(sorted(own.items())).encode(), digest_size=8).hexdigest()
