import random

import pytest

from cluster import larch as run_larch

pytestmark = pytest.mark.sanitized


def test_each_command_prints_its_bare_result(shared):
    client = shared.client
    assert client("set", '^PAT(7,"name")', "Ada") == ""
    assert client("get", '^PAT("7","name")') == "Ada"
    assert [client("incr", "^PAT(7)", *by) for by in [(), ("-3",), ("-.5",)]] == ["1", "-2", "-2.5"]
    client("merge", '^PAT("copy")', "^PAT(7)")
    assert [client("data", ref) for ref in ["^X", '^PAT(7,"name")', "^PAT", "^PAT(7)"]] == [
        "0",
        "1",
        "10",
        "11",
    ]
    assert [client("order", ref) for ref in ['^PAT("")', "^PAT(7)", '^PAT("copy")']] == ["7", "copy", ""]
    assert client("order", "--reverse", '^PAT("")') == "copy"
    assert client("order", "^A") == "^PAT"
    assert client("query", "^PAT(7)") == '^PAT(7,"name")'
    assert client("query", "--reverse", '^PAT(7,"name")') == "^PAT(7)"
    client("kill", "--value-only", "^PAT(7)")
    assert client("data", "^PAT(7)") == "10"
    client("kill", "^PAT")
    assert client("data", "^PAT") == "0"


def test_a_missing_value_differs_from_an_empty_one(run):
    run("set", "^A", "")
    assert run("get", "^A").stdout == b"\n"
    assert run("get", "^B", status=1).stdout == b""
    assert run("get", "^B", "--default", "none").stdout == b"none\n"


def test_a_value_is_stored_as_typed(run):
    for words in [("007",), ('"quoted"',), ("a,b c",), ("[1,2]",), ("{}",), ("-.5",), ("--", "-x"), ("get",)]:
        run("set", "^A", *words)
        assert run("get", "^A").stdout.decode() == words[-1] + "\n"


def test_a_mistake_names_its_cause_and_changes_nothing(run):
    run("set", "^N", "1E18")
    for words, status, cause in [
        (("set", "PAT(7)", "x"), 1, b"expected a reference"),
        (("set", "^PAT(name)", "x"), 1, b"column 6"),
        (("set", '^PAT("")', "x"), 1, b"a subscript is empty"),
        (("set", "^" + "N" * 32, "x"), 1, b"the limit is 31"),
        (("merge", "^N(1)", "^N"), 1, b"inside the other"),
        (("incr", "^N"), 1, b"can't be stored exactly"),
        (("incr", "^N", "1,000"), 2, b"not a number"),
        (("set", "^N"), 2, b"VALUE"),
        (("set", "^N", "two", "words"), 2, b"not expected"),
    ]:
        assert cause in run(*words, status=status).stderr
    assert run("extract").stdout.splitlines()[2:] == [b'^N="1E18"']


def test_long_binary_values_come_back_whole(run):
    """mg-dbx twice lost values over 32 KB."""
    for size in [0, 32767, 32768, 65536, 1 << 20]:
        value = random.Random(size).randbytes(size)
        run("set", "^A", "--stdin", input=value)
        assert run("get", "^A", "--raw").stdout == value
    assert b"limit" in run("set", "^A", "--stdin", input=value + b"x", status=1).stderr
    assert run("get", "^A", "--raw").stdout == value


def test_a_missing_agent_is_named(folder):
    assert "LARCH_AGENT" in run_larch("get", "^A", env={}, check=False).stderr
    assert (
        "no.sock: No such file" in run_larch("get", "^A", "--agent", folder / "no.sock", check=False).stderr
    )


def test_a_comma_always_separates_sockets(shared, folder):
    agents = f"{folder}/no.sock,{shared.agents[0].socket},{folder}/no.sock"
    run_larch("data", "^A", "--agent", agents)
    run_larch("data", "^A", env={"LARCH_AGENT": agents})
    (folder / "a,b").symlink_to(shared.agents[0].socket)
    assert "/a: No" in run_larch("data", "^A", "--agent", folder / "a,b", check=False).stderr
