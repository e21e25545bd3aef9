"""TSTART and its kin, where a second process or a fault takes part. test_gtm_random.py has the rest."""

import pytest

from agent_faults import outage
from cluster import wait_for


@pytest.fixture(params=[[], ["--no-runs"]], ids=["runs", "awaited"])
def pair(request, make_directory):
    return [make_directory(*request.param, agent=agent).mumps() for agent in (0, 1)]


def pause(m, line):
    """Runs the line as far as its first PAUSE, which waits for any input. Returns what it wrote."""
    return m.run(line.replace("PAUSE", "write ! read typed"))


def test_nobody_sees_a_transaction_until_its_outermost_commit(pair):
    m, other = pair
    pause(m, "set ^B=1 tstart () set ^A=1 tstart () kill ^B tcommit  PAUSE tcommit")
    assert other.run("write $data(^A),$data(^B)") == "01"
    assert m.run("") == ""
    assert other.run("write $data(^A),$data(^B)") == "10"


@pytest.mark.parametrize("read, change", [
    ("$get(^A(1))", "set ^A(1)=5"), ("$data(^A(2))", "set ^A(2,1)=1"), ("$order(^A(1))", "set ^A(2)=1"),
    ("$query(^A(1))", "kill ^A(3)"), ("$increment(^A(1))", "if $increment(^A(1))")])
def test_a_conflict_restores_variables_locks_and_scratch_nodes_and_applies_once(pair, read, change):
    m, other = pair
    m.run("set ^A(1)=1,^A(3)=3,(kept,lost)=0 lock +^OLD")
    pause(m, f"tstart (kept) set x={read}+$increment(kept)+$increment(lost)"
             "+$increment(^TMP($job))+$increment(^N) lock +^OLD,+^NEW($trestart) PAUSE tcommit")
    other.run(change)
    assert m.run("") == ""
    assert other.run("lock +^NEW(0):0 write $test lock +^NEW(1):0 write $test") == "10"
    assert m.run("") == ""
    assert m.run("write kept,lost,^TMP($job),^N lock -^OLD,-^OLD") == "1211"
    assert other.run("lock +^OLD:0 write $test") == "1"


def test_a_conflict_with_no_list_of_variables_is_an_error_that_leaves_no_update(pair):
    m, other = pair
    pause(m, 'set $etrap="do failed write $tlevel,$data(^B),$data(^TMP),! read typed trollback  quit" '
             "tstart  set ^B=$get(^A),^TMP($job)=1 lock +^L PAUSE tcommit")
    other.run("set ^A=1")
    said = m.run("")
    assert "TRESTNOT" in said and said.endswith("100")
    assert other.run("lock +^L:0 write $test") == "1"


@pytest.mark.parametrize("reads", [1, 3000])
def test_a_new_leader_fails_no_transaction_that_has_read_input(cluster, gtm, reads):
    m = gtm.mumps()
    pause(m, f'tstart  xecute "for i=1:1:{reads} set ^TMP($job,i)=$get(^A(i))" PAUSE tcommit')
    cluster.admin("member", "transfer")
    assert m.run("") == ""


@pytest.mark.parametrize("change", ["set ^A(1)=1", "kill ^A(2)", "set ^A(2)=2;kill ^A(2)"])
@pytest.mark.parametrize("then", ["", "set x=x+$get(^C) "])
def test_a_write_that_changes_no_answer_fails_no_transaction_that_cannot_restart(pair, change, then):
    m, other = pair
    pause(m, f"set ^A(1)=1 tstart  set x=^A(1)+$order(^A(1)) PAUSE {then}set ^B=x tcommit  write ^B")
    for part in change.split(";"):
        other.run(part)
    assert m.run("") == "1"


def test_restart_all_lets_it_restart_with_all_its_variables(make_directory):
    m, other = (make_directory("--restart-all").mumps() for _ in range(2))
    pause(m, "set n=0 tstart  set ^B=$get(^A)+$increment(n) PAUSE tcommit  write n,^B")
    other.run("set ^A=1")
    assert m.run("") + m.run("") == "12"


@pytest.mark.parametrize("locked", [0, 1])
@pytest.mark.parametrize("options, most_restarts", [([], "0"), (["--no-runs"], "123")])
def test_the_fourth_try_commits_though_others_never_stop_writing(make_directory, locked, options,
                                                                 most_restarts):
    m, *writers = (make_directory(*options, agent=agent).mumps() for agent in (0, 0, 1))
    for writer in writers:
        writer.start(f"for  quit:$data(^STOP)  lock:{locked} +^L set x=$increment(^A) lock ")
    wait_for(lambda: m.run("write $get(^A)>20") == "1")
    said = m.run(f'for i=1:1:5 tstart () set x=^A xecute "for n=1:1:1E6" lock:{locked} +^L '
                 "set ^A=x+1E6,tries=$trestart tcommit  lock  write tries")
    assert max(said) in most_restarts
    assert m.run("set ^STOP=1 write ^A\\1E6") == "5"


def test_a_fourth_try_leaves_its_names_to_the_turn_ahead_of_it(pair):
    ahead, behind = pair
    assert pause(behind, "tstart () set ^A=$get(^A)+1 lock +^L,-^L trestart:$trestart<2  "
                         "write:$trestart=2 ! read:$trestart=2 typed trestart:$trestart=2  tcommit") == ""
    assert pause(ahead, "tstart () set ^A=$get(^A)+1 trestart:$trestart<3  PAUSE "
                        "lock +^L:.2 write $test lock -^L tcommit") == ""
    behind.start("")
    behind.finished(within=0.2)
    assert ahead.run("") == "1"


def test_the_names_that_a_fourth_try_takes_early_never_close_a_cycle(pair):
    m, other = pair
    other.run("lock +^NEW")
    m.start("tstart () set x=$get(^A) lock:$trestart=3 +^NEW lock +^OLD trestart:$trestart<3  tcommit  lock")
    assert not m.finished(within=1)
    assert other.run("lock +^OLD:5 write $test lock") == "1"
    assert m.result() == ""


def test_leaving_a_transaction_by_zgoto_rolls_it_back_and_frees_its_locks(pair):
    m, other = pair
    assert m.run('do try("tstart  set ^A=1,^TMP($job)=1 lock +^L zgoto "_$zlevel) write $tlevel') == "0"
    assert other.run("lock +^L:30 write $test") == "1"
    assert m.run("write $data(^A),$data(^TMP)") == "00"


def test_a_node_that_goes_just_after_its_data_restarts_too(pair):
    m, other = pair
    m.run("set ^Q=1")
    assert pause(m, 'tstart () write $data(^Q) PAUSE write $get(^Q,"none") tcommit') == "1"
    other.run("kill ^Q")
    assert [m.run(""), m.run("")] == ["0", "none"]


def test_a_process_that_is_stopped_in_its_commit_leaves_both_parts(cluster, pair):
    m, other = pair
    job = m.run("write $job")
    with outage(cluster):
        assert m.run("tstart () set ^A=1,^TMP($job)=1 write ! tcommit") == ""
        assert not m.finished(within=.5)
        m.process.terminate()
        assert not m.finished(within=.5)
    m.process.wait(60)
    assert other.run(f"write $data(^A)=$data(^TMP({job}))") == "1"


def test_a_commit_that_outlasts_its_process_applies_whole(cluster, pair):
    m, other = pair
    job = m.run("lock +^L set ^TMP($job,0)=0 write $job")
    pause(m, "tstart () set ^A=1,^TMP($job,1)=1 PAUSE write ! tcommit")
    with outage(cluster):
        assert m.run("") == ""
        assert not m.finished(within=.5)
        m.process.terminate()
        m.finished(within=6)
    m.process.wait(60)
    assert other.run(f"lock +^L write $data(^A)=$data(^TMP({job},1))") == "1"


def test_a_transaction_may_span_lines_in_direct_mode(gtm):
    names = ",".join(f"v{number}" for number in range(100))
    gtm.tool("mumps", "-direct", commands=f"tstart ({names})\nset ^A=1\nwrite 1/0\ntcommit\n")
    assert gtm.mumps().run("write ^A") == "1"


def test_a_node_that_goes_between_two_reads_restarts_and_is_no_error(pair):
    m, other = pair
    m.run("set ^Q(1)=1,^Q(2)=2")
    assert pause(m, 'tstart () set n=$order(^Q("")) write n PAUSE write ^Q(n),"," tcommit') == "1"
    other.run("kill ^Q(1)")
    assert m.run("") == "2"
    assert m.run("") == "2,"
    assert "GVUNDEF" in m.run("tstart  write ^Q(2),^Q(1)")


def test_a_transaction_that_outlasts_its_claims_restarts_as_often_as_it_must(pair):
    m, other = pair
    said = pause(m, "tstart () write $trestart set ^B=$get(^A) PAUSE tcommit  write ^B")
    for value in range(6):
        other.run(f"set ^A={value}")  # It waits for the turn to end.
        said += m.run("")
    assert said + m.run("") == "01234445"


def test_a_second_explicit_restart_of_the_last_try_is_an_error(gtm):
    m = gtm.mumps()
    said = m.run('set $etrap="trollback  "_$etrap tstart () write $trestart set ^A=1 trestart')
    assert said.startswith("01234error") and "TRESTMAX" in said
    assert m.run("write $data(^A)") == "0"


def test_zmaxtptime_ends_a_transaction_that_restarts(gtm):
    m = gtm.mumps()
    said = m.run('set $etrap="trollback  "_$etrap,$zmaxtptime=1 '
                 'tstart () set ^A=1 trestart:\'$trestart  hang 60')
    assert "TPTIMEOUT" in said
    assert m.run("write $tlevel,$data(^A)") == "00"


def test_a_transaction_that_is_too_large_changes_nothing(gtm):
    m = gtm.mumps()
    said = m.run('set v=$justify("",2**20) tstart  do try("for i=1:1 set ^A(i)=v") '
                 'write ":",i>64,$data(^A(i-1)),$data(^A(i)) trollback  write $data(^A)')
    assert "TRANS2BIG" in said and said.endswith(":1100")


def test_a_transaction_over_both_a_local_file_and_larch_may_only_read(mixed):
    m, other = mixed.mumps(), mixed.mumps()
    assert m.run("set ^A=1,^TMP=0 tstart  set ^TMP=^A write ^TMP trollback  write ^TMP") == "10"
    for update in "set ^A=^TMP", "set ^TMP=^A", "kill:^A ^TMP", "if $increment(^TMP),^A":
        assert "local file" in m.run(f"tstart  {update} tcommit")
        assert m.run("write $tlevel,^A,^TMP") == "010"
    for change in "set ^A=2", "set ^TMP=5":  # The engine finds the second by itself.
        pause(m, "tstart () set x=^TMP+^A lock +^L($trestart) PAUSE tcommit  write x lock")
        other.run(change)
        assert m.run("") == ""
        assert other.run("lock +^L(0):0 write $test lock") == "1"
        assert m.run("") == ("2" if "^A" in change else "7")


def test_an_unlock_after_a_change_of_a_local_file_waits_for_the_commit(mixed):
    m, other = mixed.mumps(), mixed.mumps()
    pause(m, "set ^TMP=0 tstart () lock +^L set ^TMP=^TMP+1 lock -^L PAUSE tcommit  for  set busy=1")
    assert other.run("lock +^L:0 write $test") == "0"
    m.start("")
    assert other.run("lock +^L:30 write $test,^TMP") == "11"


BANK = """\
bank set done=0
 for  quit:$data(^STOP)  do move($random(4),$random(4),$random(9)) set done=done+1
 write done," ",+$get(^TMP($job))," ",+$get(^COUNT($job))," ",+$get(wrong)," ",worst
 quit
move(from,to,amount) tstart ():serial
 set total=0 for i=0:1:3 set total=total+^BANK(i)
 set ^BANK(from)=^BANK(from)-amount,^BANK(to)=^BANK(to)+amount
 set ^LOG($increment(^LOG))=from_" "_to_" "_amount,x=$increment(^TMP($job))+$increment(^COUNT($job))
 set:$trestart'<$get(worst) worst=$trestart
 tcommit
 set:total'=400 wrong=1
 quit
plain for done=0:1 quit:$data(^STOP)  set ^LOG($increment(^LOG))="0 0 0"
 write done
 quit
moved set (job,n)=0 for  set job=$order(^COUNT(job)) quit:'job  set n=n+^(job)
 write n
 quit
replay for i=0:1:3 set bank(i)=100
 for n=1:1:^LOG set from=+^LOG(n),to=$piece(^(n)," ",2),amount=$piece(^(n)," ",3) do
 . set bank(from)=bank(from)-amount,bank(to)=bank(to)+amount
 for i=0:1:3 write bank(i)=^BANK(i)
 quit
"""


@pytest.mark.parametrize("options", [[], ["--no-runs"]], ids=["runs", "awaited"])
def test_contended_transfers_apply_once_each_through_the_death_of_the_leader(
        cluster, make_directory, folder, options):
    machines = [make_directory(*options, LARCH_RUN_LOG=str(folder / "runs"), agent=agent) for agent in (0, 1)]
    for gtm in machines:
        (gtm.folder / "bank.m").write_text(BANK)
        gtm.tool("mumps", "bank.m")
    auditor, tellers = machines[0].mumps(), [gtm.mumps() for gtm in machines * 3]
    auditor.run("set ^LOG=0 for i=0:1:3 set ^BANK(i)=100")
    counts = [f"+$get(^COUNT({m.run('write $job')}))" for m in tellers]
    for m in tellers:
        m.start("do ^bank")
    plain = machines[1].mumps()
    plain.start("do plain^bank")

    def await_transfers():
        wanted = int(auditor.run("do moved^bank")) + 200
        wait_for(lambda: int(auditor.run("do moved^bank")) > wanted, 120)
        # One run of one teller may have made them all.
        all_rose = "&".join(f"({count}>{auditor.run(f'write {count}')})" for count in counts)
        wait_for(lambda: auditor.run(f"write {all_rose}") == "1", 120)

    await_transfers()
    cluster.leader().kill()
    await_transfers()
    auditor.run("set ^STOP=1")
    reports = [m.result() for m in tellers]
    assert not [report for report in reports if "error" in report]
    done, private, counted, wrong, worst = zip(*(map(int, report.split()) for report in reports))
    assert done == private == counted and not any(wrong)
    assert max(worst) > 0 if options else b"refused" in (folder / "runs").read_bytes()
    entries = sum(done) + int(plain.result())
    assert auditor.run('write ^LOG," " do replay^bank') == f"{entries} 1111"


@pytest.mark.parametrize("unlock", ["lock -^N", "lock ", "lock ^OTHER"])
def test_an_unlock_after_a_write_waits_for_the_commit(pair, tmp_path, unlock):
    m, other = pair
    m.run("set ^N=0")
    m.run(f'set spin="for  quit:$length($zsearch(go))",go="{tmp_path}/go"')
    assert m.run(f"tstart  lock +^N set ^N=^N+1 {unlock} write ! xecute spin tcommit") == ""
    assert other.run("lock +^N:0 write $test") == "0"
    (tmp_path / "go").touch()
    assert other.run("lock +^N write ^N") == "1"
    assert m.result() == ""


def test_a_transaction_that_gave_a_name_back_comes_after_whoever_wrote_under_it(pair):
    m, other = pair
    m.run("set ^N=0")
    m.run("""tstart () lock +^N set (mine,^N)=^N+1 lock -^N zsystem "true" write:'$trestart ! """
          "read:'$trestart go tcommit  write mine")
    assert other.run("lock +^N set (mine,^N)=^N+1 lock -^N write mine") == "1"
    assert m.run("") == "2"
    assert other.run("lock +^N write ^N") == "2"


@pytest.mark.parametrize("wait", ['zsystem "true"', "lock +^BUSY:2.1"])
@pytest.mark.parametrize("thought", [0.2, 3])
def test_a_counter_that_a_transaction_changed_under_a_lock_is_not_given_out_twice(pair, wait, thought):
    m, other = pair
    m.run("set ^N=0")
    other.run("lock +^BUSY")
    m.run(f"tstart () lock +^N set ^N=^N+1 lock -^N {wait} write:'$trestart ! read:'$trestart go tcommit")
    other.run("lock +^N set mine=^N+1")
    m.start("")
    other.run(f"hang {thought} set ^N=mine lock -^N")
    assert m.result() == ""
    assert other.run("lock +^N write ^N") == "2"


@pytest.mark.parametrize("lock", ["lock +^B", "xecute \"for  lock +^B:0 quit:$test\""])
def test_an_unlock_that_waits_for_the_commit_never_closes_a_cycle(pair, lock):
    m, other = pair
    other.run("lock +^B")
    m.start(f"tstart  lock +^A set ^A=1 lock -^A,+^AT {lock} tcommit  lock")
    wait_for(lambda: other.run("lock +^AT:0 write $test lock -^AT") == "0")
    assert other.run("lock +^A:30 write $test,$data(^A) lock") == "10"
    assert m.result() == ""
    assert other.run("lock +^A write ^A") == "1"


def test_a_transaction_may_unlock_more_names_than_a_session_may_hold(gtm):
    m, other = gtm.mumps(), gtm.mumps()
    names = ",".join(f"^A(i,{n})" for n in range(250))
    other.run("lock +^A(1,1000)")
    pause(m, f'tstart  xecute "for i=1:1:100 lock +({names}) set ^A(i)=1 lock -({names})" PAUSE tcommit')
    assert other.run("lock +^A(1,1):0 write $test lock +^A(100,1):0 write $test") == "01"
    other.run("lock -^A(100,1)")
    assert m.run("") + other.run("lock +^A:0 write $test,^A(100)") == "11"


@pytest.mark.parametrize("names", [1500, 25000])
def test_no_commit_passes_the_holder_of_its_last_name_among_very_many(gtm, names):
    m, other = gtm.mumps(), gtm.mumps()
    listed = ",".join(f"^A(i,{n})" for n in range(250))
    pause(m, f'tstart  xecute "for i=1:1:{names // 250} lock +({listed}) set ^A(i)=1 lock -({listed})" '
             'zsystem "true" PAUSE tcommit')
    other.run(f"lock +^A({names // 250},249)")
    assert "TRESTNOT" in m.run("")
    assert other.run("write $data(^A)") == "0"


@pytest.mark.parametrize("wait", ["hang .01", 'open "/dev/null" close "/dev/null"', "if $&larch.pid(1)!1",
                                  "lock +^BUSY:0", "lock +^BUSY:.1"])
def test_nobody_gets_between_an_unlock_and_its_commit(pair, wait):
    m, other = pair
    other.run("lock +^BUSY")
    pause(m, f"tstart  lock +^PAT(7) set ^PAT(7)=5 lock -^PAT(7) {wait} PAUSE tcommit")
    assert other.run("lock +^PAT(7):0 write $test") == "0"
    assert m.run("") == ""
    assert other.run("lock +^PAT(7) write ^PAT(7)") == "5"
