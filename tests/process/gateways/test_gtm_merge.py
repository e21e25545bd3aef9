"""M's own MERGE, SET $PIECE and SET $EXTRACT, which GT.M makes of single reads and sets."""

import itertools

import pytest

from cluster import wait_for
from gtm_runs import with_file
from known_issues import known_issue, promised
from test_gtm_library import UTF8
from test_rights import limit


@pytest.fixture
def gtm(either):
    return either


@pytest.mark.parametrize("source", ["^NEW", "^TMP", "^TMP($job)", "new"])
def test_a_merge_that_ends_midway_copies_nothing(gtm, source):
    m = gtm.mumps()
    # The second node's key is too long at the destination. That ends it at a sure place, unlike a crash.
    assert m.run(f'set long=$justify("",600),x=$name({source}),@x@(1)="drug",@x@(2,long)="dose"') == ""
    assert m.run(f"merge ^ORD(long)={source}").startswith("error")
    assert m.run("set ^AFTER=1 write $data(^ORD),$data(^AFTER)") == "01"
    assert gtm.mumps().run("write $data(^ORD),$data(^AFTER)") == "01"


def test_on_a_local_file_it_leaves_a_part(make_directory):
    local = make_directory()
    local.make_local()
    m = local.mumps()
    assert m.run('set long=$justify("",600),new(1)=1,new(2,long)=2 merge ^ORD(long)=new').startswith("error")
    assert m.run("write $data(^ORD)") == "10"


@pytest.mark.parametrize("source, nodes", [("^NEW", 10000), ("new", 4096), ("new", 20000)])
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


def test_a_reference_through_an_empty_subscript_finds_nothing(gtm, make_directory):
    local = make_directory()
    local.make_local()
    lines = ['set ^A=0,^A(1)=1,^A(1,2)=2,^A(2)=3,e=""', "merge ^B=^A(1,e),b=^A(1,e) write $data(^B),$data(b)",
             "write $get(^A(e,1),9),$data(^A(e,1)),$order(^A(e,1)),$order(^A(e,e),-1)", "write ^A(e,1)",
             "write $query(^A(1,e,5)),$query(^A(e,e))", "kill ^A(e,1) zkill ^A(e,1) write $data(^A)",
             "zwrite ^A(e,*)"]
    ours, theirs = gtm.mumps(), local.mumps()
    for line in lines:
        assert ours.run(line).split(",")[0] == theirs.run(line).split(",")[0], line


def test_a_merge_into_its_own_source_through_another_directory_changes_nothing(gtm):
    (gtm.folder / "copy.gld").write_bytes((gtm.folder / "larch.gld").read_bytes())
    m = gtm.mumps()
    assert m.run('set ^A(1)=1 merge ^|"copy.gld"|A(2)=^A').startswith("error")
    assert m.run("write $data(^A(2))") == "0"


def test_a_trigger_on_a_local_destination_may_read_larch(folder, make_directory):
    gtm = make_directory(gtm_tmp=str(folder))  # Triggers need a path with no space.
    gtm.add_local_file()
    (gtm.folder / "copy.trg").write_text(
        '+^TMP(n=:) -commands=set '
        '-xecute="set ^UTILITY(n)=$data(^OWN($job))_$data(^PAT(8))_$query(^PAT(7,2))"\n'
        '+^TMP(1,1) -commands=set -xecute="set ^PAT=1"\n')
    gtm.tool("mupip", "trigger", "-triggerfile=copy.trg")
    m = gtm.mumps()
    assert m.run("set ^PAT(7,1)=1,^PAT(7,2)=2,^PAT(8,1)=3,^OWN($job,1)=4,^(2)=5") == ""
    for source, values in ("^PAT(7)", "12"), ("^OWN($job)", "45"):
        assert m.run(f"merge ^TMP={source} write ^TMP(1),^TMP(2),^UTILITY(2)") == f"{values}1010^PAT(8,1)"
    assert "trigger on a local file" in m.run('set $etrap="do failed^driver" set ^TMP(1,1)=1')
    assert m.run("write $data(^PAT)") == "10"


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
    assert seen == {"1", "10"}


@pytest.mark.parametrize("start", ["", "tstart () "])
@pytest.mark.parametrize("source", ["^NEW", "new"])
def test_a_large_merge_that_fails_at_its_last_node_leaves_nothing(gtm, start, source):
    m = gtm.mumps()
    m.run(f'set long=$justify("",600),new(9999,long)=1 for i=1:1:5000 set new(i)=i merge:i=5000 {source}=new')
    said = m.run(f'{start}set ^BEFORE=1 do try^driver("merge ^ORD(long)={source}") tcommit:$tlevel')
    assert said.startswith("error") and m.run("write $data(^BEFORE),$data(^ORD)") == "10"


@pytest.mark.parametrize("start", ["", "tstart () "])
@pytest.mark.parametrize("source", ["^NEW(1)", "^NEW(2)", "new(2)"])
@pytest.mark.parametrize("options", [[], ["--no-runs"]], ids=["runs", "awaited"])
def test_a_merge_that_is_refused_leaves_nothing(cluster, make_directory, options, start, source):
    make_directory(agent=1).mumps().run('set (^NEW(1,"lab"),^NEW(2,"lab"),^NEW(2,"orders"))=1')
    limit(cluster, "--read", "all", "--write", '^ORD(7,"lab")')
    m = make_directory(*options).mumps()
    m.run("merge new=^NEW")
    assert "DENIED" in m.run(f'{start}do try^driver("merge ^ORD(7)={source}") tcommit:$tlevel')
    assert m.run("write $data(^ORD)") == "0"


@pytest.mark.parametrize("nodes", [20, 40000])
def test_a_merge_into_a_variable_is_of_one_instant(gtm, make_directory, nodes):
    m, writer = gtm.mumps(), make_directory(agent=1).mumps()
    writer.run(f"for i=1:1:{nodes} set new(i)=0 merge:i={nodes} ^LAB=new")
    writer.start(f"for n=1:1 tstart () set (^LAB(1),^LAB({nodes}))=n tcommit  hang .001")
    seen = set()
    while len(seen) < 10:
        first, last = m.run(f'kill copy merge copy=^LAB write copy(1)," ",copy({nodes})').split()
        assert first == last
        seen.add(first)


@pytest.mark.parametrize("variables", [{}, UTF8], ids=["M", "UTF-8"])
@pytest.mark.parametrize("options", [[], ["--no-runs"]], ids=["runs", "awaited"])
def test_no_splice_of_a_node_undoes_anothers(make_directory, options, variables):
    parts = ['$piece(^A,"^",{})', '$piece(^B,"ab",{0},{0})', '$extract(^C,{})', '$piece(@name,"^",{})',
             '$zpiece(^E,"^",{})', '$zextract(^F,{})']
    jobs = [make_directory(*options, agent=agent, **variables).mumps() for agent in (0, 1)]
    for m in jobs:
        m.run('set name="^D",(^A,^B,^C,^D,^E,^F)=""')
    for part in parts:
        for place, m in enumerate(jobs, 1):
            own = part.format(place)
            m.start(f"for i=1:1:60 write:i>1&({own}'=(i-1#10)) i set {own}=i#10 hang .001")
        assert [m.result() for m in jobs] == ["", ""], part


def test_a_splice_of_a_variable_is_no_splice_of_the_node_that_it_came_from(gtm):
    m, other = gtm.mumps(), gtm.mumps()
    assert m.run('set ^A="a^b",x=^A write ! read go set $piece(x,"^",2)=1,^A=x write ^A') == ""
    other.run('set ^A="c^d"')
    assert m.run("") == "a^1"


def test_a_splice_of_an_indirect_variable_changes_no_later_set(gtm, make_directory):
    ours, file = gtm.mumps(), with_file(make_directory).mumps()
    for name, splice, start, stored in itertools.product(
            ["@v", "@v@(1)"], ['$piece({},"^",{})', '$piece({0},"^^",{1},{1})', "$extract({},{})"],
            ["{}=^A", '{}="d^e^f",old=$get(^A)'],
            ["{}", "$get({})", '{}_""', "$select(1:{})", "$extract({},1,99)", '""_{}', "{0},^A={0}",
             '{}_"!"']):
        line = (f'set v="x",^A="a^b^c",{start.format(name)},{splice.format(name, 2)}=1,'
                f"{splice.format(name, 3)}=2,^A={stored.format(name)} write ^A")
        assert ours.run(line) == file.run(line), line


@known_issue("ZSHOW into a global is a kill and many sets, so a process that ends in it leaves a part")
def test_a_zshow_that_ends_midway_leaves_nothing(make_directory):
    gtm = make_directory("--no-runs")
    m, reader = gtm.mumps(), gtm.mumps()
    m.start('for i=1:1:200000 set v(i)=i zshow:i=200000 "V":^ERR')
    wait_for(lambda: reader.run("write $data(^ERR)") != "0")
    m.process.kill()
    promised(reader.run('write $data(^ERR("V",200000))') != "0")
