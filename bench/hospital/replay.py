"""Types each terminal's lines again, alone, on a local file. That gives the right answers, and the program's
own computing, from GT.M itself and not from a second copy of the routines' logic."""

import itertools
from pathlib import Path

from gtm_files import LocalFile
from hospital.actions import Log
from hospital.files import field_of
from hospital.nodes import read_zwr
from hospital.records import by_record, digest, gathered
from hospital.terminal import switched_on


async def replay(log: Log, data: Path, routines: Path, folder: Path) -> None:
    file = LocalFile(folder)
    file.load(data)
    repeatable = (action for action in log.actions
                  if "^ZHTASK" not in action.call and "|refused" not in action.screen)
    names = set()
    for name, actions in itertools.groupby(repeatable, lambda action: action.terminal):
        async with switched_on(name, file.environment, routines) as terminal:
            for action in actions:
                again = await terminal.type(action.call, token=action.token)
                action.alone, action.own_seconds = again.fixed_part, again.answered - again.typed
                names.add(action.token)
    file.extract(folder / "replayed.zwr")
    for found, nodes in by_record(read_zwr(folder / "replayed.zwr")):
        if found and int(found[1]) > log.size.count_of(found[0]):
            record = gathered(found[0], nodes)
            if field_of(record, "NAME").partition(".")[0] in names:
                log.digests[field_of(record, "NAME")] = digest(found[0], record)
