"""Where an M program with the library doesn't yet get what it would from a local file."""

import signal

import test_gtm_library
from known_issues import known_issue, promised
from test_gtm_deferred import outage
from test_gtm_library import await_waiter

make_directory = test_gtm_library.make_directory


@known_issue("GT.M opens each region for such a VIEW, and then reads a file header that Larch's lacks")
def test_a_flush_before_the_first_reference_does_nothing(gtm):
    m = gtm.mumps()
    m.start('view "FLUSH" write "done"')
    promised(m.process.stdout.readline() == b"done\n")


@known_issue("MERGE looks one node past its source, and that node is too long for GT.M")
def test_a_merge_is_not_failed_by_a_long_value_next_to_its_source(cluster, gtm):
    cluster.client("set", "^PAT(7,1)", "short")
    cluster.client("set", "^PAT(8,1)", "x" * 40_000)
    promised(gtm.mumps().run("merge ^COPY=^PAT(7) write ^COPY(1)") == "short")


@known_issue("A timeout can't end a lock wait while the cluster is away")
def test_a_timed_lock_returns_in_time_during_an_outage(cluster, gtm):
    m = gtm.mumps()
    assert m.run("write $data(^A)") == "0"
    with outage(cluster):
        m.start("lock +^A:1 write $test")
        promised(m.finished(within=4))


@known_issue("A job interrupt is served only once a lock wait has ended")
def test_a_job_interrupt_is_served_during_a_lock_wait(cluster, gtm):
    holder, m = gtm.mumps(), gtm.mumps()
    holder.run("lock +^A")
    m.start('set $zinterrupt="write ""served"",!" lock +^A')
    await_waiter(cluster, "^A")
    m.process.send_signal(signal.SIGUSR1)
    promised(m.finished(within=4))
