"""The simulator's EarlyGrant scenarios show that an old or absent member holds the format back."""

from cluster import wait_for


def test_a_cluster_moves_to_the_newest_format_by_itself_and_a_newcomer_follows(cluster):
    def formats():
        return [(server["counters"] or {}).get("format") for server in cluster.status()["servers"]]

    wait_for(lambda: formats() == [9] * 3, what="format 9")
    cluster.start_newcomer(4)
    cluster.admin("member", "add", 4)
    wait_for(lambda: formats() == [9] * 4, what="format 9 on the newcomer")
    cluster.admin("verify")
