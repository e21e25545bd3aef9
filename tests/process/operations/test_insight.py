"""An operator can see who holds what, and how the cluster is doing."""

import getpass
import re
import socket
import time
import urllib.error
import urllib.request

import pytest

from cluster import ROOT, free_ports, larch, wait_for
from load import clinic_load, lock_holder


def fetch(port, path):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://127.0.0.1:{port}{path}", timeout=30) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def scrape(port):
    samples = [line.split() for line in fetch(port, "/metrics")[1].splitlines() if not line.startswith("#")]
    metrics = {name: float(value) for name, value in samples}
    assert len(metrics) == len(samples)
    return metrics


@pytest.mark.sanitized
def test_a_stuck_lock_is_traced_to_its_holder_and_ended(cluster):
    with lock_holder(cluster, "^PAT(7)") as (holder, stuck), lock_holder(cluster, "^PAT(7,1)") as (_, waiter):
        rows = cluster.admin("locks", "^PAT(7)").stdout.splitlines()
        assert rows[1].split()[:3] == ["^PAT(7)", "exclusive", "held"]
        assert rows[1].split()[4:8] == [str(stuck), socket.gethostname(), str(holder.pid), getpass.getuser()]
        assert rows[2].split()[:3] == ["^PAT(7,1)", "exclusive", "waiting"]
        assert cluster.listing("locks", "^PAT(8)") == []

        cluster.admin("sessions", "end", stuck)
        assert re.search(rf"^{stuck} +ending", cluster.admin("sessions").stdout, re.MULTILINE)
        assert any(f"admin asks to end session {stuck}" in each.log.read_text()
                   for each in cluster.servers.values())
        wait_for(lambda: [lock["session"] for lock in cluster.listing("locks") if lock["count"]] == [waiter])
        holder.communicate("set ^LATE=1\n")
        assert cluster.client("data", "^LATE") == "0"
    assert cluster.admin("sessions", "end", 987654321, check=False).returncode == 1


def test_top_shows_rates_and_the_oldest_lock(cluster):
    with lock_holder(cluster, "^OLDEST"), clinic_load(cluster):
        screens = cluster.admin("top", "--count", 3).stdout
    assert max(map(int, re.findall(r"writes and locks/s +(\d+)", screens))) > 0
    assert max(map(int, re.findall(r"cached reads/s +(\d+)", screens))) > 0
    assert re.search(r"^LOCK .*\n\^OLDEST ", screens, re.MULTILINE)


def test_the_alert_for_no_leader_fires_within_half_a_minute():
    """Without an interval of their own, Prometheus evaluates rules once a minute."""
    rules = (ROOT / "packaging" / "alerts.yml").read_text()
    example = (ROOT / "docs" / "monitoring.md").read_text()
    [scraping] = re.findall(r"^  scrape_interval: (\d+)s", example, re.MULTILINE)
    [evaluation] = re.findall(r"^    interval: (\d+)s", rules, re.MULTILINE)
    [patience] = re.findall(r"alert: LarchNoLeader\n.*\n +for: (\d+)s", rules)
    assert int(scraping) + 2 * int(evaluation) + int(patience) <= 30


@pytest.mark.sanitized
def test_metrics_and_health_follow_the_cluster(make_cluster):
    port = free_ports(4)
    cluster = make_cluster(options=["--metrics", port])
    leader_port, agent_port = port + cluster.leader().id - 1, port + 3
    cluster.client("set", '^PAT("secret-name")', "secret-value")

    metrics = scrape(leader_port)
    assert metrics["larch_is_leader"] == metrics["larch_healthy"] == 1
    assert metrics["larch_requests_total"] >= 1
    assert scrape(agent_port)["larch_attached"] == 1
    assert scrape(agent_port)["larch_certificate_expiry_timestamp_seconds"] > time.time()
    names = {name.partition("{")[0] for name in [*metrics, *scrape(agent_port)]}
    assert set(re.findall(r"larch_\w+", (ROOT / "packaging" / "alerts.yml").read_text())) <= names
    assert [fetch(leader_port, "/health")[0], fetch(agent_port, "/health")[0]] == [200, 200]
    assert fetch(leader_port, "/other")[0] == 404
    # A line of help is read without its neighbours.
    pages = fetch(leader_port, "/metrics")[1] + fetch(agent_port, "/metrics")[1]
    assert not re.findall(r"# HELP \w+ (?:Those|That|Their|Of) .*", pages)

    # The alert for lost redundancy relies on this index moving in an idle cluster.
    before = scrape(leader_port)["larch_slowest_voter_index"]
    wait_for(lambda: scrape(leader_port)["larch_slowest_voter_index"] > before + 2)

    for server in cluster.followers():
        server.kill()
    wait_for(lambda: fetch(leader_port, "/health")[0] == fetch(agent_port, "/health")[0] == 503)
    assert not any("secret-" in log.read_text() for log in cluster.folder.glob("*.log"))


def test_only_the_leader_of_the_time_counts_an_expiry(cluster):
    def counted(name):
        return {server["id"]: server["counters"][name] for server in cluster.status()["servers"]}

    with lock_holder(cluster, "^A"):
        cluster.admin("sessions", "end", cluster.listing("locks")[0]["session"])
        wait_for(lambda: set(counted("expired_sessions").values()) == {1})
    assert sum(counted("expiries_total").values()) == 1
    for server in cluster.servers.values():
        server.restart()
        cluster.await_sound()
    wait_for(lambda: set(counted("expired_sessions").values()) == {1})
    assert sum(counted("expiries_total").values()) == 0


def test_status_names_the_last_backup_and_the_first_certificate_to_expire(cluster, folder):
    text = cluster.admin("status").stdout
    assert "No backup has finished.\n" in text and "has 729 whole days left.\n" in text
    assert cluster.status()["last_backup"] is None
    cluster.admin("backup", "--to", folder / "backups")
    assert re.search(r"The last backup began [\d.]+s ago", cluster.admin("status").stdout)
    assert cluster.status()["last_backup"].endswith("Z")

    def renew(days):
        larch("init", "--config", cluster.folder / "larch.toml", "--renew", "--days", days)

    old = {file: file.read_bytes() for file in (cluster.folder / "certs").glob("server-*.pem")}
    renew(10)
    wait_for(lambda: "has 9 whole days left. Run `larch init --renew`." in cluster.admin("status").stdout)
    for file, contents in old.items():
        file.write_bytes(contents)
    wait_for(lambda: cluster.status()["nearest_expiry"]["certificate"] == "agent")
    renew(100)
    wait_for(lambda: "has 99 whole days left.\n" in cluster.admin("status").stdout)
