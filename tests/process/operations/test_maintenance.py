"""Planned work under load costs clients no error, session or lock."""

import re

import pytest

from cluster import Process, larch, wait_for
from load import clinic_load, lock_holder


def voters(cluster):
    cluster.leader()
    return [server["id"] for server in cluster.status()["servers"] if server["voter"]]


def still_holds(cluster, shell, session):
    held = [(lock["session"], lock["count"]) for lock in cluster.listing("locks", "^HELD")] == [(session, 1)]
    return held and shell.communicate("set ^HELD=1 write ^HELD\n")[0].strip() == "1"


@pytest.mark.sanitized
def test_every_server_and_agent_restarts_in_turn(make_cluster):
    cluster = make_cluster(agents=2)
    with lock_holder(cluster, "^HELD") as (shell, session):
        with clinic_load(cluster, seconds=8):
            for server in [cluster.leader(), *cluster.followers()]:
                server.restart()
                cluster.await_sound()
            for number, agent in enumerate(cluster.agents):
                agent.restart()
                # A command refuses a socket that doesn't exist yet. The load's clients don't wait for this.
                wait_for(agent.is_listening, what="the agent's socket")
                cluster.client("incr", "^RESTARTS", agent=number)
        assert still_holds(cluster, shell, session)


@pytest.mark.sanitized
def test_every_founder_is_replaced_and_the_agent_follows(cluster):
    with lock_holder(cluster, "^HELD") as (shell, session):
        with clinic_load(cluster, seconds=8):
            founders = [cluster.leader(), *cluster.followers()]
            for new_id, founder in enumerate(founders, 4):
                cluster.start_newcomer(new_id)
                cluster.admin("member", "replace", founder.id, new_id)
                founder.stop()
        assert voters(cluster) == [4, 5, 6]
        assert still_holds(cluster, shell, session)


def test_a_cluster_grows_to_five_and_then_survives_two_deaths(cluster):
    with clinic_load(cluster):
        for new_id in (4, 5):
            cluster.start_newcomer(new_id)
            cluster.admin("member", "add", new_id)
        assert voters(cluster) == [1, 2, 3, 4, 5]
        cluster.admin("member", "transfer", 1)
        assert cluster.leader().id == 1
        cluster.servers[1].kill()
        cluster.servers[2].kill()
        assert cluster.client("incr", "^N") == "1"


def test_a_change_that_would_stop_the_cluster_is_refused(cluster):
    dead, alive = cluster.followers()
    dead.kill()
    assert "would need 2 sound voters" in cluster.admin("member", "remove", alive.id, check=False).stderr
    assert "not a sound member" in cluster.admin("member", "transfer", dead.id, check=False).stderr
    assert "has a leader" in cluster.admin("member", "force-verified", "--yes", check=False).stderr
    newcomer = cluster.start_newcomer(4)
    newcomer.stop()
    assert "start server 4 first" in cluster.admin("member", "add", 4, check=False).stderr
    assert voters(cluster) == [1, 2, 3]

    newcomer.start()
    wait_for(lambda: cluster.status()["servers"][-1]["reachable"])
    cluster.admin("member", "replace", dead.id, 4)
    assert voters(cluster) == sorted({1, 2, 3, 4} - {dead.id})


def test_a_replacement_of_no_member_is_refused_but_a_repeat_is_not(cluster):
    cluster.start_newcomer(4)
    refusal = cluster.admin("member", "replace", 33, 4, check=False)
    assert refusal.returncode == 1 and "server 33 is not a member" in refusal.stderr
    assert voters(cluster) == [1, 2, 3]
    for _ in range(2):
        cluster.admin("member", "replace", 3, 4)
    assert voters(cluster) == [1, 2, 4]


def test_certificates_are_renewed_with_no_restart(cluster):
    with clinic_load(cluster):
        larch("init", "--config", cluster.config, "--renew")
        wait_for(lambda: cluster.status() and all(
            "loaded the new certificate" in server.log.read_text() for server in cluster.servers.values()))
        # The cluster is still the one that the data folders name.
        cluster.leader().restart()
        cluster.await_sound()


def test_a_restarting_agent_never_lets_go_of_its_sockets_name(cluster, folder):
    agent, calls = cluster.agents[0], folder / "calls"
    agent.stop()
    traced = Process(["strace", "-D", "-f", "-o", calls, "-e", "trace=%file", *agent.argv], agent.log).start()
    try:
        assert cluster.client("incr", "^N") == "1"
    finally:
        traced.kill()
    assert str(agent.socket) in calls.read_text()
    assert not re.search(rf'unlink.*"{agent.socket}"', calls.read_text())
