"""Charts that two machines view and edit read as on a file, whatever was fetched ahead or cached."""

from collections.abc import Callable
from random import Random

import pytest

import test_gtm_basics
from cluster import Cluster
from gtm import Directory
from gtm_runs import add_routine, with_file
from test_rights import limit

PATIENTS = 1000
NO_SECRETS = [word for name in "^PAT ^ORDER ^DRUG ^USER ^CLASS".split() for word in ("--write", name)]


def viewing_line(random: Random, patient: int) -> str:
    view = f"do view^charts({patient},{random.randrange(1, 5)})"
    return random.choice([view, view, view, f"tstart () {view} tcommit", f"do report^charts({patient})",
                          f"lock +^PAT({patient}) {view} lock"])


@pytest.mark.parametrize("seed", test_gtm_basics.SEEDS)
def test_a_view_shows_every_edit_and_nothing_that_is_forbidden(
        cluster: Cluster, make_directory: Callable[..., Directory], seed: int) -> None:
    limit(cluster, "--everything")
    cluster.client("kill", "^PAT")
    directories = [make_directory(agent=0), make_directory(agent=1), with_file(make_directory)]
    add_routine("charts.m", *directories)
    ward, office, local = (directory.mumps() for directory in directories)
    for m in office, local:
        assert m.run(f"do fill^charts({PATIENTS})") == ""

    random, recent, denied, shown = Random(seed), [1], False, ""
    for step in range(1, 1001):
        if step % 200 == 0:
            denied = not denied
            cluster.admin("rights", "agent-ward", *(NO_SECRETS if denied else ["--everything"]))
        if random.random() < .3:  # A cold chart, or one that a report may have fetched ahead.
            near = (recent[-1] + random.randrange(20)) % PATIENTS
            recent = [*recent[-4:], 1 + random.choice([near, random.randrange(PATIENTS)])]
        m, patient = random.choice([ward, ward, office]), random.choice(recent)
        is_denied = denied and m is ward
        if random.random() < .4 and not is_denied:
            line = f"do edit^charts({patient},{random.randrange(10 ** 6)})"
        else:
            line = viewing_line(random, patient)
        expected = local.run(f"set denied={int(is_denied)} {line}")
        assert m.run(line) == expected, f"step {step}: {line}"
        shown += expected
    assert "error" not in shown and min(shown.count("denied"), shown.count("secret")) > 100
