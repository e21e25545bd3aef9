#!/usr/bin/env python3
"""Records transactions and runs among plain writers, under faults, and checks serial order."""

import collections
import shlex
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "process"))

import serial_order  # noqa: E402
from cluster import LARCH, larch  # noqa: E402
from counters import watch  # noqa: E402
from ledger import LEASE, Clerk  # noqa: E402
from nemesis import ESCROW_FAULTS, KEEPER_FAULTS, LANES, LINK_FAULTS  # noqa: E402
from rig import PATIENCE, RELAYS  # noqa: E402
from small_run import make_faults, run_on_three_servers  # noqa: E402

FAULTS = [*LANES["servers"], *LANES["network"], *LANES["clients"], *ESCROW_FAULTS, *KEEPER_FAULTS,
          *LINK_FAULTS, "bounce", "flood"]
RUN_TELLER = Path(LARCH).with_name("rig_run_teller")
COUNTERS = ["receipts", "conflicts", "claims", "claims_expired", "writes_behind_claims",
            "transactions_too_old", "unleased_answers"]


def m_command(bed, agent):
    home = bed.folder / f"{agent}-gtm"
    way = ["--no-runs"] * (agent is bed.agents[-1]) + ["--reopen"] * (agent is bed.agents[1])
    exports = larch("gtm-env", "--agent", agent.socket, *way, home).stdout
    mumps = f'cd {shlex.quote(str(home))}\n{exports}exec "$gtm_dist/mumps"'
    subprocess.run(f'{mumps} {shlex.quote(str(RELAYS / "teller.m"))}', shell=True, check=True)
    return f"{mumps} -run teller"


def term_of(bed):
    return max(server["counters"]["term"] for server in bed.status()["servers"] if server["counters"])


def finish(tellers):
    deadline = time.monotonic() + PATIENCE + LEASE
    return [complaint for teller in tellers for complaint in teller.complaints_by(deadline)]


def record(options, bed, counts):
    """Returns the complaints that need no checker."""
    tellers = [Clerk(f"teller{number}", bed.folder,
                     [options.seed, agent.socket, m_command(bed, agent), RUN_TELLER], "teller.py")
               for number, agent in enumerate(bed.agents, 1)]
    done = threading.Event()
    with ThreadPoolExecutor() as pool:
        rise = pool.submit(watch, bed, COUNTERS, done)
        try:
            for teller in tellers:
                teller.start()
            counts.update(make_faults(options, bed, tellers))
            for teller in tellers:
                teller.ask_to_finish()
            complaints = finish(tellers)
        finally:
            done.set()
            for teller in tellers:
                teller.discard()
    counts.update(rise.result())
    return complaints


def check(options, bed):
    def read_cells():
        return serial_order.read_cells(bed.folder.glob("*.steps"))

    counts, term = collections.Counter(), term_of(bed)
    complaints = record(options, bed, counts)
    is_calm = not options.faults and term_of(bed) == term
    sweep = [options.seed, bed.agents[0].socket, "sweep", *read_cells()]
    complaints += finish([Clerk("sweep", bed.folder, sweep, "teller.py").start()])
    cells = read_cells()
    complaints += serial_order.check(cells, is_calm)
    assert not complaints, "".join(f"\nBROKEN {complaint}" for complaint in complaints[:20])
    bed.admin("verify", "--timeout", 60)
    bed.check_logs()
    counts.update(serial_order.count(cells))
    print("PASSED", *(f"{name}={count}" for name, count in sorted(counts.items())))


if __name__ == "__main__":
    sys.setswitchinterval(0.0002)  # The proxies share this interpreter.
    sys.exit(run_on_three_servers(__doc__, FAULTS, check))
