"""Tools find a member at its new address, though their file has the old."""

import json

from cluster import larch


def test_a_tool_with_an_old_file_finds_a_leader_whose_address_has_changed(cluster):
    leader = cluster.leader()
    address = f"127.0.0.1:{cluster.port + leader.id - 1}"
    old_file = cluster.folder / "old.toml"
    old_file.write_text(cluster.config.read_text().replace(address, f"127.0.0.1:{cluster.port + 5}"))
    assert address not in old_file.read_text()

    status = json.loads(larch("status", "--json", "--wait", 30, "--config", old_file).stdout)
    assert [server["reachable"] for server in status["servers"]] == [True] * 3
    assert status["servers"][leader.id - 1]["address"] == address
    larch("member", "transfer", leader.id, "--config", old_file)


def test_a_voter_that_the_cluster_needs_is_not_given_another_address(cluster):
    dead, needed = cluster.followers()
    port = cluster.port + needed.id - 1
    new_file = cluster.folder / "new.toml"
    new_file.write_text(cluster.config.read_text().replace(f"127.0.0.1:{port}", f"localhost:{port}"))
    dead.kill()

    refusal = larch("member", "add", needed.id, "--config", new_file, check=False)
    assert "too few of the others are sound" in refusal.stderr
    assert cluster.client("incr", "^N") == "1"
