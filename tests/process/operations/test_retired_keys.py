"""Keys that should no longer count, and secrets that should not get out."""

import contextlib
import re
import shutil

from cluster import LARCH, Process, larch, wait_for
from test_careless_clients import OPEN, OPENED, RawSession, number
from test_certificates import outpost
from test_last_resort import reboot


def entry_of(cluster, server):
    address = f"127.0.0.1:{cluster.port + server - 1}"
    return f'[[server]]\nid = {server}\naddress = "{address}"\ndata = "{server}"\n'


@contextlib.contextmanager
def another_group(cluster, founders):
    """Servers with this cluster's keys, at its addresses, that were formed afresh."""
    folder = cluster.folder.parent / "others"
    shutil.copytree(cluster.folder / "certs", folder / "certs",
                    ignore=shutil.ignore_patterns("*.revoked*", ".*"))
    config = folder / "larch.toml"
    config.write_text('certificates = "certs"\nwitness = "witness"\nmemory = "128MiB"\n'
                      + "".join(entry_of(cluster, n) for n in founders))
    larch("init", "--config", config, "--id", *founders)
    with contextlib.ExitStack() as servers:
        for n in founders:
            argv = [LARCH, "server", "--config", config, "--id", n]
            servers.callback(Process(argv, folder / f"{n}.log").start().stop)
        larch("status", "--config", config, "--wait", 60)
        yield config


def test_an_agent_takes_no_answer_from_revoked_servers(cluster):
    cluster.client("set", "^ALLERGY", "latex")
    shutil.copytree(cluster.folder / "certs", cluster.folder / "agents-certs")  # No tool tells it anything.
    text, changes = re.subn(r"certificates = .*", 'certificates = "agents-certs"', cluster.config.read_text())
    assert changes == 1
    (cluster.folder / "agent.toml").write_text(text)
    operators = shutil.copy(cluster.config, cluster.folder / "operator.toml")
    agent = cluster.agents[0]
    agent.argv = [word.replace("larch.toml", "agent.toml") for word in agent.argv]
    agent.restart()
    wait_for(lambda: cluster.client("incr", "^N", check=False), what="the agent")
    old_keys = {file: file.read_bytes() for file in cluster.folder.glob("certs/server-*.pem")}
    for old in (1, 2, 3):
        cluster.start_newcomer(old + 3)
        cluster.admin("member", "replace", old, old + 3)
        cluster.admin("revoke", f"server-{old}")
        cluster.servers[old].stop()
    assert cluster.client("data", "^ALLERGY") == "1"
    for file, key in old_keys.items():
        file.write_bytes(key)
    with another_group(cluster, [1, 2, 3]):
        agent.stop()
        agent.log.unlink()
        agent.start()
        wait_for(lambda: re.search("is revoked|attached", agent.log.read_text()), what="the agent")
        assert cluster.client("data", "^ALLERGY", "--timeout", 3, check=False) == ""
        status = larch("status", "--config", operators, check=False)
        assert status.returncode != 0 and "server-1 is revoked" in status.stdout + status.stderr


def assert_server_3_ignores(cluster, strangers):
    wait_for(lambda: cluster.status()["leader"] is None, what="the leader's loss")

    def term_of_3():
        return cluster.status()["servers"][2]["term"]

    term = term_of_3()
    with another_group(cluster, strangers) as config:
        for turn in range(term + 1):  # Takes the group to a later term.
            larch("member", "transfer", strangers[turn % len(strangers)], "--config", config)
        larch("member", "transfer", strangers[0], "--config", config)
        with config.open("a") as text:
            text.write(entry_of(cluster, 3))
        larch("member", "add", 3, "--config", config, "--timeout", 10, check=False)
        assert term_of_3() == term
    assert "lacks that log's password" in cluster.servers[3].log.read_text()


def test_a_server_follows_no_key_that_was_never_added(cluster):
    for n in (4, 5, 6):
        cluster.start_newcomer(n).stop()
    for n in (1, 2):
        cluster.servers[n].kill()
    assert_server_3_ignores(cluster, [4, 5, 6])


def test_a_server_that_was_away_follows_members_that_it_never_knew(cluster):
    cluster.client("set", "^A", "before")
    cluster.admin("verify")
    cluster.servers[3].stop()
    for old in (1, 2):
        cluster.start_newcomer(old + 3)
        cluster.admin("member", "add", old + 3)
    for old in (1, 2):
        cluster.admin("member", "remove", old)
        cluster.servers[old].stop()
    cluster.servers[4].kill()
    cluster.servers[3].start()
    assert cluster.client("get", "^A") == "before"


def test_a_server_with_no_quorum_follows_no_key_that_it_knows_to_be_removed(cluster):
    for old in (1, 2):
        cluster.start_newcomer(old + 3)
        cluster.admin("member", "replace", old, old + 3)
        cluster.servers[old].stop()
    cluster.admin("verify")
    for n in (4, 5):
        cluster.servers[n].kill()
    cluster.start_newcomer(6).stop()
    assert_server_3_ignores(cluster, [1, 2, 6])


def is_refused(config):
    return "admin-night is revoked" in larch("status", "--config", config, check=False).stdout


def night_operator(cluster, folder):
    larch("init", "--config", cluster.config, "--operator", "night")
    cluster.admin("backup", folder / "flushed", "--server", 3)
    return outpost(cluster, "night", "admin-night", "admin")


def test_a_revoked_key_is_refused_after_a_power_cut_that_the_store_did_not_outlast(cluster, folder):
    config, server = night_operator(cluster, folder), cluster.servers[3]
    server.stop()
    store, = server.data.glob("store-*")
    unflushed = shutil.copytree(store, folder / "store")
    server.start()
    cluster.await_sound()
    cluster.admin("revoke", "admin-night")
    cluster.admin("verify")
    for each in cluster.servers.values():
        each.kill()
    shutil.rmtree(store)
    shutil.move(unflushed, store)
    reboot(cluster, server)
    assert is_refused(config)
    cluster.admin("backup", folder / "copy", "--allow-stale", "--server", 3)


def test_a_server_that_missed_a_revocation_keeps_what_a_member_tells_it(cluster, folder):
    config, (one, two, server) = night_operator(cluster, folder), cluster.servers.values()
    server.stop()
    cluster.admin("revoke", "admin-night")
    for each in (one, two):
        each.kill()
    reboot(cluster, one, server)  # They can elect no leader, so the log stays as it is.
    wait_for(lambda: is_refused(config) and "admin-night is revoked" in server.log.read_text())
    for each in (server, one):
        each.stop()
    reboot(cluster, server)
    assert is_refused(config)


def test_a_backup_holds_no_sessions_secret(cluster, folder):
    session = RawSession(cluster.agents[0].socket, nonce=1)
    secrets = [number(hash((n, 0.5)) % 2 ** 64) for n in range(20)]  # Compression may split a few.
    for nonce, secret in enumerate(secrets, 2):
        session.ask(OPEN, number(nonce) + secret + bytes(4), OPENED)
    cluster.admin("backup", folder / "backups")
    stored = b"".join(file.read_bytes() for file in folder.glob("backups/files/*"))
    assert not any(secret in stored for secret in secrets)
