"""Nodes, and their ZWR text. No subscript or value here needs escapes, but for quotes."""

from datetime import datetime
from pathlib import Path
from typing import Iterable, Iterator

Key = tuple[str, ...]  # A global's name, and its subscripts.
Node = tuple[Key, str]
Nodes = dict[Key, str]


def key_of(reference: str) -> Key:
    return tuple(reference[1:].replace('"', "").replace("(", ",").rstrip(")").split(","))


def reference_to(key: Key) -> str:
    subscripts = ",".join(part if part.isdigit() else f'"{part}"' for part in key[1:])
    return f"^{key[0]}({subscripts})" if subscripts else f"^{key[0]}"


def difference(key: Key, found: str | None, expected: str | None) -> str:
    return f"{reference_to(key)} is {found!r}, and should be {expected!r}"


def write_zwr(nodes: Iterable[Node], path: Path) -> None:
    with open(path, "w") as file:
        file.write("The hospital\n01-JAN-2020 00:00:00 ZWR\n")
        file.writelines('{}="{}"\n'.format(reference_to(key), value.replace('"', '""'))
                        for key, value in nodes)


def time_of_zwr(path: Path) -> float:
    """The Unix time in its header, which has whole seconds, and is taken to be of this time zone."""
    with open(path, encoding="latin-1") as file:
        file.readline()
        return datetime.strptime(" ".join(file.readline().split()[-3:-1]), "%d-%b-%Y %H:%M:%S").timestamp()


def read_zwr(path: Path) -> Iterator[Node]:
    """Leaves out other programs' globals."""
    with open(path, encoding="latin-1") as file:
        lines = (line.rstrip("\n").partition("=") for line in file if line.startswith("^ZH"))
        for reference, _, value in lines:
            yield key_of(reference), value[1:-1].replace('""', '"') if value.startswith('"') else value
