"""A server that the leader's log has left behind."""

import re
import shutil
import time

from cluster import wait_for
from test_disks import faulty_disk


def write_until_logs_are_cut(cluster, servers, folder):
    (folder / "big.zwr").write_text("".join(f'^BIG({n})="{n:01000000}"\n' for n in range(100)))
    for _ in range(10):  # From 1.5 GiB, copying so small a store is quicker than taking its log.
        cluster.client("load", "--no-header", folder / "big.zwr")

    def is_cut():
        cluster.client("incr", "^TICK")
        return all(len(list(server.data.glob("log/*.kept"))) > 1 for server in servers)
    wait_for(is_cut, 300, "the logs to be cut")


def test_it_takes_the_kept_log_or_with_an_empty_disk_a_followers_store(cluster, folder):
    cluster.client("incr", "^DOSE")
    leader, (away, other) = cluster.leader(), cluster.followers()
    cluster.await_sound()
    away.stop()
    cluster.client("incr", "^DOSE")
    write_until_logs_are_cut(cluster, [leader, other], folder)
    leader.restart()
    away.start()
    cluster.await_sound()
    wait_for(lambda: "caught up to entry" in away.log.read_text(), what="the kept log")
    cluster.await_sound()
    cluster.admin("verify")
    assert "rebuilding" not in away.log.read_text()

    away.kill()
    shutil.rmtree(away.data)
    away.start()
    cluster.await_sound()
    source = int(re.search(r"from the files of server (\d+)", away.log.read_text())[1])
    assert source != cluster.leader().id
    cluster.admin("verify")
    assert cluster.client("get", "^DOSE") == "2"


def add_fourth_voter(cluster):
    """Of three, one that is away would lose its vote."""
    cluster.start_newcomer(4)
    cluster.admin("member", "add", 4)


def break_off_a_long_copy(cluster, folder):
    """Returns its source, and the stopped server that was copying."""
    add_fourth_voter(cluster)
    cluster.await_sound()
    *others, source, away = cluster.servers.values()
    cluster.client("incr", "^DOSE")
    away.stop()
    write_until_logs_are_cut(cluster, [*others, source], folder)
    shutil.rmtree(next(away.data.glob("store-*")))
    # As if it had been copying from that server for hours.
    (away.data / "source").write_text(str(source.id))
    (away.data / "incoming").mkdir()
    with (away.data / "incoming" / "999999.sst").open("wb") as sparse:
        sparse.truncate(1 << 40)
    return source, away


def sources_of(server):
    return [int(each) for each in re.findall(r"from the files of server (\d+)", server.log.read_text())]


def test_a_rebuild_that_commits_need_leaves_a_dead_source_and_goes_back_if_it_returns(cluster, folder):
    source, away = break_off_a_long_copy(cluster, folder)
    source.kill()
    fault = folder / "fault"
    fault.symlink_to("stall:incoming/")  # So that the second copy is still under way when the source returns.
    away.start(faulty_disk(fault))
    wait_for(lambda: "copying a checkpoint" in away.log.read_text(), what="a copy from another server")
    assert (away.data / "checkpoints" / "parked" / "999999.sst").exists()
    source.start()
    wait_for(lambda: cluster.status()["servers"][source.id - 1]["sound"], what="the source")
    time.sleep(2)  # It looks for that server so often.
    fault.unlink()
    wait_for(lambda: sources_of(away)[-1] == source.id, what="the first source's turn")
    cluster.await_sound()
    assert cluster.client("incr", "^DOSE") == "2"
    assert not (away.data / "checkpoints" / "parked").exists()
    cluster.admin("verify")


def test_a_source_that_returns_only_to_die_again_costs_the_second_copy_nothing(cluster, folder):
    source, away = break_off_a_long_copy(cluster, folder)
    source.kill()
    fault, sources_fault = folder / "fault", folder / "source's fault"
    fault.symlink_to("stall:incoming/")
    away.start(faulty_disk(fault))
    wait_for(lambda: "copying a checkpoint" in away.log.read_text(), what="a copy from another server")
    begun = wait_for(lambda: list((away.data / "incoming").iterdir()), what="its first file")[0]
    (folder / "link").hardlink_to(begun)
    sources_fault.symlink_to("stall:checkpoints/")
    source.start(faulty_disk(sources_fault))
    wait_for(lambda: cluster.status()["servers"][source.id - 1]["sound"], what="the source")
    time.sleep(2)  # It looks for that server so often.
    fault.unlink()
    wait_for(lambda: source.id in sources_of(away), what="the first source's turn")
    links = (folder / "link").stat().st_nlink
    source.kill()
    assert links == 2, "the second copy was deleted"
    assert cluster.client("incr", "^DOSE", "--timeout", 100) == "2"
    assert sources_of(away)[-1] == sources_of(away)[0]
    source.start()
    cluster.await_sound()
    cluster.admin("verify")


def test_commits_wait_for_no_dead_server_that_alone_has_the_kept_log(cluster, folder):
    add_fourth_voter(cluster)
    cluster.client("incr", "^DOSE")
    cluster.await_sound()
    *others, source, away = cluster.servers.values()
    away.stop()
    write_until_logs_are_cut(cluster, [*others, source], folder)
    for server in others:
        server.stop()
        for kept in server.data.glob("log/*.kept"):
            kept.unlink()
        server.start()
    with (next(away.data.glob("store-*")) / "ballast").open("wb") as sparse:
        sparse.truncate(1 << 40)  # So a copy seems to take hours.
    source.kill()
    away.start()
    assert cluster.client("incr", "^DOSE", "--timeout", 100) == "2"
    source.start()
    cluster.await_sound()
    cluster.admin("verify")
