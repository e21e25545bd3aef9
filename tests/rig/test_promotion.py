"""`larch promote` on real processes under load, with 20 ms between the sites."""

import re
import subprocess
import time

import pytest

from cluster import LARCH, wait_for
from nemesis import both_ways
from ward import busy_ward, cut_power, start


@pytest.fixture
def ward(tmp_path_factory):
    with busy_ward(tmp_path_factory.mktemp("rig")) as made:
        yield made


def refusal(bed, *words, **options):
    done = bed.admin(*words, check=False, **options)
    assert done.returncode == 1
    return done.stderr


def test_a_site_that_was_cut_off_and_then_lost_serves_nothing_and_lists_its_writes(ward):
    bed, (near, far) = ward.bed, ward.bed.agents
    for server in ward.main:
        server.restart()  # So that its store has the sessions.
        bed.await_sound()
    ward.await_orders()
    with bed.proxies.cut(both_ways([*ward.main, near], [*ward.standby, far])):
        ward.await_orders(near)
        ward.main[0].stop()  # So its store has the lost writes, and the others' have not.
        cut_power(ward.main[1:])
        assert "nothing was changed" in refusal(bed, "promote", input="no\n")
        disaster, fresh = time.monotonic(), next(ward.numbers)
        said = bed.admin("promote", input="yes\n").stdout
        assert re.search(r"is LOST.*MUST BE OFF.*: 1, 2, 3\..*whole up to 2.*site standby", said, re.DOTALL)
        ward.await_orders(far)
        start(ward.main)
        wait_for(lambda: "can't ask site standby" in bed.status()["servers"][0]["advice"], what="the advice")
        assert "serves already" in bed.admin("promote", "--yes").stdout
        assert "no server waits" in refusal(bed, "site", "resume", "--yes")
        assert not ward.sessions_served(near, disaster)
    ward.await_orders()
    ward.check_old_site_is_the_standby()
    assert len(ward.lost()) > 10 and len(ward.lists()) == 3
    assert "lost-writes-1.txt" in bed.admin("status").stdout
    assert [(server.data / "damaged").exists() for server in ward.main] == [True, False, False]
    # A write that was under way, and has survived, may still get its stored reply.
    old = {session for when, _, session in list(ward.acknowledged.values()) if when < disaster}
    assert all(order < fresh for order, (_, _, by) in list(ward.acknowledged.items()) if by in old)
    bed.admin("site", "prefer", "main")


def test_a_promotion_that_is_killed_or_loses_an_heir_is_run_again(ward):
    bed = ward.bed
    with bed.proxies.cut(both_ways(ward.main, ward.standby)):
        wait_for(lambda: not any(server["sound"] for server in bed.status()["servers"][3:]), what="the split")
        with subprocess.Popen([LARCH, "promote", "--yes", "--config", bed.config]) as tool:
            wait_for(lambda: ward.roles()[3] != "replica", what="the first fence")
            tool.kill()
        cut_power(ward.main + ward.standby[:1])
        start(ward.main + ward.standby[:1])
        wait_for(lambda: "unreachable" not in ward.roles(), what="every server")
        bed.admin("promote", "--yes", "--site", "standby")  # The power cut may have taken every fence.
        ward.await_orders()
        assert ward.roles()[:3] == ["fenced"] * 3
    ward.check_old_site_is_the_standby()


def test_restarted_voters_wait_for_a_word_and_a_sound_standby_takes_over_without_loss(ward):
    bed = ward.bed
    cut_power(ward.standby + ward.main)
    start(ward.main)
    wait_for(lambda: "larch site resume" in bed.status()["servers"][0]["advice"], what="the advice")
    assert "enough voters answer" in refusal(bed, "promote", "--yes")
    assert "could restart" in refusal(bed, "promote", "--yes", "--site", "main")
    assert "no server with any data" in refusal(bed, "promote", "--yes", "--site", "nowhere")
    bed.admin("site", "resume", "--yes")
    ward.await_orders()
    start(ward.standby)
    wait_for(lambda: all(server["sound"] for server in bed.status()["servers"]), what="the standby")
    assert "no write or session be lost" in bed.admin("promote", "--yes").stdout
    assert "serves already" in bed.admin("promote", "--yes").stdout
    ward.check_old_site_is_the_standby()
    assert not ward.lost()
