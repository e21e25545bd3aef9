"""Where rights and certificates don't yet do just what they say."""

import importlib
import time
from pathlib import Path

import pytest

from cluster import LARCH
from known_issues import known_issue, promised
from test_rights import is_refused, limit, record


@pytest.fixture
def package(monkeypatch):
    monkeypatch.syspath_prepend(Path(LARCH).parent / "python")
    return importlib.import_module("larch")


@known_issue("Without the right to read ^%, it seems absent")
def test_the_global_named_percent_is_denied_as_any_other(cluster):
    limit(cluster, "--read", "^LOG").client("set", "^%", 1, agent=1)
    assert is_refused(cluster, "get", "^%Z")
    promised(is_refused(cluster, "get", "^%"))


@known_issue("After a change of rights, unlocking the outer of two locks ends the session")
def test_nested_locks_can_be_freed_once_their_right_has_gone(cluster, package):
    with package.connect(limit(cluster, "--everything").agents[0].socket) as db:
        assert db.lock(("PAT", 7)) and db.lock(("PAT", 7, "orders"))
        cluster.admin("rights", "agent-ward", "--read-only")
        try:
            db.unlock(("PAT", 7))
        except package.Denied as error:
            promised(False, error)


@known_issue("A walk that names a start leaves no record")
def test_a_walk_from_a_start_is_recorded(cluster, package):
    with package.connect(limit(cluster, "--everything").agents[0].socket) as db:
        db["BIG"] = {number: "x" * 500 for number in range(1, 3000)}
        assert len(list(db.walk(("BIG",), after=("BIG", 0)))) == 2999
    time.sleep(1)
    promised(any("^BIG" in what for _, what in record(cluster)))
