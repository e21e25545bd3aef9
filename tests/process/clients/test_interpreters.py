"""The native module beside Python's import machinery."""

import sys

from test_exits import exits_cleanly

TIME_OUT = """if True:
    import larch
    holder, waiter = larch.connect(), larch.connect()
    holder.lock(("PAT", 7))
    %s
    assert not waiter.try_lock(("PAT", 7))
    holder.close()
"""


def test_a_first_error_imports_nothing_so_two_threads_cannot_deadlock_on_it(shared):
    exits_cleanly(shared, sys.executable, "-c", TIME_OUT % "__builtins__.__import__ = None")


def test_each_interpreter_gets_its_own_exceptions(shared):
    script = f"""if True:
        import os, _xxsubinterpreters as interpreters
        try:
            for interpreter in (made := [interpreters.create(isolated=False) for _ in range(2)]):
                interpreters.run_string(interpreter, {TIME_OUT % ""!r})
        except interpreters.RunFailedError:
            os._exit(1)
        os._exit(0)  # Python 3.11 can't end such interpreters at exit.
    """
    exits_cleanly(shared, sys.executable, "-c", script)


def test_fractions_work_after_the_package_has_left_sys_modules(shared):
    script = """if True:
        import sys, unittest.mock
        with unittest.mock.patch.dict(sys.modules):
            import larch
        assert str(larch.connect().increment(("DOSE",), "0.25")) == "0.25"
    """
    exits_cleanly(shared, sys.executable, "-c", script)
