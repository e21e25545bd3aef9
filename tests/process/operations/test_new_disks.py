"""A disk that is new, or has been put back, never passes for one that has all it promised."""

import shutil

from cluster import larch, wait_for
from known_issues import known_issue, promised
from witnesses import mirror_of


def cut_power(cluster, *servers):
    for server in servers:
        server.kill()
        next((cluster.folder / "witness").glob(f"*-{server.id}.witness")).unlink()


def install_again(cluster, server):
    """The machine keeps nothing by which it could know that the server has run."""
    shutil.rmtree(server.data)
    for mark in cluster.folder.rglob(f".ran-*-{server.id}"):
        mark.unlink()
    larch("init", "--config", cluster.config, "--id", server.id)


def advice_or_leader(cluster, words):
    status = cluster.status()
    return status["leader"] or any(words in server["advice"] for server in status["servers"])


@known_issue("a server that is put back with its witness passes for current")
def test_no_agent_is_served_from_before_what_it_has_seen(cluster, folder):
    first, (behind, reverted) = cluster.leader(), cluster.followers()
    cluster.client("set", "^DOSE", "10 mg")
    cluster.admin("verify")
    reverted.kill()
    witness = next((cluster.folder / "witness").glob(f"*-{reverted.id}.witness"))
    memory = {path: path.read_bytes() for path in (witness, mirror_of(witness)) if path.exists()}
    shutil.copytree(reverted.data, folder / "snapshot")
    behind.kill()
    reverted.start()
    cluster.client("set", "^DOSE", "5 mg")
    for server in first, reverted:
        server.kill()
    shutil.rmtree(reverted.data)
    shutil.copytree(folder / "snapshot", reverted.data)
    for path, old in memory.items():
        path.write_bytes(old)
    for server in behind, reverted:
        server.start()
    promised(cluster.client("get", "^DOSE", check=False) != "10 mg")


def test_a_folder_that_is_formed_again_counts_as_a_lost_disk(cluster, folder):
    away, (behind, formed) = cluster.leader(), cluster.followers()
    cluster.admin("verify")
    cut_power(cluster, behind)
    cluster.client("set", "^DOSE", "acknowledged")
    cut_power(cluster, away, formed)
    away.data.rename(folder / "disk")
    install_again(cluster, formed)
    for server in away, behind, formed:
        server.start()
    wait_for(lambda: advice_or_leader(cluster, "have lost data"), what="the advice")
    assert cluster.status()["leader"] is None

    away.kill()
    shutil.rmtree(away.data)
    (folder / "disk").rename(away.data)
    away.start()
    assert cluster.client("get", "^DOSE") == "acknowledged"


def test_a_server_that_has_rebooted_lists_what_a_forced_election_lost(cluster):
    away, (behind, wiped) = cluster.leader(), cluster.followers()
    cluster.client("set", "^KEPT", 1)
    cluster.admin("verify")
    cut_power(cluster, behind)
    cluster.client("set", "^LOST", 1)
    cluster.admin("verify", check=False)
    cut_power(cluster, away, wiped)
    shutil.rmtree(wiped.data)
    for server in behind, wiped:
        server.start()
    wait_for(lambda: sum(each["reachable"] for each in cluster.status()["servers"]) == 2)
    cluster.admin("member", "force-verified", "--yes")

    away.start()
    cluster.await_sound()
    listed = "".join(path.read_text() for path in away.data.glob("lost-writes-*.txt"))
    assert "\nset ^LOST=1\n" in listed and "^KEPT" not in listed
    cluster.admin("verify")


def test_an_arbiter_lists_the_requests_that_only_it_still_has(make_cluster):
    cluster = make_cluster(options=["--standby", "--arbiter"])
    wiped, behind, arbiter = cluster.servers.values()
    cluster.admin("verify")
    cut_power(cluster, behind)
    cluster.client("set", "^LOST", 1)
    cut_power(cluster, wiped, arbiter)
    shutil.rmtree(wiped.data)
    for server in behind, wiped:
        server.start()
    wait_for(lambda: sum(each["reachable"] for each in cluster.status()["servers"]) == 2)
    cluster.admin("member", "force-verified", "--yes")

    arbiter.start()
    cluster.await_sound()
    assert ": set ^LOST=1\n" in "".join(path.read_text() for path in arbiter.data.glob("lost-writes-*.txt"))


def test_voters_that_are_formed_again_wait_for_a_lone_replica(cluster):
    voters, replica = list(cluster.servers.values()), cluster.start_newcomer(4)
    cluster.admin("member", "add", 4, "--role", "replica")
    with cluster.config.open("a") as config:
        config.write('role = "replica"\n')
    cluster.client("set", "^ORD", 500)
    cluster.admin("verify")
    cut_power(cluster, replica, *voters)
    for server in voters:
        install_again(cluster, server)
        server.start()
    wait_for(lambda: advice_or_leader(cluster, "whether this cluster has had data"), what="the advice")
    assert cluster.client("incr", "^ORD", "--timeout", 3, check=False) != "1"
