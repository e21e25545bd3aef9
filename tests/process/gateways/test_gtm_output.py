"""Output waits in its run, as on a slow link, and only the process's own scratch nodes pass it."""

import contextlib
import os
import re
import signal
import socket
import struct
import subprocess
import time
from collections.abc import Callable, Iterator

import pytest

from agent_faults import outage
from cluster import Cluster, wait_for
from gtm import Directory, Mumps
from gtm_runs import drill, outcomes, with_runs
from known_issues import known_issue, promised
from test_gtm_library import await_waiter
from test_gtm_terminals import FORCEDHALT, Clerk, await_wait_for_larch, is_writing

MakeDirectory = Callable[..., Directory]
REPORT = 'for i=1:1:500 set ^TMP($job,i)=i write "line ",^TMP($job,i),!'
QUOTED_REPORT = '"' + REPORT.replace('"', '""') + '"'
LINES = "".join(f"line {i}\n" for i in range(1, 501))


@contextlib.contextmanager
def connected(m: Mumps) -> Iterator[socket.socket]:
    """The other end of its device "s"."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        m.run(f'open "s":(connect="127.0.0.1:{port}:TCP":delimiter=$char(10)):60:"socket"')
        with listener.accept()[0] as link:
            link.settimeout(60)
            yield link


def waits_for_output(gtm: Directory) -> int:
    return len(re.findall(r" cause=(write|send|fwrite) ", (gtm.folder / "runs.log").read_text()))


def all_output(m: Mumps, code: str) -> str:
    return m.process.communicate(code.encode() + b"\n", timeout=120)[0].decode()


def test_a_report_to_a_pipe_takes_no_trip_for_each_line(make_directory: MakeDirectory) -> None:
    gtm = with_runs(make_directory)
    assert all_output(gtm.mumps(), REPORT) == LINES + "\n"
    assert waits_for_output(gtm) == 0


def test_nor_does_one_to_a_socket(make_directory: MakeDirectory) -> None:
    gtm = with_runs(make_directory)
    m = gtm.mumps()
    with connected(m) as link:
        m.run(f'use "s" xecute {QUOTED_REPORT} close "s"')
        assert link.makefile().read() == LINES
    assert waits_for_output(gtm) == 0


def test_nor_does_one_to_a_terminal(make_directory: MakeDirectory) -> None:
    gtm = with_runs(make_directory)
    clerk = Clerk(gtm, "report", "", [REPORT, 'write "end" read line'])
    clerk.type("\r")
    clerk.expect("end")
    clerk.process.kill()
    clerk.process.wait()
    clerk.keyboard.close()
    assert re.findall(r"line \d+", clerk.screen) == LINES.splitlines()
    assert waits_for_output(gtm) == 0


@pytest.mark.parametrize("seed", [1, 2])
def test_a_rewound_run_shows_each_line_once(make_directory: MakeDirectory, seed: int) -> None:
    gtm = with_runs(make_directory, **drill(seed))
    assert all_output(gtm.mumps(), REPORT) == LINES + "\n"
    assert outcomes(gtm)["drilled"] > 0


def test_more_than_a_link_holds_leaves_whole_and_in_order(gtm: Directory) -> None:
    code = 'for i=1:1:300 set ^TMP($job,i)=i write $justify(i,i*17#5000+3),!'
    lines = "".join(f"{i:>{i * 17 % 5000 + 3}}\n" for i in range(1, 301))
    assert all_output(gtm.mumps(), code) == lines + "\n"


CHANGES = ["set ^SENT=1", "set x=$increment(^SENT)", "set a(1)=1 merge ^SENT=a", "merge ^SENT=^BEGUN",
           "tstart () set ^SENT=1 tcommit", "lock -^L set ^SENT=1", "set ^SENT($job)=1",
           "if $increment(^SENT($job))", "set a(1)=1 merge ^SENT($job)=a", "merge ^SENT($job)=^BEGUN"]


@pytest.mark.parametrize("change", CHANGES)
def test_a_process_that_dies_in_a_commit_has_recorded_nothing_that_it_never_sent(
        cluster: Cluster, gtm: Directory, change: str) -> None:
    m = gtm.mumps()
    m.run("lock +^L set x=$data(^SENT)")
    with outage(cluster):
        m.start(f'kill ^BEGUN set ^BEGUN=1 write "order",! {change}')
        await_wait_for_larch(m.process)
        time.sleep(1)
        m.process.send_signal(signal.SIGSTOP)  # So that the commit applies, and it never hears.
        os.waitpid(m.process.pid, os.WUNTRACED)
    wait_for(lambda: cluster.client("data", "^BEGUN", agent=1) == "1")
    assert cluster.listing("locks", "^L")
    m.process.kill()
    assert m.process.stdout.read() == b""
    assert cluster.client("data", "^SENT", agent=1) == "0"


@known_issue("A killed process's own ^TMP and ^UTILITY can be ahead of its output")
def test_nor_has_it_set_scratch_nodes_after_that(cluster: Cluster, gtm: Directory) -> None:
    m = gtm.mumps()
    job = m.run("set ^A=0 write $job")
    with outage(cluster):
        m.start('set ^TMP($job,0)=1 write "order",! set ^TMP($job,1)="sent"')
        await_wait_for_larch(m.process)
        time.sleep(1)
        m.process.send_signal(signal.SIGSTOP)  # So that the commit applies, and it never hears.
        os.waitpid(m.process.pid, os.WUNTRACED)
    wait_for(lambda: cluster.client("data", f"^TMP({job},0)", agent=1) == "1")
    m.process.kill()
    promised(b"order" in m.process.stdout.read() or cluster.client("data", f"^TMP({job},1)", agent=1) == "0")


def test_output_is_not_held_while_the_program_polls(gtm: Directory) -> None:
    m, other = gtm.mumps(), gtm.mumps()
    assert m.run('set ^TMP($job)=1 write "waiting",! for  quit:$data(^GO)') == "waiting"
    other.run("set ^GO=1")
    assert m.result() == ""


def test_output_to_a_file_is_not_held(make_directory: MakeDirectory) -> None:
    gtm = with_runs(make_directory)
    gtm.mumps().run(f'open "report":newversion use "report" xecute {QUOTED_REPORT} use $p')
    assert (gtm.folder / "report").read_text() == LINES
    assert waits_for_output(gtm) > 0


def test_a_write_to_a_reader_that_has_gone_is_an_error(gtm: Directory) -> None:
    m = gtm.mumps()
    with connected(m):
        pass
    assert "SOCKWRITE" in m.run('use "s":ioerror="trap" new $etrap set $etrap="use $p do failed^driver" '
                                'for i=1:1:100 set ^TMP($job,i)=i write i,!')


def test_a_process_can_be_stopped_while_its_reader_takes_nothing(gtm: Directory) -> None:
    m = gtm.mumps()
    m.start('for i=1:1 set ^TMP($job)=i write $justify(i,999),!')
    wait_for(lambda: is_writing(m.process))
    m.process.terminate()
    m.process.stdout.close()
    assert m.process.wait(60) == FORCEDHALT


def test_a_write_that_blocks_and_then_fails_is_not_recorded(cluster: Cluster, gtm: Directory) -> None:
    m = gtm.mumps()
    m.start('write $justify("",30000),! hang .1 set ^A=1 write $justify("",60000),! set ^SENT=1')
    wait_for(lambda: cluster.client("data", "^A") == "1" and is_writing(m.process))
    m.process.stdout.close()
    m.process.stdin.close()
    m.process.wait(60)
    assert cluster.client("data", "^SENT") == "0"


@contextlib.contextmanager
def local_link(gtm: Directory, m: Mumps) -> Iterator[socket.socket]:
    """As `connected`, but the kernel knows at once if this end stops reading."""
    with socket.socket(socket.AF_UNIX) as listener, contextlib.chdir(gtm.folder):
        listener.bind("lab")
        listener.listen()
        m.run('set ^A=0 open "s":(connect="lab:LOCAL":ioerror="trap"):60:"socket"')
        with listener.accept()[0] as link:
            yield link


def reset(link: socket.socket) -> None:
    link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    link.close()


def lose_order(cluster: Cluster, m: Mumps, code: str, link: socket.socket,
               leave: Callable[[socket.socket], None] = reset) -> str:
    """The receiver leaves while the program waits for the cluster."""
    m.run("set ^A=0")
    with outage(cluster):
        m.start(code)
        await_wait_for_larch(m.process)
        time.sleep(0.5)
        leave(link)
    said = m.result()
    assert m.run("trollback:$tlevel  set ^LATER=1 write ^LATER") == "1"
    return said


def stop_reading(link: socket.socket) -> None:
    link.shutdown(socket.SHUT_RD)


ORDER = 'new $etrap set $etrap="use $principal do failed^driver",^A=1 use "s" write "order" use $principal '


@pytest.mark.parametrize("change", [
    "set ^SENT=1", "if $increment(^SENT)", "merge ^SENT=^A", "set a=1 merge ^SENT=a", "lock +^L set ^SENT=1",
    'hang .01 close "s" set ^SENT=1', 'do &larch.merge("^SENT","^A")', "tstart () set ^SENT=1 tcommit"])
def test_the_write_that_follows_lost_output_fails(cluster: Cluster, gtm: Directory, change: str) -> None:
    m = gtm.mumps()
    with connected(m) as link:
        assert lose_order(cluster, m, ORDER + change, link).startswith("error ")
    assert cluster.client("data", "^SENT") == "0"


@pytest.mark.parametrize("use", ['use "s" write 1', 'use "s" read x', "read x:0"])
def test_but_none_does_after_an_error_or_an_input(cluster: Cluster, gtm: Directory, use: str) -> None:
    m = gtm.mumps()
    with connected(m) as link:
        code = f'{ORDER} hang .01 {use} use $principal set ^LOG="gone" write ^LOG'.replace("  ", " ")
        assert lose_order(cluster, m, code, link) == "gone"


@pytest.mark.parametrize("code", [
    ORDER + "set ^SENT=1", ORDER.replace(",^A=1", " tstart ") + "lock +^L set ^SENT=1 tcommit"])
@pytest.mark.parametrize("ioerror, said, sent",
                         [("trap", "error %GTM-E-SOCKWRITE", "0"), ("notrap", "", "1")])
def test_a_local_sockets_error_comes_at_its_write(cluster: Cluster, gtm: Directory, code: str, ioerror: str,
                                                  said: str, sent: str) -> None:
    m = gtm.mumps()
    with local_link(gtm, m) as link:
        m.run(f'use "s":ioerror="{ioerror}" use $principal')
        assert lose_order(cluster, m, code, link, stop_reading).split(",")[0].replace("YDB", "GTM") == said
    assert cluster.client("data", "^SENT") == sent


def test_a_transaction_commits_nothing_for_a_peer_that_has_closed(cluster: Cluster, gtm: Directory) -> None:
    m = gtm.mumps()
    with connected(m):
        pass
    assert "SOCKWRITE" in m.run('new $etrap set $etrap="use $p do failed^driver",^A=0 use "s":ioerror="trap" '
                                f'hang .1 tstart  {"write 1,! " * 99}set ^SENT=1 tcommit')
    assert cluster.client("data", "^SENT") == "0"


def test_but_one_that_has_only_stopped_sending_sees_no_lost_try(cluster: Cluster, gtm: Directory) -> None:
    m, other = gtm.mumps(), gtm.mumps()
    other.run("set ^NEXT=1 lock +^BUSY")
    with connected(m) as link:
        link.shutdown(socket.SHUT_WR)
        m.start('hang .1 tstart  set $ztimeout=9999,bed=^NEXT use "s" write bed,! use $principal '
                'lock +^BUSY set ^NEXT=bed+1 tcommit  close "s"')
        await_waiter(cluster, "^BUSY")
        other.run("set ^NEXT=2 lock")
        assert (m.result(), link.makefile().read()) == ("", "2\n")


def test_a_transaction_that_prints_is_awaited_only_once(make_directory: MakeDirectory) -> None:
    gtm = with_runs(make_directory)
    assert gtm.mumps().run('set ^A=1 hang .01 tstart  set ^A=^A+1 write "saved" tcommit') == "saved"
    assert outcomes(gtm)["refused"] == 0


def test_nor_does_it_show_a_conflict_on_a_node_that_its_last_try_never_read(
        make_directory: MakeDirectory) -> None:
    sites = [make_directory(agent=agent) for agent in (0, 1)]
    for site in sites:
        site.mumps().start("for  set x=$increment(^BED($random(20))) hang .002")
    clerks = [site.mumps() for site in sites]
    for clerk in clerks:
        clerk.start('for i=1:1:60 tstart  set b=$get(^NEXT)#20,^NEXT=b+1,^BED(b)=$get(^BED(b))+1 write "." '
                    "tcommit")
    assert [clerk.process.communicate(timeout=300)[0] for clerk in clerks] == [b"." * 60 + b"\n"] * 2


@pytest.mark.parametrize("rest", ["set ^DONE=1 tcommit", "tcommit", "trollback", "lock +^BUSY"])
def test_a_transactions_unlock_follows_its_output(gtm: Directory, rest: str) -> None:
    m, other = gtm.mumps(), gtm.mumps()
    other.run("lock +^BUSY")
    m.start('tstart  set $ztimeout=9999 lock +^PRINTER write "first",! set t=$zut+8E5 '
            f'xecute "for  quit:$zut>t" lock -^PRINTER set t=$zut+5E5 xecute "for  quit:$zut>t" {rest}')
    wait_for(lambda: other.run("lock +^PRINTER:0 write $test lock:$test -^PRINTER") == "0" or m.finished(0))
    other.run("lock +^PRINTER")
    assert m.finished(within=0)


def test_a_flush_joins_only_what_a_pipe_keeps_whole(gtm: Directory) -> None:
    reader, writer = os.pipe2(os.O_DIRECT)  # Each read then gives one write, or PIPE_BUF of it.
    code = 'use $p:nowrap for i=1:1:500 set ^TMP($job)=i,$x=0 write $justify(i,99)_$char(10) set $x=0'
    with subprocess.Popen([gtm.environment["gtm_dist"] + "/mumps", "-run", "%XCMD", code],
                          env=gtm.environment, stdin=subprocess.DEVNULL, stdout=writer):
        os.close(writer)
        pieces = list(iter(lambda: os.read(reader, 1 << 16), b""))
    os.close(reader)
    assert b"".join(pieces).decode() == "".join(f"{i:>99}\n" for i in range(1, 501))
    assert all(piece.endswith(b"\n") for piece in pieces)


def test_a_notice_never_enters_the_reply_of_a_server_that_inetd_has_started(cluster: Cluster,
                                                                            gtm: Directory) -> None:
    client, connection = socket.socketpair()
    with client:
        with connection, outage(cluster):
            server = subprocess.Popen(
                [gtm.environment["gtm_dist"] + "/mumps", "-run", "%XCMD", 'write "Ada"'], env=gtm.environment,
                stdin=connection, stdout=connection, stderr=connection)
            time.sleep(6.5)
        assert client.makefile().read().strip() == "Ada"
        assert server.wait(60) == 0
