"""What scripts and new users rely on: `up`, `init`, `status`, help and exit codes."""

import json
import re
import shutil
import signal
import socket
import subprocess

import pytest

from cluster import LARCH, Cluster, Process, free_ports, larch, wait_for


@pytest.mark.sanitized
def test_up_keeps_the_data_and_restarts_nothing(cluster):
    cluster.client("set", '^PAT(7,"name")', "Ada")
    victim = cluster.leader()
    victim.kill()
    assert cluster.leader() is not victim
    assert [server["id"] for server in cluster.status()["servers"] if not server["reachable"]] == [victim.id]
    assert cluster.admin("status", "--wait", 1, check=False).returncode == 1
    cluster.stop()
    cluster.start()
    assert cluster.client("get", '^PAT(7,"name")') == "Ada"


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGTERM])
def test_up_stops_its_children_even_paused_ones(folder, stop):
    command = [LARCH, "up", "--dir", folder, "--servers", "5", "--agents", "2", "--port", str(free_ports(5)),
               "--witness", folder / "witness"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
        try:
            assert up.stdout.readline() == "ready\n"
            manifest = json.loads((folder / "cluster.json").read_text())
            children = [Process(record["argv"], folder / "log", record["pid"])
                        for record in manifest["servers"] + manifest["agents"]]
            children[0].pause()
        finally:
            up.send_signal(stop)
    assert up.returncode == 0
    assert [sorted(server) for server in manifest["servers"]] == [["argv", "data", "id", "pid"]] * 5
    assert [sorted(agent) for agent in manifest["agents"]] == [["argv", "pid", "socket"]] * 2
    assert not any(child.running for child in children)


def test_up_refuses_a_busy_folder_a_busy_port_and_another_size(cluster, folder):
    assert "another `larch up`" in larch("up", "--dir", cluster.folder, check=False).stderr
    assert "in use" in larch("up", "--dir", folder / "other", "--port", cluster.port, check=False).stderr
    assert not (folder / "other" / "larch.toml").exists()
    cluster.stop()
    assert "of 3 servers" in larch("up", "--dir", cluster.folder, "--servers", 5, check=False).stderr


def test_a_copied_folder_runs_on_its_own_data_however_deep_it_is(cluster, folder):
    cluster.client("set", "^A", "original")
    cluster.stop()
    copy = Cluster(folder / ("deep " * 30))
    shutil.copytree(cluster.folder, copy.folder, ignore=shutil.ignore_patterns("*.sock"))
    try:
        assert copy.start().client("get", "^A") == "original"
        copy.client("set", "^A", "copy")
    finally:
        copy.stop()
    assert cluster.start().client("get", "^A") == "original"


def test_status_without_a_leader_fails_and_says_what_to_do(cluster):
    for server in cluster.followers():
        server.kill()
    wait_for(lambda: "Start or reconnect" in cluster.admin("status", check=False).stdout)
    assert cluster.admin("status", check=False).returncode == 1
    assert cluster.status()["leader"] is None


def test_init_server_and_agent_make_a_cluster_once(folder):
    port = free_ports(3)
    config = folder / "larch.toml"
    settings = 'certificates = "certs"\nwitness = "witness"\n[agent]\nsocket = "agent.sock"\n'
    config.write_text(settings + "".join(
        f'[[server]]\nid = {n}\naddress = "localhost:{port + n - 1}"\ndata = "data{n}"\n' for n in (1, 2, 3)))
    larch("init", "--config", config)
    assert (folder / "certs" / "ca.key").stat().st_mode & 0o077 == 0
    assert "already" in larch("init", "--config", config).stdout

    processes = [Process([LARCH, "agent", "--config", config], folder / "log")]
    for n in (1, 2, 3):
        larch("init", "--config", config, "--id", n)
        processes.append(Process([LARCH, "server", "--config", config, "--id", n], folder / "log"))
    try:
        for process in processes:
            process.start()
        larch("status", "--config", config, "--wait", 60)
        wait_for(lambda: socket.socket(socket.AF_UNIX).connect_ex(str(folder / "agent.sock")) == 0)
        assert larch("incr", "^N", "--agent", folder / "agent.sock").stdout == "1\n"
    finally:
        for process in processes:
            process.stop()
    assert larch("init", "--config", config, "--id", 1, check=False).returncode == 1
    shutil.rmtree(folder / "data1")
    assert "has already run" in larch("init", "--config", config, "--id", 1, check=False).stderr


def test_a_mistake_in_the_configuration_names_its_line(folder):
    (folder / "larch.toml").write_text('certificates = "certs"\nmemroy = "1GiB"\n')
    for command in (["init"], ["server", "--id", 1], ["agent"], ["status"]):
        done = larch(*command, "--config", folder / "larch.toml", check=False)
        assert done.returncode == 1 and "larch.toml:2: unknown setting `memroy`" in done.stderr


def test_every_command_has_help_and_refuses_unknown_options():
    pending = [[]]
    seen = 0
    while pending:
        command = pending.pop()
        seen += 1
        text = larch(*command, "--help").stdout
        assert "Usage:" in text and not text.startswith("Usage:"), f"{command} has no description"
        assert larch(*command, "--no-such-option", check=False).returncode == 2, command
        listed = text.partition("Subcommands:")[2].partition("\n\n")[0]
        pending += [[*command, name] for name in re.findall(r"^  ([a-z][\w-]*)", listed, re.MULTILINE)]
    assert seen > 20


@pytest.mark.parametrize("listing", ["status", "rights", "sessions", "upgrade"])
def test_a_listing_that_cannot_be_written_fails(cluster, listing):
    with open("/dev/full", "w") as full:
        done = subprocess.run([LARCH, listing, "--config", cluster.config], stdout=full,
                              stderr=subprocess.PIPE, text=True)
    assert done.returncode == 1 and "No space left" in done.stderr
