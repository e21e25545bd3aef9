"""No cache gives an answer that an acknowledged write has made wrong."""

import pytest

NAME = ("PAT", 7, "name")


@pytest.fixture
def pair(larch, make_cluster):
    """A cluster, and a session on each of its two agents."""
    cluster = make_cluster(agents=2)
    reader, writer = (larch.connect(agent.socket, timeout=5) for agent in cluster.agents)
    writer.set(NAME, "old")
    return cluster, reader, writer


def warm(session):
    """Reads until the process holds a copy, and returns what it last read."""
    return [session.get(NAME) for _ in range(50)][-1]


def test_every_write_is_seen_at_once_through_either_agent(larch, pair):
    cluster, reader, writer = pair
    neighbour = larch.connect(cluster.agents[0].socket)
    for number in range(100):
        warm(reader)
        (writer if number % 3 else neighbour).set(NAME, number)
        assert reader.get(NAME) == str(number).encode()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_copy_ends_with_the_lease_of_an_agent_that_failed(larch, pair, fault):
    cluster, reader, writer = pair
    assert warm(reader) == b"old"
    getattr(cluster.agents[0], fault)()
    writer.set(NAME, "new")
    with pytest.raises(larch.Unavailable):
        reader.get(NAME)
    cluster.agents[0].restart()
    assert reader.get(NAME) == b"new"


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_write_under_a_new_leader_is_seen(larch, pair, fault):
    cluster, reader, _ = pair
    writer = larch.connect(cluster.agents[1].socket)
    assert warm(reader) == b"old"
    getattr(cluster.leader(), fault)()
    writer.set(NAME, "new")
    assert reader.get(NAME) == b"new"
