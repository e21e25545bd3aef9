#!/usr/bin/python3
"""Times unmodified M: references that need no trip beside a local file's, and transactions on Larch."""

import argparse
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from m_databases import BUILD, Database, Network, enter_private_network, started
from machines import LINK_MS, run

MACHINES = 8


def mumps(database: Database, entry: str, *arguments: object, machine: int = 0) -> str:
    environment = database.environments[machine]
    folder = database.cluster.folder / f"routines-{machine}"
    shutil.copytree(Path(__file__).with_name("primitives"), folder, dirs_exist_ok=True)
    return run([f"{environment['gtm_dist']}/mumps", "-run", entry, *arguments],
               env={**environment, "gtmroutines": "."}, cwd=folder)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--larch", default=str(BUILD / "larch"))
    parser.add_argument("--link-ms", type=int, default=LINK_MS)
    parser.add_argument("--only", choices=["references", "transactions"])
    given = parser.parse_args()
    enter_private_network()
    if given.only != "transactions":
        columns = []
        for way in "file", given.larch:
            with started(way, Network(link_ms=0)) as database:
                columns.append(mumps(database, "references").splitlines())
        print(f"{'ns':32}  file Larch")
        for on_file, on_larch in zip(*columns):
            print(on_file + on_larch[-6:])
    if given.only == "references":
        return
    with started(given.larch, Network(link_ms=given.link_ms, clients=MACHINES)) as database:
        print("1,000 reads and 50 sets: {} ms; one plain set: {} ms".format(
            *mumps(database, "large^transactions").split()))
        with ThreadPoolExecutor(MACHINES) as pool:
            lines = pool.map(lambda n: mumps(database, "hot^transactions", MACHINES, machine=n),
                             range(MACHINES))
            commits, restarts, longest = zip(*(map(int, line.split()) for line in lines))
        print(f"One node from {MACHINES} machines: {sum(commits) / 5:.0f} commits/s, "
              f"at most {max(restarts)} restarts and {max(longest)} ms")


if __name__ == "__main__":
    main()
