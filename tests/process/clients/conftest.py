"""The tests of a file share one cluster, which each of them finds empty."""

import asyncio
import importlib
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from cluster import CRASH_REPORT, LARCH, Cluster

PACKAGE = str(Path(LARCH).parent / "python")


@pytest.fixture(scope="module")
def module_cluster():
    folder = Path(tempfile.mkdtemp(prefix="larch-test-"))
    cluster = Cluster(folder / "cluster", env={"PYTHONPATH": PACKAGE})
    try:
        yield cluster.start()
    finally:
        cluster.stop()
        cluster.check_logs()
        shutil.rmtree(folder)


@pytest.fixture
def shared(module_cluster):
    while name := module_cluster.client("order", ""):
        module_cluster.client("kill", name)
    return module_cluster


@pytest.fixture
def run(shared):
    """Runs `larch` with bytes for its input and output. It must exit with `status`."""

    def run(*arguments, input=b"", status=0):
        done = subprocess.run(
            [LARCH, *arguments], input=input, env=shared.environment(), capture_output=True, timeout=120
        )
        assert not CRASH_REPORT.search(done.stderr.decode("latin-1"))
        assert done.returncode == status, done.stderr
        return done

    return run


@pytest.fixture(scope="session")
def larch():
    """The package as built. Not imported at the top, since Python can't load a sanitized build of it."""
    sys.path.insert(0, PACKAGE)
    return importlib.import_module("larch")


@pytest.fixture
def db(larch, shared):
    with larch.connect(shared.agents[0].socket) as session:
        yield session


@pytest.fixture
def other(larch, shared):
    with larch.connect(shared.agents[0].socket) as session:
        yield session


@pytest.fixture
def in_asyncio(larch, shared):
    def run(work):
        async def main():
            async with await larch.aio.connect(shared.agents[0].socket) as db:
                async with asyncio.timeout(60):
                    return await work(db)

        return asyncio.run(main())

    return run
