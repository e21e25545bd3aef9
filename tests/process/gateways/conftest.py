import pytest

from agent_faults import start_agent
from cluster import LARCH, free_ports
from gtm import Directory
from omi_client import Agent


@pytest.fixture
def gnp_port():
    """OMI's is the next."""
    return free_ports(2)


@pytest.fixture
def cluster(make_cluster, gnp_port):
    return make_cluster(options=["--gnp", gnp_port, "--omi", gnp_port + 1, "--admit-unguarded",
                                 "--database", "/other.dat", "--database", "/db/live.gld"])


@pytest.fixture
def make_directory(folder, gnp_port):
    """Only a process without the guards sends its requests to the port."""
    directories = []

    def make(guarded=False):
        options = ["--gnp", gnp_port, *([] if guarded else ["--unguarded"])]
        directories.append(Directory(LARCH, options, folder / f"gtm-{len(directories)}"))
        return directories[-1]

    yield make
    for directory in directories:
        directory.close()


@pytest.fixture
def gtm(cluster, make_directory):
    return make_directory()


@pytest.fixture
def dial(cluster, gnp_port):
    """Opens OMI connections, on which Connect has yet to be sent."""
    agents = []

    def open_agent():
        agents.append(Agent(gnp_port + 1))
        return agents[-1]

    yield open_agent
    for agent in agents:
        agent.close()


@pytest.fixture
def omi(dial):
    agent = dial()
    agent.connect()
    return agent


@pytest.fixture
def blind_agent(cluster):
    """The agent runs as in a container of its own, where /proc shows it no program."""
    agent = cluster.agents[0]
    agent.stop()
    agent.argv[:0] = ["unshare", "--user", "--map-current-user", "--pid", "--fork", "--mount-proc",
                      "--kill-child"]
    try:
        start_agent(cluster)
        yield
    finally:
        agent.kill()  # unshare ignores SIGTERM.
