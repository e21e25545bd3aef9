"""Followers answer the reads of M processes, whose ranges outlast the server that gave them."""

from collections.abc import Callable

import pytest

from cluster import Cluster, Server, wait_for
from test_gtm_news import following
from test_gtm_output import MakeDirectory


@pytest.fixture
def cluster(make_cluster: Callable[..., Cluster]) -> Cluster:
    return make_cluster(agents=2, env={"LARCH_FORCED_NEWS_PERCENT": "100"})


def counts(cluster: Cluster, name: str) -> dict[int, int]:
    return {server["id"]: (server["counters"] or {}).get(name, 0) for server in cluster.status()["servers"]}


def await_source(cluster: Cluster) -> Server:
    def find() -> Server | None:
        subscribers = counts(cluster, "subscribers")
        return next((server for server in cluster.followers() if subscribers[server.id]), None)

    source: Server = wait_for(find, what="a follower to get the subscriber")
    return source


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_follower_answers_until_it_fails(cluster: Cluster, make_directory: MakeDirectory,
                                           fault: str) -> None:
    _, m = following(make_directory)
    source = await_source(cluster)
    cluster.client("set", "^B(1)", "cold", agent=1)
    assert m.run("hang .3 write ^B(1)") == "cold"
    assert counts(cluster, "unleased_answers_total")[source.id] > 0
    others = [server.id for server in cluster.servers.values() if server is not source]
    before = counts(cluster, "ranges_resumed_total")

    getattr(source, fault)()
    cluster.client("set", "^B(1)", "changed", agent=1)
    assert m.run("hang .3 write ^B(1)") == "changed"
    source.start() if fault == "kill" else source.resume()
    after = counts(cluster, "ranges_resumed_total")
    assert any(after[server] > before[server] for server in others)
