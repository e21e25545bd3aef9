"""The package `larch`, which gives M code what M lacks."""

import pytest

import test_gtm_library
from cluster import wait_for


COMMIT = "set x=$&larch.commit(.applied) write applied"
WALK = 'for  set x=$&larch.next(walk,.node,.value) quit:node=""  '


def failure(m, line):
    assert "ZCSTATUSRET" in m.run(line)
    return m.run("do &larch.error(.text) write text")


def test_a_group_applies_whole_or_not_at_all(gtm):
    m = gtm.mumps()
    m.run('set ^A(1)="old",^B(1,2)=1,^C=1,^C(1)=1')
    group = ('do &larch.begin(),&larch.equals("^A(1)",expected),&larch.has("^B","data")'
             ',&larch.has("^B","novalue")'
             ',&larch.set($name(^A("x"_$char(0,200))),$char(0,255)),&larch.kill("^B"),&larch.zkill("^C")'
             ',&larch.increment("^N",2.5),&larch.increment("^N",1) ' + COMMIT)
    state = 'write $data(^B),",",$data(^C),",",$get(^A("x"_$char(0,200)))=$char(0,255)'
    assert m.run(f'set expected="new" {group}') == "0"
    assert m.run(state) == "10,11,0"
    assert m.run(f'set expected="old" {group}') == "1"
    assert m.run(state) == "0,10,1"
    assert m.run("set x=$&larch.sum(1,.a),x=$&larch.sum(2,.b) write a,b") == "2.53.5"
    assert "2 increments" in failure(m, "set x=$&larch.sum(3,.a)")


def test_groups_replace_transactions_among_many_jobs(gtm):
    workers = [gtm.mumps() for _ in range(4)]
    workers[0].run("set ^FROM=200,^TO=0")
    for worker in workers:
        worker.start('set n=0 for  set from=^FROM do &larch.begin(),&larch.equals("^FROM",from)'
                     ',&larch.set("^FROM",from-1),&larch.increment("^TO",1)'
                     " set x=$&larch.commit(.applied),n=n+applied quit:n=50")
    assert [worker.result() for worker in workers] == [""] * 4
    assert workers[0].run('write ^FROM,",",^TO') == "0,200"


@pytest.mark.parametrize("steps, cause", [
    ('&larch.begin(),&larch.set("^A(",1)', "INVALID"),
    ('&larch.begin(),&larch.set("^A")', "2 arguments"),
    ('&larch.begin(),&larch.has("^A","any")', "novalue"),
    ('&larch.begin() xecute "for i=1:1:5000 do &larch.kill(""^A"")" do &larch.kill("^A")', "LIMIT"),
    ('&larch.set("^A",1)', "starts with begin"),
    ('&larch.begin() tstart  do &larch.kill("^A")', "no part of a transaction")])
def test_a_bad_step_fails_its_whole_group(gtm, steps, cause):
    m = gtm.mumps()
    assert cause in failure(m, f'do {steps},&larch.set("^B",1) {COMMIT}')
    assert m.run("trollback:$tlevel  write $data(^A),$data(^B)") == "00"
    assert m.run(f'do &larch.begin(),&larch.set("^B",1) {COMMIT},^B') == "11"


def test_a_merge_is_never_seen_in_part(gtm):
    writer, reader = gtm.mumps(), gtm.mumps()
    writer.run('for i=1:1:300 set ^FROM(i)=i')
    reader.start('for  if $data(^TO(1)) write $data(^TO(300)) quit')
    assert writer.run('set x=$&larch.merge("^TO","^FROM") write ^TO(150)') == "150"
    assert reader.result() == "1"
    assert "inside" in failure(writer, 'set x=$&larch.merge("^TO(1)","^TO")')


def test_shared_locks_exclude_only_writers(cluster, gtm):
    first, second, writer = (gtm.mumps() for _ in range(3))
    share = 'set x=$&larch.share("^PAT(7)",{},.granted) write granted'
    assert [reader.run(share.format(0)) for reader in (first, second)] == ["1", "1"]
    assert writer.run('lock +^PAT(7,1):0 write $test') == "0"
    second.halt()
    first.run('set x=$&larch.unshare("^PAT(7)")')
    assert writer.run("lock +^PAT:0 write $test") == "1"
    assert first.run(share.format(".2")) == "0"
    assert "timeout" in failure(first, share.format('"soon"'))
    first.start(share.format('""'))
    wait_for(lambda: len(cluster.listing("locks", "^PAT")) == 2)
    writer.run("lock")
    assert first.result() == "1"


@pytest.mark.parametrize("size", [10, 30000])  # One page, and many.
def test_a_walk_is_of_one_instant(gtm, size):
    m, rival = gtm.mumps(), gtm.mumps()
    m.run(f'for i=1:1:100 set ^W(i,"a"_$char(9))=$justify(i,{size})')
    m.run('set x=$&larch.walk("^W",.walk)')
    rival.run("kill ^W(1),^W(100) set ^W(101)=1")
    line = f'set n=0 {WALK}set n=n+1 write:n\'=$translate(value," ")!(node\'=$name(^W(n,"a"_$char(9)))) node'
    assert m.run(line) == ""
    assert m.run("write n") == "100"
    assert "not open" in failure(m, "set x=$&larch.next(walk,.node,.value)")


def test_open_walks_are_bounded(gtm):
    m = gtm.mumps()
    assert "64 walks" in failure(m, 'for  set x=$&larch.walk("^W",.next),walk=next')
    assert m.run('do &larch.close(walk) set x=$&larch.walk("^W",.walk) ' + WALK) == ""


def test_references_are_read_and_written_as_utf8_mode_does(make_directory):
    m = make_directory(**test_gtm_library.UTF8).mumps()
    m.run("set name=$name(^U($char(955,8203,133))) do &larch.begin(),&larch.set(name,1) " + COMMIT)
    assert m.run(f'set x=$&larch.walk("^U",.walk) {WALK}write @name,@node') == "11"


def test_a_step_whose_arguments_the_engine_rejects_fails_its_group(gtm):
    m = gtm.mumps()
    debit = 'do &larch.begin(),&larch.increment("^STOCK",-10)'
    for arguments, error in [('"^WARD",nothing', "UNDEF"), ('"^WARD",10,11', "ZCARGMSMTCH")]:
        assert error in m.run(f"{debit},&larch.increment({arguments})")
        assert m.run("set x=$&larch.commit(.applied) write applied").startswith("error")
        assert m.run("write $data(^STOCK)") == "0"


def test_a_misspelt_step_fails_its_group(gtm):
    m = gtm.mumps()
    debit = 'do &larch.begin(),&larch.increment("^STOCK",-10)'
    commit = "set x=$&larch.commit(.applied) write applied"
    for name, error in [("larch.incr", "ZCRTENOTF"), ("larch.INCREMENT", "ZCRTENOTF"),
                        ("lrach.increment", "ZCCTENV"), ("increment", "ZCCTENV")]:
        assert error in m.run(f'{debit},&{name}("^WARD",10)')
        assert m.run(commit).startswith("error")
        assert m.run("write $data(^STOCK)") == "0"
    assert m.run(f"{debit},&larch.error(.text) {commit},^STOCK") == "1-10"


@pytest.mark.parametrize("credit", [
    'do &larch.increment("^WARD",10*^RATE)', 'do &larch.equals("^OPEN",1/zero)',
    'set $ecode=",U1," do &larch.increment("^WARD",10)',
    'tstart () do &larch.increment("^WARD",10) trestart:\'$trestart  tcommit'])
def test_an_error_or_a_restart_among_its_steps_fails_a_group(gtm, credit):
    m = gtm.mumps()
    m.run(f'set zero=0 do &larch.begin(),&larch.increment("^STOCK",-10) {credit}')
    assert "between the group's begin and its commit" in failure(m, COMMIT)
    assert m.run("write $data(^STOCK),$data(^WARD)") == "00"


@pytest.mark.parametrize("event", ['set $zinterrupt="set n=1",x=$zsigproc($job,10)',
                                   'set $ztimeout=".01:set n=1"', 'set n=$text(+1^missing)=""'])
def test_what_is_no_error_fails_no_group(gtm, event):
    m = gtm.mumps()
    assert m.run(f'set n=0 do &larch.begin(),&larch.set("^A",7) {event} for  quit:n  hang .01') == ""
    assert m.run(f"{COMMIT},^A") == "17"


def test_a_restart_of_a_later_transaction_fails_no_group(gtm):
    m = gtm.mumps()
    m.run('do &larch.begin() tstart () do &larch.set("^A",7) tcommit')
    m.run("tstart () trestart:'$trestart  tcommit")
    assert m.run(f"{COMMIT},^A") == "17"


def test_a_restart_skips_no_node_of_a_walk(gtm):
    m = gtm.mumps()
    step = "set x=$&larch.next(walk,.node,.value)"
    m.run(f'set (^A(1),^A(2),^A(3),^A(4))=1,x=$&larch.walk("^A",.walk) {step}')
    assert m.run(f"tstart () trestart:'$trestart  {step} tcommit  write node") == "^A(2)"
    assert "has restarted" in failure(m, f"tstart () {step} trestart:'$trestart  tcommit")


def test_all_64_walks_may_be_long(gtm):
    m = gtm.mumps()
    m.run('for i=1:1:200 set ^A(i)=$justify("",20000)')
    assert m.run('for n=1:1:64 set x=$&larch.walk("^A",.walk) write:n=64 walk') == "64"


def test_a_step_whose_region_cannot_be_opened_fails_its_group(gtm):
    gtm.tool("mumps", "-run", "GDE", commands=(
        "add -name OLD -region=OLD\nadd -region OLD -dynamic=OLD\nadd -segment OLD -file=absent.dat\nexit\n"))
    m = gtm.mumps()
    debit = 'do &larch.begin(),&larch.increment("^STOCK",-10)'
    commit = "set x=$&larch.commit(.applied) write applied"
    # YottaDB names a region's file without opening it, so there the commit is the first to fail.
    said = m.run(debit + ',&larch.increment("^OLD",10)')
    assert said == "" if "YottaDB" in m.run("write $zyrelease") else "DBFILERR" in said
    assert m.run(commit).startswith("error")
    assert m.run("write $data(^STOCK)") == "0"
    assert m.run(f"{debit} {commit},^STOCK") == "1-10"
