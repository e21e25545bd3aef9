"""Programs whose every run is rewound several times, also after false answers, beside a local file."""

import re
import shutil
import subprocess
from random import Random

import pytest

import m_programs
import test_gtm_basics
from gtm_runs import add_routine, drill, outcomes, with_file, with_runs
from test_gtm_library import UTF8

SCENES = ("strings aliases indirect linking traps scratch files sockets timers interrupts jobs callouts "
          "transactions locks chance large unicode doomed").split()


def add_call_out(directory):
    subprocess.run(["cc", "-xc", "-", "-shared", "-fPIC", "-o", "tally.so"], cwd=directory.folder, check=True,
                   input=b"long next(int arguments) { static long count; return ++count; }")
    (directory.folder / "tally.xc").write_text("./tally.so\nnext: gtm_long_t next()\n")
    directory.environment["GTMXC_tally"] = "tally.xc"


def play(scene, directory):
    if scene == "callouts":
        add_call_out(directory)
    add_routine("scenes.m", directory)
    mumps = directory.environment["gtm_dist"] + "/mumps"
    done = subprocess.run([mumps, "-run", "scenes", scene], env=directory.environment, cwd=directory.folder,
                          input=b"", capture_output=True, timeout=200)
    m = directory.mumps()
    stored = m.run(m_programs.DUMP)
    m.run('set g="^%" for  set g=$order(@g) quit:g=""  kill @g')
    complaints = re.sub(rb".*-I-DBFILEXT.*\n", b"", done.stderr)  # YottaDB tells of a file that grows.
    return done.stdout, complaints, done.returncode, stored


@pytest.mark.parametrize("scene", SCENES)
def test_a_scene_prints_and_stores_what_it_does_on_a_file(make_directory, scene):
    def make(*options, **more):
        return make_directory(*options, **more, **(UTF8 if scene == "unicode" else {}))

    expected = play(scene, with_file(make))
    assert expected[0].endswith(b"\nend\n") and expected[1:3] == (b"", 0) and "^Last=0" in expected[3]
    for seed in 1, 2:
        gtm = with_runs(make, **drill(seed))
        assert play(scene, gtm) == expected
        tries = outcomes(gtm)
        assert tries["drilled"] >= 4 * tries["applied"] > 8


@pytest.mark.parametrize("seed", test_gtm_basics.SEEDS)
@pytest.mark.parametrize("kind", ["eventful", "silent", "transactions"])
def test_random_programs_on_two_machines_get_what_they_would_from_a_file(make_directory, kind, seed):
    machines = [with_runs(make_directory, agent, **drill(seed + agent)) for agent in (0, 1)]
    local = with_file(make_directory)
    for directory in *machines, local:
        shutil.copy(directory.folder / "larch.gld", directory.folder / "second.gld")
        (directory.folder / "step.m").write_text(m_programs.silenced(m_programs.STEP))
        directory.tool("mumps", "step.m")
    pairs = [(machines[process % 2].mumps(), local.mumps()) for process in range(3)]
    jobs = [[twin.run("write $job") for twin in pair] for pair in pairs]

    def run_both(process, line):
        for twin in pairs[process]:
            twin.start(line)
        ours, theirs = (twin.result() for twin in pairs[process])
        assert ours.replace(*jobs[process]) == theirs, f"process {process}: {line}"
        return ours

    for process in range(3):
        run_both(process, 'set (served,rang)=0,said="",$zinterrupt="set served=served+1"')
    random = Random(seed)
    for _ in range(600 if kind == "eventful" else 200):
        process = random.randrange(3)
        run_both(process, m_programs.eventful_line(random) if kind == "eventful" else
                 m_programs.silent_line(random, with_transactions=kind == "transactions"))
    assert run_both(0, m_programs.DUMP).count("=") > 20
    tries = outcomes(*machines)
    assert tries["applied"] > 100 and tries["drilled"] > 400 and tries["refused"] > 5
