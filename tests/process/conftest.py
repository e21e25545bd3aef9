import shutil
import tempfile
from pathlib import Path

import pytest

from cluster import Cluster, ports_given_back


@pytest.fixture(autouse=True)
def ports():
    """The suite would else hold over half of them by its end."""
    with ports_given_back():
        yield


@pytest.fixture
def folder():
    """A scratch folder with a path short enough for sockets."""
    path = Path(tempfile.mkdtemp(prefix="larch-test-"))
    yield path
    shutil.rmtree(path)


@pytest.fixture
def make_cluster(folder):
    """Starts a Cluster from the same arguments. The test fails if any of its processes reported a crash."""
    clusters = []

    def make(**arguments):
        clusters.append(Cluster(folder / f"cluster-{len(clusters) + 1}", **arguments))
        return clusters[-1].start()

    yield make
    for cluster in clusters:
        cluster.stop()
        for log in sorted(cluster.folder.glob("*.log")):
            print(f"--- {log.name}\n{log.read_text(errors='replace')[-3000:]}")  # Shown if the test fails.
    for cluster in clusters:
        cluster.check_logs()


@pytest.fixture
def cluster(make_cluster):
    return make_cluster()
