"""Keys that should no longer count, and still do."""

import contextlib
import shutil

from cluster import LARCH, Process, larch, wait_for
from known_issues import known_issue, promised
from test_careless_clients import OPEN, OPENED, RawSession, number
from test_certificates import outpost


def entry_of(cluster, server):
    address = f"127.0.0.1:{cluster.port + server - 1}"
    return f'[[server]]\nid = {server}\naddress = "{address}"\ndata = "{server}"\n'


@contextlib.contextmanager
def another_group(cluster, founders):
    """Servers with this cluster's keys, at its addresses, that were formed afresh."""
    folder = cluster.folder.parent / "others"
    shutil.copytree(cluster.folder / "certs", folder / "certs")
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


@known_issue("Agents know of no revocations")
def test_an_agent_takes_no_answer_from_revoked_servers(cluster):
    cluster.client("set", "^ALLERGY", "latex")
    shutil.copy(cluster.config, cluster.folder / "agent.toml")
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
        agent = cluster.agents[0]
        agent.argv = [word.replace("larch.toml", "agent.toml") for word in agent.argv]
        agent.restart()
        promised(cluster.client("data", "^ALLERGY", "--timeout", 20, check=False) != "0")


@known_issue("A server with no leader hears any server's key that it doesn't know to be retired")
def test_a_server_follows_no_key_that_was_never_added(cluster):
    for n in (4, 5, 6):
        cluster.start_newcomer(n).stop()
    for n in (1, 2):
        cluster.servers[n].kill()
    wait_for(lambda: cluster.status()["leader"] is None, what="the leader's loss")

    def term_of_3():
        return cluster.status()["servers"][2]["term"]

    term = term_of_3()
    with another_group(cluster, [4, 5, 6]) as config:
        for turn in range(term + 1):  # Takes the group to a later term.
            larch("member", "transfer", 4 + turn % 3, "--config", config)
        with config.open("a") as text:
            text.write(entry_of(cluster, 3))
        larch("member", "add", 3, "--config", config, "--timeout", 10, check=False)
        promised(term_of_3() == term)


@known_issue("A server that missed a revocation accepts the key until it reaches a member")
def test_a_revoked_key_copies_nothing_from_a_server_that_was_away(cluster, folder):
    larch("init", "--config", cluster.config, "--operator", "night")
    config = outpost(cluster, "night", "admin-night", "admin")
    cluster.admin("backup", folder / "flushed", "--server", 3)
    cluster.servers[3].stop()
    cluster.admin("revoke", "admin-night")
    for n in (1, 2):
        cluster.servers[n].kill()
    cluster.servers[3].start()
    wait_for(lambda: cluster.status()["servers"][2]["reachable"], what="the server")
    copy = larch("backup", folder / "copy", "--config", config, "--allow-stale", "--server", 3, check=False)
    promised(copy.returncode != 0, copy.stdout)


@known_issue("A backup is a copy of a store, which has the secrets of open sessions")
def test_a_backup_holds_no_sessions_secret(cluster, folder):
    session = RawSession(cluster.agents[0].socket, nonce=1)
    secrets = [number(hash((n, 0.5)) % 2 ** 64) for n in range(20)]  # Compression may split a few.
    for nonce, secret in enumerate(secrets, 2):
        session.ask(OPEN, number(nonce) + secret + bytes(4), OPENED)
    cluster.admin("backup", folder / "backups")
    stored = b"".join(file.read_bytes() for file in folder.glob("backups/files/*"))
    promised(not any(secret in stored for secret in secrets))
