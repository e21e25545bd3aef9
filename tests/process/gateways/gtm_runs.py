"""What the tests of runs share."""

import collections
import shutil
from pathlib import Path


def drill(seed):
    """Has each run rewound in every way, and each image checked. Odd seeds do as on an old kernel."""
    return {"LARCH_DRILL": f"rewinds=4,ways=end+call+timer+lies+lies,seed={seed}",
            "larch_gtm_check_image": "1", **({"larch_gtm_image": "compared"} if seed % 2 else {})}


def with_runs(make_directory, agent=0, **variables):
    directory = make_directory(agent=agent)
    directory.environment.update(variables, LARCH_RUN_LOG=str(directory.folder / "runs.log"))
    return directory


def with_file(make_directory):
    directory = make_directory()
    directory.make_local()
    return directory


def add_routine(name, *directories):
    for directory in directories:
        shutil.copy(Path(__file__).parent / "routines" / name, directory.folder)
        directory.tool("mumps", name)


def outcomes(*directories):
    """How many tries ended in each way."""
    log = b"".join((directory.folder / "runs.log").read_bytes() for directory in directories)
    return collections.Counter(line.split()[0].decode() for line in log.splitlines())
