"""A server that the leader's log has left behind."""

import re
import shutil

from cluster import wait_for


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
