"""M's own MERGE, which reaches Larch as a set for each node."""

import pytest

import test_gtm_library
from known_issues import known_issue, promised

make_directory = test_gtm_library.make_directory


@pytest.fixture
def cluster(make_cluster):
    return make_cluster()


@known_issue("GT.M makes a MERGE of single sets, and the library passes them on one by one")
def test_a_merge_that_ends_midway_copies_nothing(gtm):
    m = gtm.mumps()
    # The second node's key is too long at the destination. That ends it at a sure place, unlike a crash.
    assert m.run('set long=$justify("",600),^NEW(1)="drug",^NEW(2,long)="dose"') == ""
    assert m.run("merge ^ORD(long)=^NEW").startswith("error")
    left = m.run("write $data(^ORD)")
    assert left in ("0", "10")
    promised(left == "0", "the drug was copied without its dose")
