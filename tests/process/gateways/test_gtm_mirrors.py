"""What the library knows of the engine goes back with it. All else that a try changes is listed here."""

import bisect
import re
import subprocess
from pathlib import Path

from cluster import LARCH
from gtm_runs import add_routine, outcomes, with_runs

OUTLAST_A_REWIND = {
    "aside", "side_stack", "has_gone_back",  # The rewind's own.
    "barks_at", "has_news", "retry_in_library",  # The watchdog's.
    "text", "value",  # A LOCK's remaining time, which is written before each use.
    "furthest",  # What rewound tries have spent of $ZMAXTPTIME.
    "next_writer",  # Set once, with a change to the engine's code, which no rewind undoes.
    "last_listing",  # By which ZSHOW knows that a rewind has left it the lines of another.
    "has_used_cluster",  # Whether to time the answer to an input. A rewound try has used it too.
}


def variables_at(offsets):
    """Those of src/gtm/library."""
    listing = subprocess.check_output(["nm", "-CSn", Path(LARCH).parent / "liblarch-gtm.so"], text=True)
    lines = re.findall(r"^(\w+) (\w+) [bdu] (larch::gtm::.*)", listing, re.MULTILINE | re.IGNORECASE)
    symbols = [(int(start, 16), int(size, 16), name) for start, size, name in lines]
    found = (symbols[bisect.bisect(symbols, (offset + 1,)) - 1] + (offset,) for offset in offsets)
    return {name.split("::")[-1] for start, size, name, offset in found if 0 <= offset - start < size}


def test_a_process_that_is_rewound_inside_any_command_forgets_all_of_that_try(make_directory, folder):
    def play(directory):
        add_routine("mirrors.m", directory)
        shown = subprocess.run([directory.environment["gtm_dist"] + "/mumps", "-run", "mirrors"],
                               env=directory.environment, cwd=directory.folder, capture_output=True,
                               input=b"", timeout=200)
        directory.mumps().run("kill ^A,^M")
        return shown.stdout, shown.stderr, shown.returncode

    make_directory(agent=1).mumps().run("lock +^HELD")
    expected = play(make_directory("--no-runs"))
    assert b"^M(1,1)=" in expected[0] and expected[1:] == (b"", 0)
    drilled = with_runs(make_directory, LARCH_DRILL="rewinds=12,ways=end+call+timer+timer+timer+lies",
                        larch_gtm_survivors=str(folder / "survivors"))
    assert play(drilled) == expected
    assert outcomes(drilled)["drilled"] > 4000
    survivors = variables_at(set(map(int, (folder / "survivors").read_text().split())))
    assert survivors and survivors <= OUTLAST_A_REWIND
