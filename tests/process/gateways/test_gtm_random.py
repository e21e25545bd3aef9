"""Random programs with interrupts, traps, local names and changes of $ZGBLDIR, beside a local file."""

import shutil
from random import Random

import pytest

import m_programs
import test_gnp
import test_gtm_library

cluster = test_gtm_library.cluster
make_directory = test_gtm_library.make_directory


@pytest.mark.parametrize("seed", test_gnp.SEEDS)
@pytest.mark.parametrize("options", [[], ["--defer-writes", "--passing-reads", "*"]], ids=["awaited", "deferred"])
def test_eventful_programs_get_what_they_would_from_a_local_file(make_directory, options, seed, capfd):
    gtm, local = make_directory(*options), make_directory()
    if seed % 2:
        gtm.add_remote_region("Other")
    local.make_local()
    for directory in gtm, local:
        shutil.copy(directory.folder / "larch.gld", directory.folder / "second.gld")
    pairs = []
    for process in range(3):
        if options:  # With deferral each process has its own local globals, and their locks.
            local.environment["larch_scratch"] = str(local.folder / f"scratch{process}.dat")
            local.tool("mupip", "create", "-region=SCRATCH")
        pairs.append((gtm.mumps(), local.mumps()))

    def run_both(process, line):
        for twin in pairs[process]:
            twin.start(line)
        ours, theirs = (twin.result() for twin in pairs[process])
        assert ours == theirs, f"process {process}: {line}"
        return ours

    for process in range(3):
        run_both(process, 'set (served,rang)=0,$zinterrupt="set served=served+1"')
    random = Random(seed)
    outcomes = [run_both(random.randrange(3), m_programs.eventful_line(random)) for _ in range(1500)]
    assert outcomes.count("0") > 30 and outcomes.count("1") > 30
    assert run_both(0, m_programs.DUMP).count("=") > 50
    assert all(int(run_both(process, f"write {count}")) > 10
               for process in range(3) for count in ["served", "rang"])
    assert "NODEFER" not in capfd.readouterr().err
