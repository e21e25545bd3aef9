"""Upgrades and the way back, under load: from the last release, and to one that scripts/ makes up."""

import contextlib
import ctypes
import os
import re
import runpy
import shutil

import pytest

from archiving import archiving
from cluster import ROOT, Cluster, Process, free_ports, larch, wait_for
from gateways.gtm import NO_AGENT, Directory
from load import lock_holder
from site_of_two_releases import BUILD, NEXT_BUILD, RELEASED_BUILD, Release, Site

NEXT_RELEASE = runpy.run_path(str(ROOT / "scripts" / "next_release.py"))
MARK = NEXT_RELEASE["MARK"]
LIBRARY = "lib/larch/liblarch-gtm.so"


@pytest.fixture
def old(folder):
    return Release(BUILD, folder / "old")


@pytest.fixture
def new(folder):
    return Release(NEXT_BUILD, folder / "new")


def add_member(cluster, number, role):
    cluster.start_newcomer(number)
    cluster.admin("member", "add", number, "--role", role)
    return cluster.servers[number]


def confirm(cluster, release):
    return cluster.admin("upgrade", "--confirm", program=release.program, check=False)


def shout(cluster, new, agent=0):
    return larch("shout", program=new.program, env=cluster.environment(agent), check=False)


def contents_of(path):
    """An archive's records are Zstandard frames."""
    stored = path.read_bytes()
    if not path.match("backups/log-*/*.log"):
        return stored
    zstd, room, contents = ctypes.CDLL("libzstd.so.1"), ctypes.create_string_buffer(16 << 20), b""
    for start in re.finditer(rb"\x28\xb5\x2f\xfd", stored):
        frame = stored[start.start():]
        size = zstd.ZSTD_findFrameCompressedSize(frame, len(frame))
        contents += room[:max(0, zstd.ZSTD_decompress(room, len(room), frame, max(0, size)))]
    return contents


def holds_anything_new(folder):
    def is_marked(path):
        try:
            return path.is_file() and MARK.encode() in contents_of(path)
        except FileNotFoundError:
            return False

    return any(map(is_marked, folder.rglob("*")))


def test_the_next_release_can_be_made_from_these_sources():
    for name, text in NEXT_RELEASE["edited_files"]().items():
        assert not (ROOT / name).exists() or text != (ROOT / name).read_text()


def test_one_release_is_listed_and_has_nothing_to_confirm(cluster, folder):
    with lock_holder(cluster, "^A") as (shell, _), archiving(cluster, folder / "backups") as archiver:
        found = cluster.listing("upgrade")["processes"]
        assert {(each["kind"], each["id"]) for each in found} == {
            ("server", 1), ("server", 2), ("server", 3), ("agent", cluster.agents[0].pid),
            ("archive", archiver.pid), ("program", shell.pid)}
    assert {(each["release"], each["old"]) for each in found} == {(larch("--version").stdout.strip(), False)}
    assert "nothing to confirm" in cluster.admin("upgrade").stdout
    assert "already" in cluster.admin("upgrade", "--confirm").stdout


def test_the_wait_between_steps_covers_a_replica(cluster):
    replica = add_member(cluster, 4, "replica")
    replica.stop()
    assert cluster.admin("status", "--wait", 1, "--all", check=False).returncode == 1
    replica.start()
    cluster.admin("status", "--wait", 60, "--all")


def test_a_job_gets_its_parents_library_though_the_package_has_been_replaced(cluster, folder, old):
    options = ["--agent", cluster.agents[0].socket]
    with contextlib.closing(Directory(old.program, options, folder / "gtm")) as directory:
        (directory.folder / "child.m").write_text("child set ^Child=1 quit\n")
        parent = directory.mumps()
        assert parent.run("write $data(^Child)") == "0"
        (old.prefix / "lib" / "larch" / "liblarch-gtm.so").write_text("another")
        assert parent.run("job ^child write 1") == "1"
        wait_for(lambda: parent.run("write $data(^Child)") == "1", what="the job")


def test_a_half_unpacked_library_never_takes_the_place_of_the_kept_one(folder, old):
    def log_in():
        return larch("gtm-env", *NO_AGENT, folder / "gtm", program=old.program, check=False)

    assert log_in().returncode == 0
    whole = (old.prefix / LIBRARY).read_bytes()
    (old.prefix / LIBRARY).write_bytes(whole[:len(whole) // 2])
    assert "whole package" in log_in().stderr
    assert [kept.read_bytes() == whole for kept in (folder / "gtm").glob("*.so")] == [True]


@pytest.mark.next_release
def test_a_login_amid_an_upgrade_gets_the_environment_and_library_of_one_release(cluster, folder, old, new):
    """The old program has started, but its agent holds it up until the package has been replaced."""
    agent = cluster.agents[0]
    with contextlib.ExitStack() as stack:
        agent.pause()
        login = Process([old.program, "gtm-env", "--agent", agent.socket, folder / "gtm"], folder / "printed")
        stack.callback(login.start().kill)
        login.pause()
        new.install_in(old.prefix)
        agent.resume()
        login.resume()
        wait_for(lambda: not login.running, what="the login")
    assert "export gtmgbldir" in login.log.read_text()
    [kept] = (folder / "gtm").glob("*.so")
    assert kept.name.startswith(new.name) and kept.read_bytes() == (new.prefix / LIBRARY).read_bytes()


@pytest.mark.next_release
def test_founders_of_two_releases_ignore_each_other(folder, old, new):
    cluster = Cluster(folder)
    servers = "".join(f'[[server]]\nid = {n}\naddress = "127.0.0.1:{cluster.port + n}"\ndata = "server-{n}"\n'
                      for n in [1, 2, 3])
    cluster.config.write_text(f'certificates = "certs"\nwitness = "witness"\nmemory = "64MiB"\n{servers}')
    options = ["--config", cluster.config]
    larch("init", *options)
    with contextlib.ExitStack() as stack:
        for number, release in [(1, new), (2, new), (3, old)]:
            larch("init", *options, "--id", number, program=release.program)
            server = Process([new.program, "server", *options, "--id", number], folder / f"{number}.log")
            stack.callback(server.start().stop)
        wait_for(lambda: "the same release" in cluster.status()["servers"][2]["advice"], what="its advice")
        assert cluster.status()["servers"][2]["last_index"] == 1

        server.stop()
        shutil.rmtree(folder / "server-3")
        for _ in range(2):
            server.restart()
            cluster.admin("status", "--wait", 60)
            cluster.admin("verify")


@pytest.mark.next_release
def test_a_loaded_cluster_is_upgraded_taken_back_and_upgraded_again(make_cluster, folder, old, new):
    metrics_port = free_ports(5)
    cluster = make_cluster(agents=2, options=["--metrics", metrics_port])
    arbiter, replica = add_member(cluster, 4, "arbiter"), add_member(cluster, 5, "replica")
    servers, agents = list(cluster.servers.values()), cluster.agents

    def locks_for_life():
        return {(lock["name"], lock["session"]) for lock in cluster.listing("locks")
                if lock["name"].startswith(("^Own", "^Terminal"))}

    def move_voters(release):
        """Each leads before it goes and once it is back, so that either release leads the other."""
        for server in servers[:3]:
            cluster.admin("member", "transfer", server.id)
            site.move(server, release)
            cluster.admin("member", "transfer", server.id)
            site.await_work()
            assert "too old for this call" in shout(cluster, new).stderr
            cluster.admin("verify")

    with Site(cluster, folder, metrics_port + 3) as site, lock_holder(cluster, '^Own("shell")'):
        site.begin(old)
        site.await_work()
        held = locks_for_life()

        site.move(agents[0], new)
        move_voters(new)
        for last, words in [(arbiter, "server 4 is old"), (replica, "server 5 is old"),
                            (site.archiver, "the archive or backup")]:
            assert words in confirm(cluster, new).stderr
            site.move(last, new)
        still_old = {each["kind"] for each in cluster.listing("upgrade")["processes"] if each["old"]}
        assert still_old == {"agent", "program"}
        site.move(agents[1], new)
        site.start_job(*site.terminals[0])
        cluster.admin("backup", "--to", site.archiver.backups, program=new.program)
        site.await_work()
        wait_for(lambda: site.metric(1, 'run_tries_total{outcome="applied"'), what="runs")
        held |= locks_for_life()
        assert not any(session["badge"] for session in cluster.listing("sessions"))
        site.check_shared_memory(agents_have=new)

        move_voters(old)
        for process in [site.archiver, replica, *agents, arbiter]:
            site.move(process, old)
        site.start_job(*site.terminals[2])
        site.check_shared_memory(agents_have=old)
        assert site.archiver.recover("^Count", "--at", site.archiver.catch_up()).stdout
        assert not any(holds_anything_new(each) for each in [site.archiver.backups, cluster.folder])

        for process in [*servers, site.archiver, agents[0]]:
            site.move(process, new)
        assert cluster.listing("upgrade")["format"] == 9
        assert "now in format 10" in confirm(cluster, new).stdout
        assert shout(cluster, new).returncode == 0
        assert cluster.client("get", "^SHOUT", agent=1) == MARK + "!"
        assert "too old for this call" in shout(cluster, new, agent=1).stderr
        site.move(agents[1], new)
        site.start_job(*site.terminals[1])
        site.await_work()
        site.archiver.catch_up()
        assert all(map(holds_anything_new, [site.archiver.backups, *(server.data for server in servers)]))
        assert MARK in [session["badge"] for session in cluster.listing("sessions")]
        cluster.admin("verify")

        assert held <= locks_for_life()
        print(f"the longest action took {site.finish():.3f} s")


@pytest.mark.next_release
def test_a_loaded_cluster_of_the_last_release_goes_to_this_one_and_back(make_cluster, folder):
    last, this = Release(RELEASED_BUILD, folder / "last"), Release(BUILD, folder / "this")
    cluster = make_cluster(servers=5, agents=2, options=["--arbiter"], program=last.program)
    *voters, arbiter = cluster.servers.values()

    def locks_for_life():
        return {(lock["name"], lock["session"]) for lock in cluster.listing("locks", "^Own")}

    with Site(cluster, folder) as site:
        site.archiver.argv[0] = str(last.program)
        site.begin(last)
        site.await_work()
        held = locks_for_life()
        for release in [this, last]:
            site.move(cluster.agents[0], release)
            for server in voters:
                site.move(server, release)
                cluster.admin("member", "transfer", server.id)
                site.await_work()
                cluster.admin("rights", "agent", "--write", "all")
                cluster.admin("verify")
            for process in [arbiter, site.archiver, cluster.agents[1]]:
                site.move(process, release)
            cluster.admin("backup", "--to", site.archiver.backups, program=release.program)
        for process in [*voters, arbiter, site.archiver, cluster.agents[0]]:
            site.move(process, this)
        assert "now in format" in confirm(cluster, this).stdout
        cluster.admin("rights", "agent", "--everything")
        site.start_job(*site.terminals[0])
        site.await_work()
        cluster.admin("verify")
        assert held and held <= locks_for_life()
        site.finish()
        archived = site.archiver.recover("^Count", "--at", site.archiver.catch_up()).stdout
        assert archived.splitlines()[2:] == cluster.client("extract", "^Count").splitlines()[2:]


@pytest.mark.next_release
def test_a_standby_of_the_last_release_is_upgraded_with_no_outage_and_promoted(make_cluster, folder):
    last, this = Release(RELEASED_BUILD, folder / "last"), Release(BUILD, folder / "this")
    cluster = make_cluster(options=["--standby"], program=last.program)
    servers = list(cluster.servers.values())
    with lock_holder(cluster, "^HELD") as (_, session):
        for step, release in enumerate([this, last, this], 1):
            for server in servers:
                Site.restart(server, release)
                cluster.admin("status", "--wait", 60, "--all")
            assert cluster.client("incr", "^N") == str(step)
        assert "now in format" in confirm(cluster, this).stdout
        cluster.admin("status", "--wait", 60, "--all")
        assert [lock["session"] for lock in cluster.listing("locks", "^HELD")] == [session]
    for server in servers[:3]:
        server.kill()
    cluster.admin("promote", "--yes")
    assert cluster.client("incr", "^N") == "4"


@pytest.mark.next_release
def test_an_old_backup_from_a_follower_holds_up_the_confirmation(cluster, folder, old, new):
    nodes = "".join(f'^BIG({n})="{os.urandom(50_000).hex()}"\n' for n in range(100))
    cluster.client("load", "-", input=f"label\n05-JAN-2027 12:00:00 ZWR\n{nodes}")
    for server in cluster.servers.values():
        Site.restart(server, new)
        cluster.admin("status", "--wait", 60)
    source = cluster.followers()[0]
    backup = Process([old.program, "backup", folder / "backups", "--server", source.id, "--rate", "16KiB",
                      "--config", cluster.config], folder / "backup.log").start()
    try:
        wait_for(lambda: "copy the store" in source.log.read_text(), what="the backup to begin")
        assert "the archive or backup" in confirm(cluster, new).stderr
    finally:
        backup.kill()
    wait_for(lambda: confirm(cluster, new).returncode == 0, what="the confirmation")


@pytest.mark.next_release
def test_servers_that_an_unfinished_confirmation_has_closed_are_named(cluster, folder, new):
    def restart_all(meanwhile):
        for server in cluster.servers.values():
            server.stop()
        for server in cluster.servers.values():
            meanwhile(server.data, folder / f"before-{server.id}")
        shutil.rmtree(cluster.folder / "witness")
        for server in cluster.servers.values():
            server.start()
        cluster.admin("status", "--wait", 60)

    def undo_all_but_one_closing(data, before):
        if data == cluster.servers[2].data:
            shutil.copy(data / "identity", before)
        shutil.rmtree(data)
        before.rename(data)

    for server in cluster.servers.values():
        Site.restart(server, new)
        cluster.admin("status", "--wait", 60)
    assert "anything can still go back" in cluster.admin("upgrade", program=new.program).stdout
    restart_all(shutil.copytree)
    wait_for(lambda: confirm(cluster, new).returncode == 0, what="the confirmation")
    restart_all(undo_all_but_one_closing)
    assert re.search("can't go back: (1, )?2", cluster.admin("upgrade", program=new.program).stdout)


@pytest.mark.next_release
def test_the_old_release_refuses_whatever_is_confirmed_and_spoils_none_of_it(make_cluster, folder, old, new):
    cluster = make_cluster()
    arbiter = add_member(cluster, 4, "arbiter")

    def restore(name, release, *words):
        return larch("restore", archiver.backups, "--dir", folder / name, "--port", Cluster(folder).port,
                     *words, program=release.program, check=False)

    with archiving(cluster, folder / "backups") as archiver:
        for process in [*cluster.servers.values(), *cluster.agents, archiver]:
            Site.restart(process, new)
            cluster.admin("status", "--wait", 60)
        arbiter.stop()
        wait_for(lambda: cluster.listing("upgrade")["obstacles"], what="the leader to miss it")
        assert "does not hear server 4" in confirm(cluster, new).stderr
        arbiter.start()
        wait_for(lambda: not cluster.listing("upgrade")["obstacles"], what="the leader to hear it")
        before = archiver.catch_up()
        assert confirm(cluster, old).returncode == 0
        assert shout(cluster, new).returncode == 0
        cluster.admin("rights", "agent", "--read-only")
        assert "no right to write" in shout(cluster, new).stderr
        archiver.catch_up()

    for server in [cluster.followers()[0], arbiter]:
        server.stop()
        assert "install the newer" in larch(*server.argv[1:], program=old.program, check=False).stderr
        server.start()
        cluster.admin("status", "--wait", 60)
    for words in [["--to"], ["--follow", "--to"]]:
        assert "install the newer" in cluster.admin("backup", *words, archiver.backups, check=False).stderr

    assert "format 10" in restore("refused", old, "--at", "latest").stderr
    assert restore("by-old", old, "--at", before).returncode == 0
    assert restore("by-new", new, "--at", before).returncode == 0
    assert "format 7" in (folder / "by-new" / "server-1" / "identity").read_text()
    assert restore("latest", new, "--at", "latest").returncode == 0
    assert "format 8" in (folder / "latest" / "server-1" / "identity").read_text()
    assert MARK + "!" in archiver.recover("^SHOUT", "--at", "latest", program=new.program).stdout

    late = cluster.start_newcomer(5)
    cluster.admin("member", "add", 5, "--timeout", 1, check=False)
    wait_for(lambda: "Install the newer" in cluster.status()["servers"][-1]["advice"], what="its advice")
    assert cluster.status()["servers"][-1]["last_index"] == 0
    Site.restart(late, new)
    cluster.admin("member", "add", 5)
    cluster.admin("verify")
