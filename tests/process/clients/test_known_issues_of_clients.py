"""Promises that `larch load` doesn't yet keep."""

import pytest

from cluster import larch as run_larch
from known_issues import known_issue, promised


def load(cluster, text, *options):
    return run_larch("load", *options, "-", input=text, env=cluster.environment(), check=False)


@known_issue("A first value in the form of MUPIP's date is taken for a header")
def test_a_go_file_without_a_header_loads_whole_or_is_refused(shared):
    done = load(shared, "^VISIT(1)\n07-JAN-2027 10:15 seen\n^VISIT(2)\nsecond\n")
    promised(done.returncode != 0 or shared.client("data", "^VISIT(1)") == "1")


@known_issue("An extract doesn't say how long it is")
def test_an_extract_that_is_cut_at_a_lines_end_is_refused(shared):
    shared.client("shell", input="set ^A(1)=1,^A(2)=2,^A(3)=3\n")
    lines = shared.client("extract").splitlines(keepends=True)
    promised(load(shared, "".join(lines[:4])).returncode != 0)


@known_issue("The nodes that were read ahead of a bad line are dropped")
@pytest.mark.parametrize("options, length", [(["--missing-only"], 1), ([], 17 << 20)])
def test_the_nodes_before_a_bad_line_are_stored(shared, options, length):
    assert load(shared, f'label\nZWR\n^A(1)=1\n^A(2)="{"x" * length}\n', *options).returncode == 1
    promised(shared.client("data", "^A(1)") == "1")
