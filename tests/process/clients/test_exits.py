"""Programs that exit or fork while the client's thread still has work to do."""

import subprocess
import sys
from pathlib import Path

import pytest

from cluster import CRASH_REPORT, LARCH

PROGRAM = Path(LARCH).with_name("exit_check")


def exits_cleanly(cluster, *argv):
    done = subprocess.run(argv, env=cluster.environment(), capture_output=True, text=True, timeout=60)
    assert done.returncode == 0 and not CRASH_REPORT.search(done.stderr), done.stderr


@pytest.mark.sanitized
@pytest.mark.parametrize("way", ["return", "exit", "thread", "callback", "c"])
def test_no_callback_runs_while_statics_are_destroyed(shared, way):
    exits_cleanly(shared, PROGRAM, way)


@pytest.mark.parametrize("way", ["slow", "join"])
def test_no_callback_runs_however_long_the_exit_takes(shared, way):
    exits_cleanly(shared, PROGRAM, way)


def test_a_statics_destructor_may_wait_for_the_callback_of_a_call_that_never_ends(shared):
    exits_cleanly(shared, PROGRAM, "stuck")


def test_an_exit_ends_though_one_callback_stays_and_others_keep_coming(shared):
    exits_cleanly(shared, PROGRAM, "worker")


def test_an_exit_runs_no_callback_of_a_session_that_was_let_go(shared):
    exits_cleanly(shared, PROGRAM, "local")


@pytest.mark.sanitized
def test_a_statics_destructor_may_use_its_session_and_wait_for_callbacks(shared):
    exits_cleanly(shared, PROGRAM, "flush")
    assert (shared.client("get", "^N"), shared.client("get", "^Flushed")) == ("1001", "1")


@pytest.mark.sanitized
def test_the_oldest_statics_destructor_may_still_use_the_library(shared):
    exits_cleanly(shared, PROGRAM, "oldest")
    assert shared.client("get", "^Last") == "2"


@pytest.mark.sanitized
def test_an_exit_handler_may_open_a_client_and_write(shared):
    exits_cleanly(shared, PROGRAM, "handler")


def test_a_statics_destructor_may_sleep_until_its_callback_has_run(shared):
    exits_cleanly(shared, PROGRAM, "sleep")


def test_a_statics_destructor_may_join_a_thread_that_waits_for_a_callback(shared):
    exits_cleanly(shared, PROGRAM, "pool")


def test_a_forked_child_is_refused_its_parents_client_and_leaves_it_unharmed(shared):
    exits_cleanly(shared, PROGRAM.with_name("fork_check"))
    assert [shared.client("data", name) for name in ("^Child", "^Wrong")] == ["1", "0"]


def test_python_exits_with_asyncio_calls_unanswered(shared):
    script = """if True:
        import asyncio, larch.aio
        async def main():
            db = await larch.aio.connect()
            tasks = [asyncio.ensure_future(db.increment(("N",))) for _ in range(5000)]
            await tasks[10]
        asyncio.run(main())
    """
    exits_cleanly(shared, sys.executable, "-c", script)


def test_python_exits_while_a_daemon_thread_is_making_a_number_of_a_subscript(shared):
    shared.client("set", "^VISIT(3270107.1431)", "seen")
    script = """if True:
        import sys, threading, time, larch, larch._hooks
        inside = threading.Event()
        def slow_number(text, sleep=time.sleep):
            inside.set()
            sleep(0.5)
        class SlowExit:
            def __del__(self, sleep=time.sleep):
                sleep(1.5)
        larch._hooks.number, sys.modules["lingering"] = slow_number, SlowExit()
        threading.Thread(target=lambda: list(larch.connect().walk(("VISIT",))), daemon=True).start()
        inside.wait()
    """
    exits_cleanly(shared, sys.executable, "-c", script)
