"""What is typed beats the environment, in every command."""

import os

import pytest

from cluster import larch

DATA_COMMANDS = [["get", "^A"], ["set", "^A", "1"], ["kill", "^A"], ["incr", "^A"], ["data", "^A"],
                 ["order", "^A(1)"], ["query", "^A"], ["merge", "^A", "^B"], ["load", "-"], ["extract"],
                 ["shell"], ["bench", "clinic"], ["bench", "set"], ["bench", "big"]]
CONFIG_COMMANDS = [["status"], ["verify"], ["init"], ["agent"], ["server", "--id", "1"], ["locks"], ["top"]]
ELSEWHERE = {**os.environ, "LARCH_AGENT": "/missing/inherited", "LARCH_CONFIG": "/missing/inherited"}


def complaint(*words):
    done = larch(*words, env=ELSEWHERE, check=False, input="^A=1\n")
    assert done.returncode != 0
    return done.stderr


@pytest.mark.parametrize("words, option", [(words, "--agent") for words in DATA_COMMANDS] +
                         [(words, "--config") for words in CONFIG_COMMANDS])
def test_an_option_beats_its_variable_which_counts_without_it(words, option):
    assert "/missing/typed" in complaint(*words, option, "/missing/typed")
    assert "/missing/inherited" in complaint(*words)


@pytest.mark.parametrize("words, option", [(["status"], "--config"), (["bench", "set"], "--agent"),
                                           (["bench", "big"], "--agent")])
def test_a_folder_beats_the_variable_and_clashes_with_the_option(words, option):
    assert "/missing/typed" in complaint(*words, "--dir", "/missing/typed")
    assert "excludes" in complaint(*words, "--dir", "/missing/typed", option, "/missing/too")
    assert "inherited" not in complaint(*words, "--dir", "")


def test_a_missing_configuration_says_how_to_name_a_cluster():
    assert "give --dir" in complaint("status")


def test_an_empty_agent_is_refused_rather_than_replaced_by_the_variable():
    assert "--agent" in complaint("kill", "--agent", "", "^A")


def test_a_kill_reaches_only_the_cluster_that_was_typed(make_cluster):
    production, test = make_cluster(), make_cluster()
    for cluster in (production, test):
        cluster.client("set", "^DPT", "1")
    production.client("kill", "--agent", test.agents[0].socket, "^DPT")
    assert (production.client("data", "^DPT"), test.client("data", "^DPT")) == ("1", "0")
