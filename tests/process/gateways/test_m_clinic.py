"""`larch bench clinic --mumps`."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import larch

SMALL = ["--rate", 3000, "--patients", 40, "--think", 0.05, "--sessions", 8, "--warm-up", 0, "--seconds", 2]


def clinic(directory, *options, **choices):
    return larch("bench", "clinic", "--mumps", *SMALL, *options, env=directory.environment, **choices)


@pytest.fixture
def local(make_directory):
    directory = make_directory()
    directory.make_local()
    return directory


@pytest.mark.parametrize("mix", [[], ["--record-depth", 3, "--indexed", "--header-saves", "--audited-views"]])
def test_the_m_form_passes_its_checks_on_a_local_file(local, mix):
    report = json.loads(clinic(local, *mix, "--json").stdout)
    assert report["passed"] and report["final_check_done"] and report["settings"]["style"] == "m"
    assert report["parts"][0]["saves"] > 0 and report["waits"]["chart_in_m"]["count"] > 0


@pytest.mark.parametrize("damage, complaint", [
    ('for p=1:1:40 set ^ZBPAT(p,"ORD",^ZBPAT(p,"ORD",0),3)="other"', "wrong value"),
    ('for p=1:1:40 kill ^ZBPAT(p,"ORD",^ZBPAT(p,"ORD",0),3)', "order missed a field"),
    ('for f=1:1:200 set ^ZBDD(f,2,0)="0^other"', "stale or wrong definition"),
    ('for p=1:1:40 set ^ZBPAT(p,"DOSE")=2', "doses and entries disagree"),
    ("for n=41:1:400 set ^ZBOR(n,9)=1", "an order's number was taken twice"),
    ("kill ^ZBDD", "GVUNDEF"),
])
def test_the_m_form_finds_wrong_answers(local, damage, complaint):
    clinic(local, "--phase", "load")
    assert local.mumps().run(damage) == ""
    done = clinic(local, "--phase", "run", check=False)
    assert done.returncode == 1 and complaint in done.stdout


def test_m_parts_on_larch_share_the_native_forms_data_and_final_check(cluster, gtm, folder):
    cluster.admin("bench", "clinic", *SMALL, "--phase", "load")
    results = [folder / f"part-{part}.json" for part in range(2)]
    together = ["--phase", "run", "--start-at", time.time() + 3, "--warm-up", 2]
    options = [word for word in SMALL if word not in ("--warm-up", 0)]

    def run_part(part):
        larch("bench", "clinic", "--mumps", *options, *together, "--part", f"{part}/2", "--json",
              results[part], env=gtm.environment)

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(run_part, range(2)))
    merged = json.loads(cluster.admin("bench", "merge", *results, "--json").stdout)
    assert merged["passed"] and merged["final_check_done"]
    assert all(part["saves"] > 0 for part in merged["parts"])


def test_progress_gives_each_period_once_and_takes_nothing_from_the_result(local):
    *periods, whole = map(json.loads, clinic(local, "--progress", 0.25, "--json").stdout.splitlines())
    assert periods and whole["passed"] and whole["final_check_done"]
    for count in (lambda report: report["requests"], lambda report: report["waits"]["view"]["count"]):
        assert sum(map(count, periods)) <= count(whole)


def test_without_a_global_directory_the_error_says_so():
    assert "gtmgbldir" in larch("bench", "clinic", "--mumps", env={}, check=False).stderr
