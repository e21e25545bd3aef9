import json

import pytest

SMALL = ["--siblings", 100_000, "--order-steps", 3000, "--nodes", 60_000, "--pops", 20_000,
         "--rate", 2000, "--sessions", 50, "--patients", 100, "--quiet-seconds", 0.2]


def scenes_of(cluster, *options):
    result = json.loads(cluster.admin("bench", "big", "--json", *SMALL, *options, timeout=600).stdout)
    assert result["failures"] == []
    return {scene["name"]: scene for scene in result["scenes"]}


@pytest.mark.sanitized
def test_big_walks_merges_kills_and_queues_give_right_answers_beside_the_clinic(cluster):
    scenes = scenes_of(cluster)
    assert {"walk forward", "walk backward", "single orders", "merge", "kill", "older walk"} < scenes.keys()
    assert scenes["walk forward"]["figures"]["swaps meanwhile"] > 0
    assert sum(scene["actions"]["count"] for scene in scenes.values()) > 0

    cluster.admin("verify")
    cluster.leader().kill()
    assert scenes_of(cluster, "--case", "head")["queue head"]["figures"]["pops so far"] == 22_000
