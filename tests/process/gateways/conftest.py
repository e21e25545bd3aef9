import pytest

from cluster import LARCH, free_ports
from gtm import Directory
from omi_client import Agent


@pytest.fixture
def omi_port():
    return free_ports(2)


@pytest.fixture
def cluster(make_cluster, omi_port):
    """The second agent stands for another machine's."""
    return make_cluster(agents=2, options=["--omi", omi_port, "--database", "/db/live.gld"])


@pytest.fixture
def make_directory(cluster, folder):
    directories = []

    def make(*options, agent=0, **variables):
        way = ["--agent", cluster.agents[agent].socket, "--database", "/other.dat", *options]
        directories.append(Directory(LARCH, way, folder / f"gtm {len(directories)}", variables))
        return directories[-1]

    yield make
    for directory in directories:
        directory.close()


@pytest.fixture
def gtm(make_directory):
    return make_directory()


@pytest.fixture(params=[[], ["--no-runs"]], ids=["runs", "awaited"])
def either(request, make_directory):
    """With runs, and with the awaited calls that they fall back on."""
    return make_directory(*request.param)


@pytest.fixture
def mixed(make_directory):
    """With a local file beside Larch."""
    return make_directory().add_local_file()


@pytest.fixture
def dial(cluster, omi_port):
    """Opens OMI connections, on which Connect has yet to be sent."""
    agents = []

    def open_agent():
        agents.append(Agent(omi_port))
        return agents[-1]

    yield open_agent
    for agent in agents:
        agent.close()


@pytest.fixture
def omi(dial):
    agent = dial()
    agent.connect()
    return agent
