"""`larch bench` on real servers and agents."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import LARCH, Process, free_ports, larch, wait_for


def clinic(cluster, *options, **choices):
    return cluster.admin("bench", "clinic", "--rate", 4000, "--patients", 300, "--think", 0.2, *options,
                         **choices)


@pytest.mark.parametrize("way", [[], ["--defer-writes"]])
def test_a_tangled_clinic_passes_and_gives_its_waits_in_trips(make_cluster, way):
    cluster = make_cluster(agents=2)
    first = free_ports(2)
    addresses = [f"127.0.0.1:{port}" for port in (first, first + 1)]
    servers = [Process([LARCH, "bench", "trip-server", "--listen", address, "--dir", cluster.folder],
                       cluster.folder / "trip.log").start() for address in addresses]
    try:
        done = larch("bench", "clinic", "--dir", cluster.folder, "--rate", 5000, "--sessions", 50,
                     "--think", 0.05, "--warm-up", 0, "--seconds", 2, "--record-depth", 2, "--indexed",
                     "--tangled-saves", "--header-saves", "--audited-views", "--dictionary-edits", 20,
                     "--trip", ",".join(addresses), "--json", *way)
    finally:
        for server in servers:
            server.stop()
    report = json.loads(done.stdout)
    save, trip = report["waits"]["save"], report["waits"]["trip"]
    assert report["final_check_done"] and save["count"] > 0 and trip["count"] > 0
    assert save["p50_trips"] == pytest.approx(save["p50_ms"] / trip["p50_ms"])


def test_6000_sessions_lose_nothing_when_the_leader_is_killed(make_cluster):
    cluster = make_cluster(agents=2)
    with ThreadPoolExecutor() as pool:
        running = pool.submit(clinic, cluster, "--sessions", 6000, "--warm-up", 0, "--seconds", 5, "--json")
        wait_for(lambda: cluster.client("data", '^ZBOR("NEXT")') == "1", what="a first save")
        cluster.leader().kill()
        report = json.loads(running.result().stdout)
    assert report["passed"] and report["final_check_done"]
    assert report["lost_sessions"] == 0
    assert report["parts"][0]["saves"] > 0


def test_a_run_in_parts_merges_and_its_check_finds_a_lost_order(cluster):
    results = [cluster.folder / f"part-{part}.json" for part in range(3)]
    for part in range(3):
        clinic(cluster, "--phase", "load", "--part", f"{part}/3")
    together = ["--phase", "run", "--sessions", 60, "--seconds", 2, "--start-at", time.time() + 1]

    def run_part(part):
        clinic(cluster, *together, "--part", f"{part}/3", "--json", results[part])

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(run_part, range(3)))

    def merge(*files):
        return cluster.admin("bench", "merge", *files, check=False)

    merged = json.loads(merge(*results, "--json").stdout)
    assert merged["passed"] and merged["final_check_done"]
    assert merged["requests"] == sum(json.loads(result.read_text())["requests"] for result in results)
    assert "parts are missing" in merge(*results[:2]).stdout
    assert "given twice" in merge(*results, results[0]).stderr

    newest = cluster.client("order", "--reverse", '^ZBOR("AD")')
    cluster.client("kill", f"^ZBOR({newest})")
    damaged = merge(*results)
    assert damaged.returncode == 1
    assert "order is lost" in damaged.stdout


@pytest.mark.sanitized
def test_the_single_request_workloads_pass_their_checks(cluster):
    for workload in ("mix", "get", "set", "lock"):
        done = cluster.admin("bench", workload, "--sessions", 4, "--patients", 20, "--warm-up", 0,
                             "--seconds", 0.5, "--json")
        assert json.loads(done.stdout)["waits"]["request"]["count"] > 0


@pytest.mark.parametrize("options, complaint", [
    (["--agent", "/no/such.sock"], "no agent's socket"),
    (["--dir", "/no/such"], "no cluster.json"),
    (["--part", "3/3"], "must be I/N"),
    (["--part", "0/2", "--phase", "run"], "needs --start-at"),
])
def test_bad_options_get_a_clear_error(options, complaint):
    done = larch("bench", "clinic", *options, check=False)
    assert done.returncode != 0
    assert complaint in done.stderr
