"""The hospital's files: where their records and fields lie, and their indexes."""

from dataclasses import dataclass
from functools import cached_property

from hospital.nodes import Key, Nodes

# Each field's number in the dictionary is its place here, from 1. Its value is its node and piece.
FIELDS = {
    **{label: ("0", piece) for piece, label in
       enumerate(["NAME", "WHEN", "SERIAL", "PATIENT", "USER", "STATUS", "ITEM"], 1)},
    **{f"TEXT{piece}": ("1", piece) for piece in range(1, 10)},
}
POINTERS = ["PATIENT", "USER", "ITEM"]  # Each to the file of its name.
INDEXES = {"B": "NAME", "C": "PATIENT", "D": "WHEN", "I": "ITEM", "S": "STATUS", "T": "TEXT1"}
TEXTS = tuple(label for label in FIELDS if label.startswith("TEXT"))


@dataclass(frozen=True)
class File:
    root: Key
    indexes: str
    audited: tuple[str, ...] = ()
    lacks: tuple[str, ...] = ()

    @cached_property
    def labels(self) -> list[str]:
        return [label for label in FIELDS if label not in self.lacks]

    def index_entries(self, number: str, record: Nodes) -> list[Key]:
        values = ((index, field_of(record, INDEXES[index])) for index in self.indexes)
        return [(*self.root, index, value, number) for index, value in values if value]


def field_of(record: Nodes, label: str) -> str:
    """A record's keys are relative to it."""
    node, piece = FIELDS[label]
    pieces = record.get((node, ), "").split("^")
    return pieces[piece - 1] if piece <= len(pieces) else ""


def set_field(record: Nodes, label: str, value: object) -> None:
    node, piece = FIELDS[label]
    pieces = record.get((node, ), "").split("^")
    pieces += [""] * (piece - len(pieces))
    pieces[piece - 1] = str(value)
    record[(node, )] = "^".join(pieces)


# As in VistA, some globals hold both tables that never change and busy files.
FILES = {
    "USER": File(("ZHPERSON", "1"), "B", lacks=("PATIENT", )),
    "NAMES": File(("ZHPERSON", "2"), "BC"),
    "ITEM": File(("ZHCLINIC", "1"), "B", lacks=("PATIENT", )),
    "VITAL": File(("ZHCLINIC", "2"), "BCDI"),
    "ALLERGY": File(("ZHCLINIC", "3"), "BC", audited=("STATUS", )),
    "CONSULT": File(("ZHCLINIC", "4"), "BCDIS"),
    "PATIENT": File(("ZHPAT", ), "BDT", audited=TEXTS, lacks=("PATIENT", )),
    "ORDER": File(("ZHORDER", ), "BCDIS"),
    "NOTE": File(("ZHNOTE", ), "BCDIST"),
    "VISIT": File(("ZHVISIT", ), "BCDI"),
    "PROVIDER": File(("ZHPROVIDER", ), "BC"),
    "ENCOUNTER": File(("ZHENCOUNTER", ), "BCD"),
    "ENROLMENT": File(("ZHENROLMENT", ), "BCS"),
    "SPECIMEN": File(("ZHSPECIMEN", ), "BCD"),
    "APPOINTMENT": File(("ZHAPPOINTMENT", ), "BCDI", audited=("STATUS", )),
    "CHANGE": File(("ZHCHANGE", ), "BD", lacks=("USER", "STATUS", "ITEM")),
    "SIGNON": File(("ZHSIGNON", ), "BDS", lacks=("PATIENT", )),
    "MESSAGE": File(("ZHMESSAGE", ), "BD", lacks=("PATIENT", "ITEM")),
    "ALERT": File(("ZHALERT", ), "BCD", lacks=("ITEM", )),
    "BODY": File(("ZHMESSAGES", "1"), "BD", lacks=("PATIENT", )),
    "ENVELOPE": File(("ZHMESSAGES", "2"), "BDS", lacks=("PATIENT", )),
    "HISTORY": File(("ZHHISTORY", ), "BCDI"),
    "RESULT": File(("ZHRESULT", ), "D"),
}
