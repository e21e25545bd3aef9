import json
import time
from subprocess import PIPE, Popen

import pytest

from cluster import LARCH

SMALL = ["--siblings", 100_000, "--order-steps", 3000, "--nodes", 60_000, "--pops", 20_000,
         "--rate", 2000, "--sessions", 50, "--patients", 100, "--quiet-seconds", 0.2]


def scenes_of(cluster, *options):
    result = json.loads(cluster.admin("bench", "big", "--json", *SMALL, *options, timeout=600).stdout)
    assert result["failures"] == []
    return {scene["name"]: scene for scene in result["scenes"]}


@pytest.mark.sanitized
def test_big_walks_merges_kills_and_queues_give_right_answers_beside_the_clinic(cluster):
    scenes = scenes_of(cluster)
    assert {"walk forward", "walk backward", "single orders", "all by orders", "merge", "kill",
            "older walk"} < scenes.keys()
    assert scenes["walk forward"]["figures"]["swaps meanwhile"] > 0
    assert sum(scene["actions"]["count"] for scene in scenes.values()) > 0

    cluster.admin("verify")
    cluster.leader().kill()
    assert scenes_of(cluster, "--case", "head")["queue head"]["figures"]["pops so far"] == 22_000


@pytest.mark.parametrize("scene", ["merge", "kill"])
def test_a_big_merge_or_kill_stays_whole_and_a_walk_carries_on_when_the_leader_crashes(cluster, scene):
    leader = cluster.leader()
    argv = [LARCH, "bench", "big", "--dir", cluster.folder, *SMALL, "--case", "merge"]
    with Popen(list(map(str, argv)), stdout=PIPE, stderr=PIPE, text=True) as run:
        assert f"{scene}\n" in run.stderr
        time.sleep(0.1)
        leader.kill()
        output = run.communicate(timeout=300)[0]
    assert run.returncode == 0, output
    leader.start()
    cluster.await_sound()
    cluster.admin("verify")


def test_a_big_merge_is_finished_after_every_server_crashes_midway(cluster, folder):
    nodes = [f'^A({number})="{number}"' for number in range(100_000)]
    (folder / "a.zwr").write_text("\n".join(["label", "05-JAN-2027 12:00:00 ZWR", *nodes, ""]))
    cluster.client("load", folder / "a.zwr")
    cluster.client("merge", "^B", "^A")
    for server in cluster.servers.values():
        server.kill()
    for server in cluster.servers.values():
        server.start()
    cluster.client("kill", "^A")
    assert cluster.client("extract", "^B").splitlines()[2:] == [node.replace("^A", "^B") for node in nodes]
