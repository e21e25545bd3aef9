"""The C library and the Python package, as their users get them."""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

import pytest

from cluster import LARCH, ROOT, wait_for

BUILD = Path(LARCH).parent
PROGRAM = Path(__file__).with_name("c_api_check.c")


def output(*argv, **options):
    return subprocess.check_output(argv, text=True, **options)


@pytest.fixture
def prefix(folder):
    output("cmake", "--install", BUILD, "--component", "c", "--prefix", folder / "prefix")
    return folder / "prefix"


@pytest.mark.sanitized
def test_the_c_api_keeps_its_promises(shared):
    output(BUILD / "c_api_check", env=shared.environment())


@contextlib.contextmanager
def holder_without_main_thread(cluster, name, program=BUILD / "c_api_check"):
    with subprocess.Popen([program, name], env=cluster.environment()) as process:
        try:
            wait_for(lambda: cluster.listing("locks", f"^{name}"))
            yield
        finally:
            process.kill()


@pytest.mark.parametrize("name", ["Ended", "EndedAfterCallback"])
def test_a_program_whose_last_thread_has_ended_loses_its_locks(shared, name):
    with holder_without_main_thread(shared, name):
        wait_for(lambda: not shared.listing("locks", f"^{name}"))


def test_even_if_it_is_slow_to_hear_that_its_lease_is_in_doubt(shared):
    with holder_without_main_thread(shared, "EndedWithSlowReport", BUILD / "exit_check"):
        wait_for(lambda: not shared.listing("locks", "^EndedWithSlowReport"))


def test_or_if_its_main_thread_never_met_the_library(shared, folder):
    program = folder / "plug_in"
    program.write_text(f"""#!{sys.executable}
import ctypes, sys, threading
sys.path.insert(0, "{BUILD}/python")

def work():
    global db
    db = __import__("larch").connect()
    db.lock((sys.argv[1],))

worker = threading.Thread(target=work)
worker.start()
worker.join()
ctypes.CDLL(None).pthread_exit(None)
""")
    program.chmod(0o755)
    with holder_without_main_thread(shared, "EndedUnwatched", program):
        wait_for(lambda: not shared.listing("locks", "^EndedUnwatched"))


def test_such_a_program_is_not_looked_at_anew_for_each_of_its_sessions(shared):
    script = f"""if True:
        import sys, threading, time
        sys.path.insert(0, "{BUILD}/python")
        sessions = []
        def work():
            sessions.extend(__import__("larch").connect() for _ in range(1000))
            sessions[-1].increment(("Opened",))
        def reads():
            return int(open("/proc/self/io").read().split("syscr:")[1].split()[0])
        worker = threading.Thread(target=work)
        worker.start()
        worker.join()
        before = reads()
        time.sleep(3)
        print(reads() - before)
    """
    assert int(output(sys.executable, "-c", script, env=shared.environment())) < 1000


def test_one_that_lives_on_in_callbacks_or_threads_keeps_them_whatever_its_name(shared, folder):
    names = ["LivesInThread", "LivesInCallbacks", "LivesInCallbacksThread"]
    program = folder / "larch-client"
    program.symlink_to(BUILD / "c_api_check")
    with contextlib.ExitStack() as holders:
        for name in names:
            holders.enter_context(holder_without_main_thread(shared, name, program))
        for _ in range(2):  # Leases, by the cluster's own clock.
            with holder_without_main_thread(shared, "Ended"):
                wait_for(lambda: not shared.listing("locks", "^Ended"))
        assert [name for name in names if shared.listing("locks", f"^{name}")] == names


def test_the_library_exports_only_its_own_names():
    names = output("nm", "--dynamic", "--defined-only", "--just-symbols", BUILD / "liblarch.so").split()
    assert names and [name for name in names if not name.lower().startswith("larch_")] == []


def test_the_c_library_has_the_file_name_of_the_last_release(prefix):
    """So that either tarball, unpacked over the other, leaves only its own."""
    files = [path.name for path in prefix.rglob("liblarch.so.*") if not path.is_symlink()]
    assert files == ["liblarch.so.0.6.0"]


def test_pkg_config_builds_a_c99_program(shared, prefix, folder):
    library = next(prefix.rglob("liblarch.so")).parent
    flags = output(
        "pkg-config", "--cflags", "--libs", "larch", env={"PKG_CONFIG_PATH": library / "pkgconfig"}
    )
    output(
        "cc",
        "-std=c99",
        "-pedantic",
        "-Wall",
        "-Wextra",
        "-Werror",
        PROGRAM,
        "-o",
        folder / "a",
        *flags.split(),
    )
    output(folder / "a", env={**shared.environment(), "LD_LIBRARY_PATH": library})


def test_cmake_finds_the_package(shared, prefix, folder):
    (folder / "CMakeLists.txt").write_text(
        f"""
        cmake_minimum_required(VERSION 3.16)
        project(user C)
        find_package(larch 0.1 REQUIRED)
        add_executable(a {PROGRAM})
        target_link_libraries(a larch::larch)"""
    )
    output("cmake", "-G", "Ninja", "-S", folder, "-B", folder / "build", f"-DCMAKE_PREFIX_PATH={prefix}")
    output("cmake", "--build", folder / "build")
    output(folder / "build" / "a", env=shared.environment())


def test_a_project_that_adds_the_repository_gets_only_the_clients(folder):
    (folder / "a.cpp").write_text('#include "client/client.h"\nint main() { larch::Client client; }\n')
    (folder / "CMakeLists.txt").write_text(
        f"""
        cmake_minimum_required(VERSION 3.16)
        project(user CXX)
        set(CMAKE_CXX_STANDARD 20)
        add_subdirectory({ROOT} larch EXCLUDE_FROM_ALL)
        add_executable(a a.cpp)
        target_link_libraries(a PRIVATE larch_client)"""
    )
    output("cmake", "-G", "Ninja", "-S", folder, "-B", folder / "build")
    assert "librocksdb" not in (folder / "build" / "CMakeCache.txt").read_text()
    commands = output("ninja", "-C", folder / "build", "-t", "commands", "a")
    assert "src/client/" in commands
    assert "ASIO_SEPARATE_COMPILATION" not in commands, "the project's own use of Asio would break"


def check_installed(site, cluster):
    script = "import larch; db = larch.connect(); print(db.increment(('N',)), larch.__file__)"
    printed = output(sys.executable, "-c", script, env={**cluster.environment(), "PYTHONPATH": site})
    assert printed == f"1 {site}/larch/__init__.py\n"
    assert (site / "larch" / "py.typed").exists()


def pip(*arguments, **options):
    output(sys.executable, "-m", "pip", *arguments, "--no-index", "--no-cache-dir", **options)


def test_pip_installs_a_wheel_of_this_build(shared, folder):
    pip("wheel", ROOT / "clients" / "python", "--wheel-dir", folder, env={**os.environ, "LARCH_BUILD": BUILD})
    pip("install", *folder.glob("larch-*.whl"), "--target", folder / "site")
    check_installed(folder / "site", shared)


@pytest.mark.skipif(not (ROOT / ".git").exists(), reason="needs a git checkout")
def test_pip_builds_from_a_git_url(shared, folder):
    pip("install", f"git+file://{ROOT}", "--target", folder / "site")
    check_installed(folder / "site", shared)
