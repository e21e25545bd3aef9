"""`larch member force-verified` shows each disk, says what could be lost, and picks the longest log."""

import re
import shutil

from cluster import wait_for


def reboot(cluster, *servers):
    for server in servers:
        server.kill()
    shutil.rmtree(cluster.folder / "witness")
    for server in servers:
        server.start()
    wait_for(lambda: sum(each["reachable"] for each in cluster.status()["servers"]) == len(servers))


def test_with_one_server_dead_and_the_others_rebooted_it_loses_nothing(cluster):
    dead, (ahead, behind) = cluster.leader(), cluster.followers()
    behind.kill()
    cluster.client("set", "^DOSE", "on two disks")
    dead.kill()
    reboot(cluster, ahead)
    assert "needs 2 servers running" in cluster.admin("member", "force-verified", "--yes", check=False).stderr
    reboot(cluster, ahead, behind)
    wait_for(lambda: "force-verified" in cluster.admin("status", check=False).stdout, what="the advice")

    declined = cluster.admin("member", "force-verified", input="no\n", check=False)
    assert declined.returncode == 1 and cluster.status()["leader"] is None
    assert re.findall(r"^(\d) +\S+ +(unproven|no answer) ", declined.stdout, re.MULTILINE) == [
        (str(ahead.id), "unproven"), (str(behind.id), "unproven"), (str(dead.id), "no answer")]
    assert f"log of server {ahead.id}. Nothing acknowledged is lost if" in declined.stdout

    assert f"server {ahead.id} leads" in cluster.admin("member", "force-verified", input="yes\n").stdout
    assert cluster.client("get", "^DOSE") == "on two disks"
    assert "Epoch 1 began with a forced election" in cluster.admin("status").stdout
    wait_for(lambda: cluster.admin("history", "--admin").stdout.count("trust the disk of server") == 2)


def test_with_two_disks_gone_it_says_that_writes_are_lost(cluster):
    dead, (wiped, behind) = cluster.leader(), cluster.followers()
    cluster.client("set", "^A", "everywhere")
    cluster.admin("verify")
    behind.kill()
    cluster.client("set", "^A", "on the two disks that go")
    dead.kill()
    wiped.kill()
    shutil.rmtree(wiped.data)
    reboot(cluster, wiped, behind)
    report = cluster.admin("member", "force-verified", "--yes").stdout
    assert "has lost data" in report and "is LOST" in report
    assert cluster.client("get", "^A") == "everywhere"


def test_a_stand_in_at_another_address_is_not_counted(cluster):
    for server in cluster.servers.values():
        server.kill()
    stand_in, survivor = cluster.servers[1], cluster.servers[3]
    shutil.rmtree(stand_in.data)
    old, new = (f"127.0.0.1:{cluster.port + offset}" for offset in (0, 4))
    cluster.config.write_text(cluster.config.read_text().replace(old, new))
    reboot(cluster, stand_in, survivor)
    refused = cluster.admin("member", "force-verified", "--yes", check=False)
    assert refused.returncode == 1 and "now votes" not in refused.stdout
    for said in refused.stdout + refused.stderr, cluster.admin("status", check=False).stdout:
        assert f"looks for server 1 at {old}" in said


def test_a_server_that_returns_with_the_lost_writes_lists_them_and_joins(cluster):
    behind = cluster.leader()
    cluster.admin("verify")
    behind.kill()
    away = cluster.leader()
    wiped = cluster.servers[6 - behind.id - away.id]
    cluster.client("set", "^A", "lost")
    cluster.admin("verify", check=False)
    away.stop()
    wiped.kill()
    shutil.rmtree(wiped.data)
    for server in (behind, wiped):
        for witness in (cluster.folder / "witness").glob(f"*-{server.id}.witness"):
            witness.unlink()
        server.start()
    wait_for(lambda: sum(each["reachable"] for each in cluster.status()["servers"]) == 2)
    cluster.admin("member", "force-verified", "--yes")
    cluster.client("set", "^A", "after the forcing")
    assert cluster.status()["servers"][behind.id - 1]["term"] > 1_000_000

    away.start()
    cluster.admin("status", "--wait", 60, "--all")
    assert '\nset ^A="lost"\n' in "".join(path.read_text() for path in away.data.glob("lost-writes-*.txt"))
    cluster.admin("verify")
    assert cluster.client("get", "^A") == "after the forcing"
