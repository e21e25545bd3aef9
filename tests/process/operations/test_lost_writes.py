"""An epoch begins at a committed entry, and each server lists the rest from its own disk."""

import shutil
import subprocess
import sys
import time

from cluster import wait_for
from test_after_forcing import force, python_environment
from test_last_resort import reboot
from test_sites import at, cut_power

WRITER = """
import larch
db = larch.connect(timeout=2)
db.set(("KEPT",), 1)
print(flush=True)
input()
db.set(("UNANSWERED",), 1)
"""


def list_of(server):
    return "".join(path.read_text() for path in server.data.glob("lost-writes-*.txt"))


def test_lost_changes_of_rights_and_members_are_listed_and_kept_ones_are_not(make_cluster):
    cluster = make_cluster(options=["--standby"])
    main, standby = at(cluster, "main"), at(cluster, "standby")
    cluster.admin("rights", "agent-kept", "--read-only", "--unlisted")
    cluster.admin("verify")
    for server in standby:
        server.kill()
    cluster.admin("rights", "agent-reports", "--read", "^DRUG", "--unlisted")
    cluster.admin("revoke", "agent-stolen", "--unlisted")
    cluster.admin("member", "set", main[2].id, "--role", "replica")
    cut_power(cluster, *main)
    for server in standby:
        server.start()
    wait_for(lambda: all(each["reachable"] for each in cluster.status()["servers"][3:]), what="the standby")
    cluster.admin("promote", "--yes", "--last-resort")  # The tiebreaker knows of the change of members.

    for server in main:
        server.start()
    cluster.admin("status", "--wait", 60, "--all")
    listed = max(map(list_of, main), key=len)
    for action in "give agent-reports the rights: read ^DRUG", "revoke agent-stolen", "the role replica":
        assert action in listed
    assert "agent-kept" not in listed


def test_a_forced_leader_gives_up_and_lists_what_it_never_committed(cluster):
    ahead, (wiped, dead) = cluster.leader(), cluster.followers()
    with subprocess.Popen([sys.executable, "-c", WRITER], env=python_environment(cluster), text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        assert writer.stdout.readline()
        cluster.admin("verify")
        wiped.pause()
        dead.pause()
        writer.communicate("\n")
    assert writer.returncode != 0
    cluster.agents[0].kill()
    for server in wiped, dead:
        server.kill()
    shutil.rmtree(wiped.data)
    reboot(cluster, ahead, wiped)
    cluster.admin("member", "force-verified", "--yes")

    cluster.agents[0].start()
    assert cluster.client("get", "^KEPT") == "1"
    assert cluster.client("data", "^UNANSWERED") == "0"
    committed, _, rest = list_of(ahead).partition("UNCONFIRMED")
    assert "\nset ^" not in committed and "^KEPT" not in rest
    assert "\nset ^UNANSWERED=1\n" in rest


def test_an_idle_clusters_last_write_outlasts_a_reboot_and_a_forcing(cluster):
    dead, (wiped, kept) = cluster.leader(), cluster.followers()
    cluster.client("set", "^LAST", 1)
    cluster.agents[0].stop()
    time.sleep(2)
    cut_power(cluster, dead, wiped, kept)
    shutil.rmtree(wiped.data)
    reboot(cluster, wiped, kept)
    cluster.admin("member", "force-verified", "--yes")
    cluster.agents[0].start()
    assert cluster.client("get", "^LAST") == "1" and not list_of(kept)


def test_a_server_that_missed_a_lossy_forcing_lists_its_writes_though_it_votes_in_the_next(cluster):
    away, (behind, wiped) = cluster.leader(), cluster.followers()
    cluster.admin("verify")
    cut_power(cluster, behind)
    cluster.client("set", "^LOST", 1)
    cut_power(cluster, away, wiped)
    shutil.rmtree(wiped.data)
    force(cluster, behind, wiped)
    cluster.await_sound()

    wiped.kill()
    force(cluster, behind, away)
    assert cluster.client("data", "^LOST") == "0"
    assert "\nset ^LOST=1\n" in list_of(away)
