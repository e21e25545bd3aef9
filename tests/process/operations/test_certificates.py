"""A certificate works only while its holder belongs."""

import shutil
import subprocess

import pytest

from cluster import LARCH, Process, larch, wait_for

pytestmark = pytest.mark.sanitized


def outpost(cluster, name, identity, installed_as):
    """The configuration of another machine, which has only that certificate."""
    folder = cluster.folder.parent / name
    (folder / "certs").mkdir(parents=True)
    shutil.copy(cluster.folder / "certs" / "ca.pem", folder / "certs")
    shutil.copy(cluster.folder / "certs" / f"{identity}.pem", folder / "certs" / f"{installed_as}.pem")
    text = cluster.config.read_text().replace(cluster.agents[0].socket, str(folder / "agent.sock"))
    (folder / "larch.toml").write_text(text)
    return folder / "larch.toml"


def test_a_servers_certificate_works_only_while_it_is_a_member(cluster, folder):
    def answers(config):
        report = larch("status", "--config", config, check=False).stdout
        assert ("leads" in report) != (report.count("is not a member") >= 3), report
        return "leads" in report

    cluster.start_newcomer(4)
    config = outpost(cluster, "retired", "server-4", "admin")
    assert not answers(config)
    cluster.admin("member", "add", 4)
    cluster.admin("member", "remove", 4)
    wait_for(lambda: "leads" not in larch("status", "--config", config, check=False).stdout)
    for server in [cluster.servers[n] for n in (1, 2, 3)]:
        server.restart()
        cluster.await_sound()
    cluster.servers[4].stop()
    assert not answers(config)
    for options in ([], ["--allow-stale", "--server", 1, "--patience", 1]):
        assert larch("backup", folder / "copy", "--config", config, *options, check=False).returncode == 1
    assert not list(folder.glob("copy/files/*"))


def let_server_3_miss_the_return_of_4(cluster):
    cluster.start_newcomer(4)
    cluster.admin("member", "add", 4)
    cluster.admin("member", "transfer", 1)
    cluster.admin("member", "remove", 4)
    cluster.admin("backup", cluster.folder.parent / "flushed", "--server", 3)
    cluster.servers[3].stop()
    cluster.admin("member", "add", 4)


def test_a_server_that_missed_a_members_return_still_follows_it(cluster):
    let_server_3_miss_the_return_of_4(cluster)
    cluster.admin("member", "transfer", 4)
    cluster.client("set", "^A", "1")
    cluster.servers[3].start()
    cluster.admin("status", "--wait", 60)
    cluster.admin("verify")


def test_it_elects_that_member_when_all_others_that_knew_of_the_return_are_gone(cluster):
    let_server_3_miss_the_return_of_4(cluster)
    cluster.admin("member", "remove", 2)
    cluster.client("set", "^A", "1")
    cluster.servers[2].stop()
    cluster.servers[1].kill()
    cluster.servers[3].start()
    assert cluster.client("incr", "^A") == "2"


def test_revoking_a_machine_closes_its_connections_and_spares_the_others(cluster):
    larch("init", "--config", cluster.config, "--agent", "app1")
    config = outpost(cluster, "app1", "agent-app1", "agent")
    larch("init", "--config", cluster.config, "--renew")  # The machine still has the older one.
    agent = Process([LARCH, "agent", "--config", config], cluster.folder / "app1.log").start()
    socket = config.with_name("agent.sock")
    wait_for(socket.exists, what="the agent")
    words = [LARCH, "shell", "--agent", socket, "--timeout", "3"]
    with subprocess.Popen(words, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
        try:
            print('set ^A="before" write "ok",!', file=shell.stdin, flush=True)
            assert shell.stdout.readline() == "ok\n"
            cluster.admin("revoke", "agent-app1")
            shell.communicate('set ^A="after"\n')
            assert shell.returncode != 0
            for server in cluster.servers.values():
                server.kill()
            for server in cluster.servers.values():
                server.start()
            cluster.await_sound()
            assert larch("get", "^A", "--agent", socket, "--timeout", 3, check=False).returncode == 1
        finally:
            agent.stop()
    assert "agent-app1 is revoked" in agent.log.read_text()
    assert cluster.client("get", "^A") == "before"
    assert "agent-app1" not in larch("init", "--config", cluster.config, "--renew").stdout
    assert "was revoked" in larch("init", "--config", cluster.config, "--agent", "app1", check=False).stderr


def test_an_operator_can_be_revoked_and_mistakes_are_refused(cluster, folder):
    larch("init", "--config", cluster.config, "--operator", "night")
    config = outpost(cluster, "night", "admin-night", "admin")
    larch("status", "--config", config)
    for name, cause in [("admin-nihgt", "--unlisted"), ("admin", "your own"), ("server-2", "is a member")]:
        refusal = cluster.admin("revoke", name, check=False)
        assert refusal.returncode == 1 and cause in refusal.stderr
    assert larch("init", "--config", cluster.config, "--agent", "../x", check=False).returncode == 1

    cluster.admin("revoke", "admin-night")
    assert larch("status", "--config", config, check=False).stdout.count("admin-night is revoked") == 3
    cluster.admin("status")


def test_revoke_goes_by_the_name_in_a_certificate_and_not_by_its_file(cluster):
    larch("init", "--config", cluster.config, "--operator", "night", "--agent", "app1")
    certs = cluster.folder / "certs"
    shutil.copy(certs / "agent-app1.pem", certs / "agent-lost.pem")
    wait_for(lambda: len(list(certs.glob(".ran-*"))) == len(cluster.servers), what="the servers' marks")
    files = sorted(certs.iterdir())
    for slip in (["./agent-app1"], ["ca"], ["ca", "--unlisted"], ["agent-app1.pem", "--unlisted"]):
        refusal = cluster.admin("revoke", *slip, check=False)
        assert refusal.returncode == 1 and "no certificate is named" in refusal.stderr
    assert "holds agent-app1" in cluster.admin("revoke", "agent-lost", check=False).stderr
    assert sorted(certs.iterdir()) == files

    config = outpost(cluster, "night", "admin-night", "admin")
    assert "holds admin-night" in larch("revoke", "admin", "--config", config).stdout
    larch("status", "--config", config)
    assert "admin is revoked" in cluster.admin("status", check=False).stdout


def test_renewal_goes_by_the_name_in_a_certificate_too(cluster):
    larch("init", "--config", cluster.config, "--operator", "alice")
    installed = (cluster.folder / "certs" / "admin-alice.pem").replace(cluster.folder / "certs" / "admin.pem")
    (cluster.folder / "certs" / "admin.revoked").touch()
    before = installed.read_text()
    larch("init", "--config", cluster.config, "--renew")
    assert installed.read_text() != before
    assert b"admin-alice" in subprocess.check_output(["openssl", "x509", "-in", installed, "-subject"])


def test_a_name_that_was_revoked_unlisted_is_not_given_out_again(cluster):
    cluster.admin("revoke", "agent-app2", "--unlisted")
    assert "was revoked" in larch("init", "--config", cluster.config, "--agent", "app2", check=False).stderr


def test_a_revocation_succeeds_though_the_folder_cannot_show_it(cluster):
    larch("init", "--config", cluster.config, "--operator", "night")
    config = outpost(cluster, "night", "admin-night", "admin")
    mark = cluster.folder / "certs" / "admin-night.revoked"
    mark.mkdir()  # Unlike a folder's mode, this stops root too.
    assert "doesn't show the revocation" in cluster.admin("revoke", "admin-night").stderr
    assert "admin-night is revoked" in larch("status", "--config", config, check=False).stdout
    mark.rmdir()
    cluster.admin("revoke", "admin-night")
    assert mark.is_file()


def test_a_revoked_server_cannot_answer_a_tool_in_a_members_place(cluster):
    cluster.start_newcomer(4)
    config = outpost(cluster, "misled", "admin", "admin")
    third, fourth = (f":{cluster.port + offset}" for offset in (2, 3))
    text = config.read_text().replace(third, ":swap").replace(fourth, third)
    config.write_text(text.replace(":swap", fourth))
    assert "server-4 answers at this address" in larch("status", "--config", config, check=False).stdout
    cluster.admin("revoke", "server-4")
    larch("status", "--config", config, check=False)  # The members tell it.
    assert "server-4 is revoked" in larch("status", "--config", config, check=False).stdout
