"""The tests keep witnesses on a disk, so a copy of a machine's memory must take their mirrors too."""

import os
import shutil
from pathlib import Path


def mirror_of(witness):
    return Path(f"/dev/shm/larch-witness-{os.geteuid()}/{witness.name}.{witness.stat().st_ino}")


def copy_witness(witness, folder):
    copy = Path(shutil.copy(witness, folder))
    if mirror_of(witness).exists():
        shutil.copy(mirror_of(witness), mirror_of(copy))
    return copy
