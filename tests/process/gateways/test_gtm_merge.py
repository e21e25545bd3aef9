"""M's own MERGE, which GT.M makes of single reads and sets."""

import pytest

from cluster import wait_for


@pytest.fixture(params=[[], ["--defer-writes"]], ids=["awaited", "deferred"])
def gtm(request, make_directory):
    return make_directory(*request.param)


@pytest.mark.parametrize("source", ["^NEW", "^TMP", "new"])
def test_a_merge_that_ends_midway_copies_nothing(gtm, source):
    m = gtm.mumps()
    # The second node's key is too long at the destination. That ends it at a sure place, unlike a crash.
    assert m.run(f'set long=$justify("",600),{source}(1)="drug",{source}(2,long)="dose"') == ""
    assert m.run(f"merge ^ORD(long)={source}").startswith("error")
    assert m.run("set ^AFTER=1 write $data(^ORD),$data(^AFTER)") == "01"
    assert gtm.mumps().run("write $data(^ORD),$data(^AFTER)") == "01"


def test_on_a_local_file_it_leaves_a_part(make_directory):
    local = make_directory()
    local.make_local()
    m = local.mumps()
    assert m.run('set long=$justify("",600),new(1)=1,new(2,long)=2 merge ^ORD(long)=new').startswith("error")
    assert m.run("write $data(^ORD)") == "10"


@pytest.mark.parametrize("source, nodes", [("^NEW", 10000), ("new", 4096)])
def test_a_process_that_is_killed_in_a_merge_leaves_no_part_of_a_copy(cluster, gtm, source, nodes):
    m, reader = gtm.mumps(), gtm.mumps()
    m.run(f"for i=1:1:{nodes} set new(i)=i merge:i={nodes} {source}=new")
    m.start(f"for n=1:1 merge ^ORD(n)={source}")
    wait_for(lambda: reader.run("write $data(^ORD)") == "10")
    m.process.kill()
    assert reader.run(f'set n=$order(^ORD(""),-1) write $data(^ORD(n,1)),$data(^ORD(n,{nodes}))') == "11"


@pytest.mark.parametrize("nodes, size", [(10000, 1), (200, 30000)])
def test_a_local_variable_that_is_too_large_for_one_group_is_copied_whole(gtm, nodes, size):
    m = gtm.mumps()
    m.run(f"for i=1:1:{nodes} set new(i)=$justify(i,{size})")
    assert m.run("merge ^ORD(7)=new write $reference merge copy=^ORD(7)") == "^ORD(7)"
    assert m.run(f"for i=1:1:{nodes} write:copy(i)'=new(i) i") == ""


@pytest.mark.parametrize("destination", ["^COPY", "^TMP", "copy"])
def test_a_merge_is_not_failed_by_a_long_value_next_to_its_source(cluster, gtm, destination):
    cluster.client("set", "^PAT(7,1)", "short")
    cluster.client("set", "^PAT(8,1)", "x" * 40_000)
    m = gtm.mumps()
    assert m.run(f"merge {destination}=^PAT(7) write {destination}(1)") == "short"
    assert "%LARCH-E-LIMIT" in m.run("merge all=^PAT")


def test_a_merge_into_its_own_source_through_another_directory_changes_nothing(gtm):
    (gtm.folder / "copy.gld").write_bytes((gtm.folder / "larch.gld").read_bytes())
    m = gtm.mumps()
    assert m.run('set ^A(1)=1 merge ^|"copy.gld"|A(2)=^A').startswith("error")
    assert m.run("write $data(^A(2))") == "0"


def test_a_trigger_on_a_local_destination_may_use_larch(folder, make_directory):
    gtm = make_directory("--ignore-transactions", gtm_tmp=str(folder))  # Triggers need a path with no space.
    (gtm.folder / "copy.trg").write_text(
        '+^TMP(n=:) -commands=set -xecute="set ^SEEN(n)=$data(^PAT(8)) set ^LOG(n,1)=$query(^PAT(7,2))"\n')
    gtm.tool("mupip", "trigger", "-triggerfile=copy.trg")
    m = gtm.mumps()
    assert m.run("set ^PAT(7,1)=1,^PAT(7,2)=2,^PAT(8,1)=3 merge ^TMP=^PAT(7)") == ""
    assert m.run("write ^TMP(1),^TMP(2),^SEEN(2),^LOG(1,1),^LOG(2,1)") == "1210^PAT(8,1)^PAT(8,1)"


@pytest.mark.parametrize("destination", ["^COPY", "copy"])
def test_a_merge_copies_something_of_a_source_that_is_never_empty(gtm, destination):
    m, writer = gtm.mumps(), gtm.mumps()
    replace = 'do &larch.begin(),&larch.kill("^LAB(7)"),&larch.set(node,1) set x=$&larch.commit(.applied)'
    assert writer.run("set ^LAB(7)=1,^LAB(8)=1 write $increment(^READY)") == "1"
    writer.start(f'for  for node="^LAB(7,1)","^LAB(7)" {replace}')
    seen = set()

    def has_seen_enough():
        for _ in range(300):
            seen.add(m.run(f"kill {destination} merge {destination}=^LAB(7) write $data({destination})"))
        return seen >= {"1", "10"}

    wait_for(has_seen_enough)
    assert seen <= ({"1", "10"} if destination == "^COPY" else {"1", "10", "11"})  # That one is many reads.
