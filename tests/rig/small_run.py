"""The command line, testbed and faults of a check that needs only three distant servers and three agents."""

import argparse
import collections
import shutil
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from nemesis import Nemesis, lanes_of
from rig import DISTANCE
from testbed import Testbed


def make_faults(options, bed, clients):
    """Returns how many there were of each, once all have healed."""
    random, deadline = Random(options.seed), time.monotonic() + options.seconds
    lanes = [(Nemesis(bed, clients, Random(random.random()), bed.folder / "faults.record"), chosen)
             for names in lanes_of(far=True, crowded=False).values()
             if (chosen := [name for name in names if name in options.faults])]
    with ThreadPoolExecutor() as pool:
        for future in [pool.submit(nemesis.run, names, deadline) for nemesis, names in lanes]:
            future.result()
    bed.await_sound()
    time.sleep(max(1, deadline - time.monotonic()))
    return sum((nemesis.counts for nemesis, _ in lanes), collections.Counter())


def run_on_three_servers(description, faults, check):
    """Calls check(options, bed), and returns the exit status."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--seed", type=int, default=Random().randrange(10 ** 6), help="of the random choices")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--faults", nargs="*", choices=faults, default=faults, metavar="NAME")
    parser.add_argument("--dir", help="where to make the run's folder, which is kept if the run fails")
    options = parser.parse_args()
    bed = Testbed(Path(tempfile.mkdtemp(prefix="rig-", dir=options.dir)).resolve())
    try:
        bed.start(servers=3, agents=3)
        bed.proxies.distance = DISTANCE
        check(options, bed)
    except Exception:
        print(f"{traceback.format_exc()}FAILED with seed {options.seed}. The evidence is in {bed.folder}")
        return 1
    finally:
        bed.stop()
    shutil.rmtree(bed.folder)
    return 0
