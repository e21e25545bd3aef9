"""Roles and sites, as an operator meets them."""

import re
import shutil
import time

import pytest

from cluster import larch, wait_for
from load import clinic_load, lock_holder

THREE_SITES = ["--standby", "--arbiter"]


def at(cluster, site):
    return [server for server in cluster.servers.values() if server.site == site]


def roles(cluster):
    return "".join(server["member"][0] for server in cluster.status()["servers"] if server["member"])


def cut_power(cluster, *servers):
    for server in servers:
        server.kill()
        next((cluster.folder / "witness").glob(f"*-{server.id}.witness")).unlink()


def refusal(cluster, *words):
    done = cluster.admin(*words, check=False)
    assert done.returncode != 0
    return done.stderr


def holds(cluster, session):
    return [lock["session"] for lock in cluster.listing("locks", "^HELD")] == [session]


@pytest.mark.sanitized
def test_with_an_arbiter_the_main_site_is_lost_and_returns_under_load(make_cluster):
    cluster = make_cluster(servers=5, options=THREE_SITES)
    assert cluster.admin("status", "--wait", 60).stdout.count("is lost, the cluster goes on") == 3
    with lock_holder(cluster, "^HELD") as (_, session), clinic_load(cluster):
        cut_power(cluster, *at(cluster, "main"))
        assert cluster.client("incr", "^N") == "1"
        assert cluster.leader().site == "standby"
        said = cluster.admin("status", check=False).stdout
        assert "the loss of a site may stop the cluster" in said and "the cluster goes on" not in said
        for server in at(cluster, "main"):
            server.start()
        wait_for(lambda: cluster.leader().site == "main", what="the lead to return")
        assert holds(cluster, session)
    cluster.admin("verify")


@pytest.mark.sanitized
def test_a_planned_move_to_the_standby_and_back_under_load(make_cluster):
    cluster = make_cluster(options=["--standby"])
    assert [server.site for server in cluster.servers.values()] == ["main"] * 3 + ["standby"] * 3 + ["third"]
    with lock_holder(cluster, "^HELD") as (_, session), clinic_load(cluster):
        assert "leads, at site standby" in cluster.admin("site", "prefer", "standby").stdout
        assert roles(cluster) == "rrrvvvt"
        cut_power(cluster, *at(cluster, "main"))
        assert cluster.client("incr", "^N") == "1"
        assert "not all sound" in refusal(cluster, "site", "prefer", "main")
        for server in at(cluster, "main"):
            server.start()
        cluster.await_sound()
        cluster.admin("site", "prefer", "main")
        assert roles(cluster) == "vvvrrrt" and holds(cluster, session)
    cluster.admin("verify")


@pytest.mark.sanitized
def test_a_promotion_is_rehearsed_on_one_machine(make_cluster):
    cluster = make_cluster(options=["--standby"])
    cluster.client("incr", "^N")
    cluster.admin("verify")
    cluster.servers[6].kill()
    wait_for(lambda: "back or removed: 6" in cluster.admin("promote", input="no\n", check=False).stderr)
    cut_power(cluster, *at(cluster, "standby"))
    assert "no standby answers" in refusal(cluster, "promote", "--yes")
    cluster.client("incr", "^N")
    cluster.client("merge", "^M", "^N")
    cut_power(cluster, *at(cluster, "main"))
    shutil.rmtree(cluster.servers[5].data)
    for number in 4, 5:
        assert "nothing was changed" in refusal(cluster, "promote", "--yes")
        cluster.servers[number].start()
        wait_for(lambda: cluster.status()["servers"][number - 1]["reachable"])
    assert "half of this site's disks are lost" in refusal(cluster, "promote", "--yes")
    said = cluster.admin("promote", "--yes", "--last-resort").stdout
    assert "server 4 leads, at site standby" in said
    assert cluster.client("get", "^N") == "1"
    cluster.stop()
    cluster.start().await_sound()
    assert roles(cluster) == "rrrvvrt"
    lists = [path.read_text() for path in cluster.folder.glob("server-*/lost-writes-*.txt")]
    assert ["set ^N=2", "set ^M=2"] in [re.findall(r"^set \S+", text, re.MULTILINE) for text in lists]
    cluster.admin("verify")


def test_a_replica_serves_backups_and_its_lag_is_a_metric(make_cluster, folder):
    cluster = make_cluster(options=["--standby"])

    def lag():
        return max(server["counters"].get("replica_lag_ms", 0) for server in cluster.status()["servers"])

    assert re.search("server [456]", cluster.admin("backup", folder / "backups").stdout)
    cluster.servers[6].kill()
    wait_for(lambda: lag() > 2000, what="the lag to show")
    cluster.admin("status", "--wait", 60)
    cluster.servers[6].start()
    wait_for(lambda: lag() < 1000, what="the lag to end")

    cluster.client("set", "^A", "at the standby")
    cluster.admin("verify")
    cut_power(cluster, *at(cluster, "main"))
    wait_for(lambda: "hears no leader" in cluster.status()["servers"][3]["advice"], what="the advice")
    assert "No voter with any data" in refusal(cluster, "member", "force-verified", "--yes")
    cut_power(cluster, *at(cluster, "standby"))
    cluster.servers[4].start()
    wait_for(lambda: cluster.status()["servers"][3]["reachable"])
    cluster.admin("backup", folder / "last", "--allow-stale")
    assert "at the standby" in larch("extract", "^A", "--from", folder / "last").stdout


def test_one_site_grows_into_three_and_back(cluster):
    cluster.client("set", "^A", "kept")
    for number in 4, 5, 6:
        cluster.start_newcomer(number)
    added = cluster.admin("member", "add", 4, "--role", "replica", "--site", "b")
    assert "is a replica at site b" in added.stdout
    assert "member set 4 --role voter" in refusal(cluster, "member", "replace", 3, 4)
    assert "nor two replicas" in refusal(cluster, "site", "prefer", "b")
    assert "a standby needs" in refusal(cluster, "member", "add", 5, "--role", "replica", "--site", "b")
    cluster.admin("member", "set", 4, "--role", "voter")
    assert "If site b is lost, writes wait" in cluster.admin("member", "add", 5, "--site", "b").stdout
    assert "belongs at a third" in refusal(cluster, "member", "add", 6, "--role", "arbiter")
    cluster.admin("member", "add", 6, "--role", "arbiter", "--site", "c")
    leader = cluster.leader().id
    assert cluster.admin("member", "set", leader, "--role", "replica").stdout.count("goes on") == 3
    for words, cause in [((6, "--role", "voter"), "kind of folder"), ((9, "--site", "c"), "not a member"),
                         ((1, 2, 3, 4, "--role", "replica"), "needs two voters"), ((1,), "--role or --site"),
                         ((1, "--role", "king"), "a role is"), ((1, "--site", "a b"), "a site's name")]:
        assert cause in refusal(cluster, "member", "set", *words)
    assert "not a voter" in refusal(cluster, "member", "transfer", 6)
    cluster.admin("verify")
    cluster.admin("member", "set", leader, "--role", "voter")
    for number in 6, 5, 4:
        cluster.admin("member", "remove", number)
    assert roles(cluster) == "vvv" and cluster.client("get", "^A") == "kept"


@pytest.mark.parametrize("options", [["--standby"], THREE_SITES])
def test_the_key_of_a_server_without_a_store_copies_none(make_cluster, options):
    cluster = make_cluster(servers=5 if "--arbiter" in options else 3, options=options)
    cluster.admin("status", "--wait", 60, "--all")
    certificates = cluster.folder / "third" / "certs"
    certificates.mkdir(parents=True)
    shutil.copy(cluster.folder / "certs" / "ca.pem", certificates)
    [server] = at(cluster, "third")
    shutil.copy(cluster.folder / "certs" / f"server-{server.id}.pem", certificates / "admin.pem")
    config, copy = shutil.copy(cluster.config, certificates.parent), cluster.folder / "copy"
    done = larch("backup", "--config", config, "--to", copy, check=False)
    assert done.returncode != 0 and "has a role that does not permit that" in done.stderr
    assert not list(copy.rglob("*.sst"))


def test_a_dead_tiebreaker_shows_in_the_status_and_is_replaced(make_cluster):
    cluster = make_cluster(options=["--standby"])
    cluster.client("set", "^A", "a patient's name")
    cluster.admin("status", "--wait", 60, "--all")
    old = cluster.servers[7]
    assert not any(b"patient" in path.read_bytes() for path in old.data.rglob("*") if path.is_file())
    assert "a standby needs" in refusal(cluster, "member", "remove", 7)
    assert "kind of folder" in refusal(cluster, "member", "set", 7, "--role", "arbiter")
    assert "site without data" in refusal(cluster, "member", "set", 7, "--site", "main")
    old.kill()
    wait_for(lambda: "The tiebreaker, server 7, is not sound" in cluster.admin("status").stdout)
    cluster.start_newcomer(8)
    cluster.admin("member", "replace", 7, 8, "--role", "tiebreaker", "--site", "third")
    cluster.admin("status", "--wait", 60, "--all")
    cut_power(cluster, *at(cluster, "main"))
    assert "at site standby" in cluster.admin("promote", "--yes").stdout
    assert cluster.client("get", "^A") == "a patient's name"


def test_a_lone_replica_is_replaced(cluster):
    for number in 4, 5:
        cluster.start_newcomer(number)
    cluster.admin("member", "add", 4, "--role", "replica", "--site", "second")
    assert "a standby needs" in refusal(cluster, "member", "add", 5, "--role", "replica", "--site", "second")
    cluster.admin("member", "replace", 4, 5, "--role", "replica", "--site", "second")
    assert roles(cluster) == "vvvr"


def test_a_dead_arbiter_shows_in_the_outlook_and_is_replaced_by_its_like(make_cluster):
    cluster = make_cluster(options=THREE_SITES)
    cluster.servers[3].kill()
    assert "goes on" not in cluster.admin("site", "prefer", "standby").stdout
    cluster.start_newcomer(4)
    assert "--role arbiter --site third" in refusal(cluster, "member", "replace", 3, 4)
    assert roles(cluster) == "vva"
    cluster.admin("member", "replace", 3, 4, "--role", "arbiter", "--site", "third")
    assert roles(cluster) == "vva"
    cluster.leader().kill()
    assert cluster.client("incr", "^N") == "1"


def test_two_and_one_acknowledge_only_what_both_sites_have(cluster):
    one, two, far = cluster.servers.values()
    cluster.admin("member", "set", 3, "--site", "far")
    cluster.admin("site", "prefer", "main")
    cluster.client("set", "^A", "at both")
    far.kill()
    assert larch("set", "^B", 1, "--timeout", 2, env=cluster.environment(), check=False).returncode != 0
    wait_for(lambda: "Writes wait" in cluster.admin("status", check=False).stdout, what="the advice")
    cluster.admin("member", "set", 3, "--role", "replica")
    cluster.client("set", "^A", "at one")
    far.start()
    cluster.await_sound()
    cluster.admin("member", "set", 3, "--role", "voter")
    cluster.client("set", "^A", "at both again")

    cut_power(cluster, one, two)
    shutil.rmtree(one.data)
    one.start()
    wait_for(lambda: cluster.status()["servers"][0]["reachable"])
    assert "Nothing acknowledged is lost" in cluster.admin("member", "force-verified", "--yes").stdout
    assert cluster.client("get", "^A") == "at both again"


def test_one_of_three_is_dead_and_the_others_reboot(cluster):
    one, two, dead = cluster.servers.values()
    cut_power(cluster, dead)
    wait_for(lambda: "Server 3 was silent" in cluster.admin("status", check=False).stdout, 120, "the note")
    with lock_holder(cluster, "^HELD") as (_, session):
        for count, server in enumerate([one, two], 1):
            cluster.await_sound()
            cut_power(cluster, server)
            server.start()
            assert cluster.client("incr", "^N") == str(count)
        cluster.await_sound()
        for server in one, two:
            cut_power(cluster, server)
        for server in one, two:
            server.start()
        assert cluster.client("get", "^N") == "2"
        assert holds(cluster, session)
    # The price: it can't stand in for another without an operator.
    cluster.await_sound()
    one.kill()
    dead.start()
    last_line = "\n  larch member force-verified\n"
    wait_for(lambda: last_line in cluster.admin("status", check=False).stdout, what="the advice")
    cluster.admin("member", "force-verified", "--yes")
    assert cluster.client("incr", "^N") == "3"


def test_a_stopped_server_keeps_its_vote_and_stands_in_for_one_that_dies(cluster):
    resting, dying = cluster.followers()
    resting.stop()
    time.sleep(35)  # Beyond the wait for a silent one.
    assert "was silent" not in cluster.admin("status", check=False).stdout
    cut_power(cluster, dying)
    resting.start()
    assert cluster.client("incr", "^N") == "1"


def test_a_restored_clusters_arbiter_starts_empty_and_outlasts_a_reboot(make_cluster, folder):
    cluster = make_cluster(options=THREE_SITES)
    cluster.client("set", "^A", "a patient's name")
    cluster.admin("backup", folder / "backups")
    assert "is an arbiter" in refusal(cluster, "backup", folder / "other", "--server", 3)
    cluster.stop()
    for name in "certs", "server-1", "server-2", "server-3":
        shutil.rmtree(cluster.folder / name)
    larch("init", "--config", cluster.config)
    restore = ["restore", folder / "backups", "--backup", 1, "--config", cluster.config, "--id"]
    larch(*restore, 1, 2)
    assert "needs no data" in larch(*restore, 3, check=False).stderr

    one, _, arbiter = cluster.start().servers.values()
    assert "Epoch 1 began with a restore" in cluster.admin("status").stdout
    cluster.await_sound()
    cut_power(cluster, arbiter)
    arbiter.start()
    cluster.await_sound()
    one.kill()
    assert cluster.client("get", "^A") == "a patient's name"
    assert not list(arbiter.data.glob("store-*/*.sst"))


@pytest.mark.parametrize("layout, cause", [
    ("vv|rr", "3 or 5 servers that vote"), ("v|a|a", "needs two voters"), ("vv|vva", "belongs at a third"),
    ("vvv|v|a", "has most of the votes"), ("vv|aaa", "more arbiters than voters"), ("r|vvv", "has no voter"),
    ("vvv|rr", "a standby needs"), ("vvv|rrt", "site without data")])
def test_a_layout_that_makes_no_sense_is_refused(folder, layout, cause):
    names = {"v": "voter", "r": "replica", "a": "arbiter", "t": "tiebreaker"}
    places = [(names[letter], site) for site, letters in enumerate(layout.split("|")) for letter in letters]
    config = folder / "larch.toml"
    config.write_text('certificates = "certs"\npreferred_site = "s0"\n' + "".join(
        f'[[server]]\nid = {number}\naddress = "127.0.0.1:{number}"\ndata = "data-{number}"\n'
        f'role = "{role}"\nsite = "s{site}"\n' for number, (role, site) in enumerate(places, 1)))
    larch("init", "--config", config)
    assert cause in larch("init", "--config", config, "--id", 1, check=False).stderr
    assert not (folder / "data-1").exists()
