"""A bad block is mended in place. Worse damage costs a server its store, but never its log or its vote."""

import os
import shutil

import pytest

from archiving import restored
from cluster import wait_for
from test_disks import faulty_disk, flip_byte, restart_on_faulty_disk

NOTES = [os.urandom(5000).hex() for _ in range(300)]


@pytest.fixture
def charts(cluster, folder):
    """It was restored from a backup, so no server's log can make its store again. The charts come after
    the compaction at its start, so they are in a recent table, which the next one reads."""
    (folder / "charts.zwr").write_text("".join(f'^PAT({n})="{note}"\n' for n, note in enumerate(NOTES)))
    cluster.client("set", "^DRUG", "aspirin")
    cluster.admin("backup", folder / "backups")
    cluster.stop()
    with restored(folder / "backups", folder / "restored") as copy:
        for server in copy.servers.values():
            (server.data / "pause-scrub").touch()  # So that each test chooses what finds the damage.
        copy.await_sound()
        copy.client("load", folder / "charts.zwr")
        for server in copy.servers:
            copy.admin("backup", folder / "flushed", "--server", server)
        yield copy
        for server in copy.servers.values():
            print(server.log.read_text()[-3000:])  # Shown if the test fails.


def largest_table(server):
    return max(server.data.glob("store-*/*.sst"), key=lambda path: path.stat().st_size)


def flip_a_byte(server, tenths):
    table = largest_table(server)
    flip_byte(table, table.stat().st_size * tenths // 10)


def ruin(server, tenths):
    """More than parity can mend."""
    table = largest_table(server)
    with table.open("r+b") as file:
        file.seek(table.stat().st_size * tenths // 10)
        file.write(bytes(500_000))


def check_mended(cluster):
    wait_for(lambda: cluster.admin("verify", check=False).returncode == 0, what="sound copies")
    extract = cluster.client("extract")
    assert all(f'^PAT({n})="{note}"' in extract for n, note in enumerate(NOTES))


@pytest.mark.parametrize("finder", ["scrub", "read"])
def test_a_bad_block_on_every_server_is_mended_in_service(charts, finder):
    tables = {server: largest_table(server) for server in charts.servers.values()}
    whole = {server: table.read_bytes() for server, table in tables.items()}
    for server in tables:
        flip_a_byte(server, 2 * server.id)
        if finder == "scrub":
            (server.data / "pause-scrub").unlink()
    if finder == "read":
        extract = charts.client("extract")
        assert all(f'^PAT({n})="{note}"' in extract for n, note in enumerate(NOTES))
        charts.admin("verify")
    wait_for(lambda: all(table.read_bytes() == whole[server] for server, table in tables.items()))
    assert all(server.running and "rebuilding" not in server.log.read_text() for server in tables)


def test_verify_names_two_damaged_servers_and_stops_neither(charts):
    damaged = [charts.leader(), charts.followers()[0]]
    ruin(damaged[0], 3)
    ruin(damaged[1], 7)
    verify = charts.admin("verify", check=False)
    assert verify.returncode == 1
    assert all(f"server {server.id}: no digest: its store is DAMAGED" in verify.stdout for server in damaged)
    assert charts.client("incr", "^DOSE") == "1"
    check_mended(charts)
    assert all(server.running for server in damaged)


def test_a_cluster_whose_every_store_is_damaged_serves_on_and_says_so(charts):
    for server in charts.servers.values():
        ruin(server, 2 * server.id)
    assert charts.admin("verify", check=False).stdout.count("DAMAGED") == 3
    wait_for(lambda: charts.admin("status", check=False).stdout.count("store is damaged") == 3, what="advice")
    assert charts.client("incr", "^DOSE") == "1"


def test_a_compaction_that_meets_damage_stops_no_server(charts, folder):
    damaged = charts.followers()[0]
    charts.admin("backup", folder / "later", "--server", damaged.id)  # So no later one reads that table.
    ruin(damaged, 5)

    def has_found_it():
        """Each backup flushes a table that overlaps the charts."""
        charts.client("incr", "^ZDOSE")
        charts.admin("backup", folder / "later", "--server", damaged.id, "--patience", 1, check=False)
        return "stored data is damaged" in damaged.log.read_text()

    wait_for(has_found_it)
    check_mended(charts)
    assert damaged.running


def test_a_backup_turns_from_a_damaged_source_to_a_sound_one(charts, folder):
    for server in charts.followers():
        ruin(server, 5)
    charts.admin("backup", folder / "later")
    with restored(folder / "later", folder / "again") as copy:
        check_mended(copy)


@pytest.mark.parametrize("where", ["middle", "end"])
def test_a_backup_outlives_unreadable_sectors_and_so_does_its_source(charts, folder, where):
    source = charts.followers()[0]
    fault = restart_on_faulty_disk(charts, source)
    charts.admin("backup", folder / "later", "--server", source.id)  # It is now the usual source.
    shutil.rmtree(folder / "later/files")
    table = largest_table(source)
    os.link(table, folder / "bad")  # So that no new file gets its inode.
    end = table.stat().st_size // (2 if where == "middle" else 1)
    fault.symlink_to(f"sectors:{end - 500_000}:{end}:{table.stat().st_ino}")
    assert "is tried" in charts.admin("backup", folder / "later").stderr
    assert source.running


def test_an_unreadable_last_block_is_mended_at_a_start(charts, folder):
    server, fault = charts.followers()[0], folder / "fault"
    server.stop()
    table = largest_table(server)
    whole = table.read_bytes()
    fault.symlink_to(f"sectors:{len(whole) - 1}:{len(whole)}:{table.stat().st_ino}")
    server.start(faulty_disk(fault))
    wait_for(lambda: charts.admin("verify", check=False).returncode == 0 or not server.running)
    assert "mended 1 bad blocks" in server.log.read_text()
    assert table.read_bytes() == whole


@pytest.mark.parametrize("files", ["store-*/*.sst", "store-*/MANIFEST-*", "log/*.log"])
def test_sectors_that_a_start_can_neither_read_nor_mend_lead_to_a_rebuild(charts, folder, files):
    server, fault = charts.followers()[0], folder / "fault"
    server.stop()
    size, file = max((file.stat().st_size, file) for file in server.data.glob(files))
    os.link(file, folder / "bad")  # So that no new file gets its inode.
    fault.symlink_to(f"sectors:{size // 2}:{size}:{file.stat().st_ino}")
    server.start(faulty_disk(fault))
    wait_for(lambda: (server.data / "damaged").exists() or not server.running)
    assert server.running
    check_mended(charts)


def test_a_replaced_disk_is_filled_though_its_source_is_damaged(charts):
    source, replaced = charts.followers()
    replaced.kill()
    shutil.rmtree(replaced.data)
    ruin(source, 5)
    replaced.start()
    charts.await_sound()
    assert "fails its checksum" in source.log.read_text() and source.running
    check_mended(charts)


def test_a_read_of_a_bad_block_stops_the_leader_which_comes_back_with_its_log(charts):
    leader = charts.leader()
    ruin(leader, 5)
    charts.client("extract", check=False)
    wait_for(lambda: not leader.running, what="the leader to stop")
    leader.restart()
    check_mended(charts)
    assert sorted(path.name for path in leader.data.glob("damaged/*")) == ["REPLACED", "store-00000001"]


def test_a_write_that_only_servers_without_stores_have_is_kept(charts):
    leader, (second, behind) = charts.leader(), charts.followers()
    behind.kill()
    assert charts.client("incr", "^DOSE") == "1"
    for server in leader, second:
        server.kill()
        largest_table(server).unlink()
    for server in leader, second:
        server.start()
    assert "its store is lost" in charts.admin("sessions", check=False).stderr  # And not an empty list.
    behind.start()
    check_mended(charts)
    assert charts.client("get", "^DOSE") == "1"


def test_a_rebuild_leaves_a_source_whose_disk_hangs(charts):
    source, rebuilt = charts.followers()
    fault = restart_on_faulty_disk(charts, source)
    charts.client("incr", "^DOSE")  # For a checkpoint to flush.
    rebuilt.kill()
    largest_table(rebuilt).unlink()
    fault.symlink_to("stall:store-")
    try:
        rebuilt.start()
        wait_for(lambda: "copied " in rebuilt.log.read_text(), 120, "a copy from another server")
    finally:
        fault.unlink()
    check_mended(charts)
