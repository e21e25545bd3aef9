"""bench/m_hospital.py in its quick form, and its checks."""

import json
import re
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import LARCH, Process, free_ports, wait_for

BENCH = Path(__file__).resolve().parents[3] / "bench"
SIZE = ["--patients", 40, "--records", 5, "--backlog", 10]
QUICK = [
    *SIZE, "--seconds", 0.3, "--terminals", 8, "--rate", 200, "--users", 2, "--rounds", 1, "--transactions",
    "--crowd", 4, "--shift", 6
]


def hospital(*words, check=True, **options):
    done = subprocess.run([sys.executable, BENCH / "m_hospital.py", *map(str, words)], capture_output=True,
                          text=True, **options)
    assert done.returncode == 0 or not check, done.stderr
    return done


@pytest.fixture
def loaded(cluster, folder):
    hospital("data", *SIZE, folder / "data.zwr")
    cluster.client("load", folder / "data.zwr")
    return cluster


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def figures(cluster, *logs):
    (cluster.folder / "end.zwr").write_text(cluster.client("extract") + "\n")
    return json.loads(hospital("check", "--json", cluster.folder / "end.zwr", *logs).stdout)


def test_every_workload_passes_on_larch_and_gives_its_figure(loaded, gtm, folder):
    port = free_ports(1)
    address = f"127.0.0.1:{port}"
    trips = Process([LARCH, "bench", "trip-server", "--listen", address, "--dir", folder],
                    folder / "trip.log")
    trips.start()
    try:
        wait_for(lambda: listens(port), what="the trip server")
        hospital("run", folder / "log", *QUICK, "--trip", address, env=gtm.environment)
    finally:
        trips.stop()
    assert figures(loaded, folder / "log").keys() >= {
        "The thirty: trips", "The mix: actions a second", "Contended visit: most a second", "Tasks a second",
        "Adds a second to one file", "Re-index: times a file's time", "Cold report: records a second",
        "A crowd's vitals a second", "Posting: times a file's time",
        "A process's memory, MB", "Stamping: trips a record", "Import: times a file's time",
        "A screen, on a pipe: p99 trips", "A screen, on a terminal: p99 trips",
        "Sign-ons at once: longest ms", "Sign-ons logged by time: longest ms"
    }


def test_two_machines_lose_nothing_when_the_leader_is_killed(loaded, make_directory, folder):
    machines, logs = [make_directory(agent=part) for part in range(2)], [folder / "0.log", folder / "1.log"]
    mix = [*SIZE, "--workloads", "mix", "--seconds", 4, "--terminals", 16, "--rate", 50, "--transactions",
           "--parts", 2, "--breakdown"]
    with ThreadPoolExecutor() as pool:
        parts = [
            pool.submit(hospital, "run", logs[part], *mix, "--part", part, env=machines[part].environment)
            for part in range(2)
        ]
        wait_for(lambda: loaded.client("get", "^ZHSIGNON(0)") == "16^16", what="every user to sign on")
        loaded.leader().kill()
        for part in parts:
            part.result()
    assert "The mix: actions a second" in figures(loaded, *logs)
    shown = hospital("check", loaded.folder / "end.zwr", *logs).stderr
    assert float(re.search(r"Commits and claims, count \| ([\d.]+)", shown)[1]) >= 1  # For a sign-on.
    assert "doubled, or nobody added it" in hospital("check", loaded.folder / "end.zwr", logs[0],
                                                     check=False).stderr
    assert "given twice" in hospital("check", loaded.folder / "end.zwr", *logs, logs[0], check=False).stderr


@pytest.fixture(scope="module")
def sound_run(tmp_path_factory):
    """The texts of the extract and the log of a run on a local file."""
    folder = tmp_path_factory.mktemp("hospital")
    with pytest.MonkeyPatch.context() as patch:
        patch.syspath_prepend(BENCH)
        from gtm_files import LocalFile
    file = LocalFile(folder / "file")
    hospital("data", *SIZE, folder / "data.zwr")
    file.load(folder / "data.zwr")
    hospital("run", folder / "log", *QUICK, "--workloads", "thirty", "tasks", "report", "--seconds", 600,
             env=file.environment)
    file.extract(folder / "end.zwr")
    hospital("check", folder / "end.zwr", folder / "log")
    return {name: (folder / name).read_text() for name in ["end.zwr", "log"]}


# The data has 240 orders, 40 patients and 10 tasks, so the run's own begin at 241, 41 and 11.
DAMAGE = [
    ("end.zwr", r"(\^ZHORDER\(241,.*\n)+", "", "ORDER 241 is lost"),
    ("end.zwr", r"\^ZHORDER\(241,0\)(.*\n)", r"\g<0>^ZHORDER(999,0)\1", "ORDER 999 is doubled"),
    ("end.zwr", r"\^ZHORDER\(7,1\)=.*", '^ZHORDER(7,1)="other"', "ORDER 7 has changed"),
    ("end.zwr", r"\^ZHNOTE\(1,2,17,0\).*\n", "", "NOTE 1 isn't what"),
    ("end.zwr", r"(\^ZHORDER\(241,0\)=(?:[^^]*\^){3})\d+", r"\g<1>3", "ORDER 241 is in the wrong chart"),
    ("end.zwr", r"(\^ZHORDER\(242,0\)=[^^]*\^)\d+", r"\g<1>5", "ORDER's stamps are out of order"),
    ("end.zwr", r'\^ZHORDER\("C",\d+,241\).*\n', "", ",241) is None"),
    ("end.zwr", r'\^ZHORDER\("S","signed",241\).*\n', r'\g<0>^ZHORDER("S","new",241)=""\n', '"new",241) is'),
    ("end.zwr", r'\^ZHORDER\(0\)=.*', '^ZHORDER(0)="252^251"', "^ZHORDER(0) is"),
    ("end.zwr", r'\^ZHPAT\(41,"DOSES"\)=.*', '^ZHPAT(41,"DOSES")="4"', '"DOSES") is'),
    ("end.zwr", r'\^ZHPAT\(41,1\)="[^^]*', '^ZHPAT(41,1)="other', "an edit of PATIENT 41 TEXT1 is lost"),
    ("end.zwr", r'\^ZHAUDIT\("PATIENT",3,1\).*\n', "", "the audit of"),
    ("end.zwr", r'\^ZHRAN\(4\)=.*', '^ZHRAN(4)="backlog4backlog4"', "^ZHRAN(4) is"),
    ("end.zwr", r'\^ZHQUEUE\("LIVE","DUE",\d+,11\).*\n', "", "^ZHRAN(11) is None"),
    ("end.zwr", r'\^ZHBOX\("MAIL",\d+,1\).*\n', "", '^ZHBOX("MAIL"'),
    ("log", r'("screen": "\d+\+)', r"\g<1>1", "other answers than on a local file"),
    ("log", r'(counted \^ZHPAT\(41,\\"DOSES\\"\)) 2', r"\1 1", "skipped or repeated a number"),
    ("log", r"(\|orders \d+) thirty[^ |\"]*:signed", r"\1", "as absent"),
    ("log", r"(\|orders \d+ thirty[^ |\"]*):signed", r"\1:new", "as new"),
    ("log", r"(\|address 41 )[^|]*\|(orders 41 thirty)", r"\1|\2", "an address of another time"),
    ("log", r"\|opened 44", "|opened 43", "while it was open"),
    ("log", r'\|address 41', "|refused 41|address 41", "nobody had open"),
]


@pytest.mark.parametrize("name, pattern, replacement, complaint", DAMAGE, ids=[case[-1] for case in DAMAGE])
def test_the_check_finds_damage(sound_run, folder, name, pattern, replacement, complaint):
    damaged = re.sub(pattern, replacement, sound_run[name], count=1)
    assert damaged != sound_run[name]
    for file, text in {**sound_run, name: damaged}.items():
        (folder / file).write_text(text)
    done = hospital("check", folder / "end.zwr", folder / "log", check=False)
    assert done.returncode == 1 and complaint in done.stderr


@pytest.mark.parametrize("pattern, replacement, sign", [
    (r"\d\d-\w+-\d{4} ", "01-JAN-2020 ", "answered after its time"),
    (r"\Z", '^ZHJOB(77,"ENTRY")="1"\n', "still signed on"),
])
def test_an_extract_from_before_the_end_shows_no_loss(sound_run, folder, pattern, replacement, sign):
    early = re.sub(r"\^ZHORDER\(241,.*\n", "", sound_run["end.zwr"])
    (folder / "end.zwr").write_text(re.sub(pattern, replacement, early, count=1))
    (folder / "log").write_text(sound_run["log"])
    done = hospital("check", folder / "end.zwr", folder / "log", check=False)
    assert done.returncode == 1 and sign in done.stderr and "is lost" not in done.stderr
    done = hospital("check", "--ended", folder / "end.zwr", folder / "log", check=False)
    assert done.returncode == 1 and "ORDER 241 is lost" in done.stderr


@pytest.mark.parametrize("options, complaint", [
    (["--parts", 2], "only the workloads"),
    (["--part", 1], "--part must be"),
    (["--rate", 0], "must be above 0"),
])
def test_bad_options_get_a_clear_error(folder, options, complaint):
    done = hospital("run", folder / "log", *options, check=False, env={"gtm_dist": "/", "gtmgbldir": "none"})
    assert done.returncode != 0 and complaint in done.stderr
