"""`larch promote` on real processes under load, with 20 ms between the sites."""

import re
import shutil
import subprocess
import time

import pytest

from cluster import LARCH, larch, wait_for
from nemesis import both_ways
from testbed import BUILD
from ward import busy_ward, client, cut_power, lists_of, orders_in, start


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
        assert re.search(r"is LOST.*whole up to 2.*site standby", said, re.DOTALL)
        ward.await_orders(far)
        start(ward.main)
        wait_for(lambda: ward.roles()[:3] == ["fenced"] * 3, what="the tiebreaker to fence the old site")
        assert "serves already" in bed.admin("promote", "--yes").stdout
        assert not ward.sessions_served(near, disaster)
    ward.await_orders()
    ward.check_old_site_is_the_standby()
    assert len(ward.lost()) > 10 and len(ward.lists(ward.main)) == 3
    assert str(lists_of(ward.main[0])[0]) in bed.admin("status").stdout
    assert [(server.data / "damaged").exists() for server in ward.main] == [True, False, False]
    # A write that was under way, and has survived, may still get its stored reply.
    old = {session for when, _, session in list(ward.acknowledged.values()) if when < disaster}
    assert all(order < fresh for order, (_, _, by) in list(ward.acknowledged.items()) if by in old)
    assert all(ward.acknowledged[order][0] < disaster for order in ward.lost())
    bed.admin("site", "prefer", "main")


def test_a_promotion_that_is_killed_or_loses_an_heir_is_run_again(ward):
    bed = ward.bed
    with bed.proxies.cut(both_ways(ward.main, ward.standby)):
        wait_for(lambda: not any(server["sound"] for server in bed.status()["servers"][3:6]),
                 what="the split")
        assert "still leads" in refusal(bed, "promote", "--yes")
        cut_power(ward.main)
        with subprocess.Popen([LARCH, "promote", "--yes", "--config", bed.config]) as tool:
            wait_for(lambda: ward.roles()[3] != "replica", what="the first fence")
            tool.kill()
        cut_power(ward.standby[:1])
        start(ward.standby[:1])
        wait_for(lambda: "unreachable" not in ward.roles()[3:], what="the standby")
        bed.admin("promote", "--yes")
        ward.await_orders()
        start(ward.main)
        wait_for(lambda: ward.roles()[:3] == ["fenced"] * 3, what="the tiebreaker to fence the old site")
    ward.check_old_site_is_the_standby()


def test_a_main_site_that_is_only_cut_off_never_serves_beside_the_standby(ward):
    bed, (near, far) = ward.bed, ward.bed.agents
    with bed.proxies.cut(both_ways([*ward.main, near], [*ward.standby, ward.tiebreaker, far])):
        for server in ward.main:
            server.pause()  # So that the operator can't reach it either.
        with subprocess.Popen([LARCH, "promote", "--yes", "--config", bed.config], text=True,
                              stdout=subprocess.PIPE) as tool:
            assert any("Waiting for the old site" in line for line in tool.stdout)
            for server in ward.main:
                server.resume()
            assert "at site standby" in tool.communicate(timeout=120)[0]
        promoted = time.monotonic()
        ward.await_orders(far)
        wait_for(lambda: "waiting" in ward.roles()[:3], what="the old site to elect")
        ward.await_orders(far)
        assert not ward.sessions_served(near, promoted)
    ward.check_old_site_is_the_standby()


def test_a_lone_site_waits_for_the_last_resort_and_a_sound_standby_takes_over_without_loss(ward):
    bed = ward.bed
    cut_power([*ward.standby, ward.tiebreaker, *ward.main])
    start(ward.main)
    wait_for(lambda: "larch promote --last-resort" in bed.admin("status", check=False).stdout,
             what="the advice")
    wait_for(lambda: "add --last-resort" in refusal(bed, "promote", "--yes"), what="the refusal")
    assert "no server with any data" in refusal(bed, "promote", "--yes", "--site", "nowhere")
    assert "MUST BE OFF" in bed.admin("promote", "--yes", "--last-resort").stdout
    ward.tiebreaker.start()
    ward.await_orders()
    start(ward.standby)
    wait_for(lambda: all(server["sound"] for server in bed.status()["servers"]), what="the standby")
    assert "no write or session be lost" in bed.admin("promote", "--yes").stdout
    assert "serves already" in bed.admin("promote", "--yes").stdout
    ward.check_old_site_is_the_standby()
    assert not ward.lost()


def test_a_second_standby_that_missed_a_promotion_is_promoted_and_both_losses_are_listed(tmp_path_factory):
    with busy_ward(tmp_path_factory.mktemp("rig"), "vvv|rr|rr|t") as ward:
        bed, third = ward.bed, ward.bed.servers_at("third")
        cut_power(ward.standby + third)
        ward.await_orders()
        cut_power(ward.main)
        start(ward.standby)
        wait_for(lambda: "unreachable" not in ward.roles()[3:5], what="the standby")
        bed.admin("promote", "--yes", "--site", "standby")
        start(ward.main)
        ward.await_orders()
        wait_for(lambda: ward.roles()[:3] == ["replica"] * 3, what="the old site to stand by")
        ward.await_orders()
        cut_power(ward.standby)
        start(third)
        wait_for(lambda: "unreachable" not in ward.roles()[5:], what="the third site")
        assert "newer log than site main" in refusal(bed, "promote", "--yes")
        first_lists = "".join(ward.lists())
        assert "Promote site main" in refusal(bed, "promote", "--yes", "--site", "third")
        cut_power(ward.main)
        said = bed.admin("promote", "--yes", "--site", "third", "--last-resort").stdout
        assert "may be back" in said
        start(ward.main)
        # The third site may have had a few entries more than the standby.
        last = int(re.search(r"after entry (\d+)", said)[1])
        regained = [writes for entry, writes in re.findall(r" entry (\d+),.*\n((?:.+\n)+)", first_lists)
                    if int(entry) <= last]
        wait_for(lambda: [len(lists_of(server)) for server in ward.main] == [2] * 3, what="second lists")
        start(ward.standby)
        ward.check_old_site_is_the_standby(orders_in("".join(regained)))


def test_no_promotion_brings_back_a_write_that_was_listed_as_lost(tmp_path_factory):
    with busy_ward(tmp_path_factory.mktemp("rig"), "vvv|rr|rr|t") as ward:
        bed, third = ward.bed, ward.bed.servers_at("third")
        cut_power(ward.standby)
        larch("set", "^DOSE", 1, "--agent", bed.agents[0].socket)
        written = max(server["applied_index"] or 0 for server in bed.status()["servers"])
        wait_for(lambda: all(server["applied_index"] > written for server in bed.status()["servers"][5:7]))
        for server in third:
            server.stop()
        cut_power(ward.main)
        start(ward.standby)
        wait_for(lambda: "unreachable" not in ward.roles()[3:5], what="the standby")
        bed.admin("promote", "--yes", "--site", "standby")
        start(ward.main)
        wait_for(lambda: "set ^DOSE" in "".join(ward.lists()), what="a list")
        cut_power(ward.main + ward.standby)
        start(third)
        wait_for(lambda: "unreachable" not in ward.roles()[5:], what="the third site")
        assert "another site was promoted" in refusal(bed, "promote", "--yes")
        start(ward.standby)
        assert larch("data", "^DOSE", "--agent", bed.agents[1].socket).stdout == "0\n"


def test_the_old_site_can_serve_again_if_the_promoted_one_burns_just_after_a_list(ward):
    bed, (first, *others) = ward.bed, ward.main
    cut_power(ward.standby)
    ward.await_orders()
    cut_power(ward.main)
    start(ward.standby)
    wait_for(lambda: "unreachable" not in ward.roles()[3:], what="the standby")
    old_sites_orders = set(ward.acknowledged)
    bed.admin("promote", "--yes")
    disk = bed.folder / "fault"
    disk.symlink_to("stall:lost-writes")
    first.env.update(LARCH_DISK_FAULT=str(disk), LD_PRELOAD=str(BUILD / "libdisk_faults.so"))
    first.start()
    wait_for(lambda: list(first.data.glob("lost-writes-*")), what="the start of a list")
    cut_power(ward.standby)
    for server in ward.standby:
        shutil.rmtree(server.data)
    disk.unlink()
    start(others + ward.standby)
    wait_for(lambda: "unreachable" not in ward.roles(), what="every server")

    assert f"move server {first.id}'s list" in refusal(bed, "promote", "--yes", "--site", "main")
    lists_of(first)[0].unlink()
    assert "through a promotion" in refusal(bed, "promote", "--yes", "--site", "main")
    assert "may be back" in bed.admin("promote", "--yes", "--site", "main", "--last-resort").stdout
    ward.await_orders()
    assert not ward.lost() & old_sites_orders


@pytest.mark.parametrize("is_stored", [False, True])
def test_only_listed_writes_are_lost_if_the_promoted_site_burns_as_the_old_one_returns(ward, is_stored):
    bed = ward.bed
    for server in ward.main:
        server.restart()  # So that it has a store, and the later orders only in its log.
        bed.await_sound()
    ward.await_orders()
    cut_power(ward.standby)
    ward.await_orders()
    if is_stored:  # Then each must set its store aside.
        for server in ward.main:
            server.stop()
    else:
        cut_power(ward.main)
    start(ward.standby)
    wait_for(lambda: "unreachable" not in ward.roles()[3:], what="the standby")
    old_sites_orders = set(ward.acknowledged)
    bed.admin("promote", "--yes")
    disk = bed.folder / "fault"
    disk.symlink_to("stall:lost-writes")
    for server in ward.main:
        server.env.update(LARCH_DISK_FAULT=str(disk), LD_PRELOAD=str(BUILD / "libdisk_faults.so"))
    start(ward.main)
    wait_for(lambda: all(list(server.data.glob("lost-writes-*")) for server in ward.main), what="three lists")
    cut_power(ward.standby)
    for server in ward.standby:
        shutil.rmtree(server.data)
    disk.unlink()
    start(ward.standby)
    wait_for(lambda: "unreachable" not in ward.roles(), what="every server")
    wait_for(lambda: all(server["last_index"] for server in bed.status()["servers"][:3]), what="their data")

    listed = orders_in("".join(ward.lists()))
    for server in ward.main:
        lists_of(server)[0].unlink()
    bed.admin("promote", "--yes", "--site", "main", "--last-resort")
    unlisted = (ward.lost() & old_sites_orders) - listed
    assert not unlisted, f"{len(unlisted)} orders are lost, and not listed"


def test_a_list_that_fills_the_disk_waits_for_room_and_one_with_a_gap_says_so(ward):
    bed, (cramped, forgetful, _) = ward.bed, ward.main
    cut_power(ward.standby)
    with client().connect(bed.agents[0].socket) as db:
        for number in range(60):
            db.set(("SCAN", number), b"\xff" * 500_000)  # Four times as long in the list.
    written = max(server["applied_index"] for server in bed.status()["servers"])
    wait_for(lambda: all(server["applied_index"] >= written for server in bed.status()["servers"][:3]))
    for server in ward.main:
        server.stop()
    start(ward.standby)
    wait_for(lambda: "unreachable" not in ward.roles()[3:], what="the standby")
    bed.admin("promote", "--yes")

    disk = bed.folder / "disk"
    used = sum(path.lstat().st_size for path in cramped.data.rglob("*")) >> 20
    disk.symlink_to(f"size:{used + 70}:{cramped.data}")
    cramped.env.update(LARCH_DISK_FAULT=str(disk), LD_PRELOAD=str(BUILD / "libdisk_faults.so"))
    shutil.rmtree(forgetful.data / "changes")
    start([cramped, forgetful])
    with cramped.with_bad_disk():
        wait_for(lambda: cramped.check_alive() or cramped.disk_stops >= 2, what="the disk to fill twice")
        disk.unlink()
        wait_for(lambda: cramped.check_alive() or ward.roles()[:2] == ["replica"] * 2, what="both to join")
    whole, partial = ward.lists(ward.main)
    assert whole.count("\nset ^SCAN(") == 60 and whole.count("INCOMPLETE") == 0
    assert "INCOMPLETE" in partial.splitlines()[-1]


def test_a_list_is_whole_after_a_start_on_a_disk_that_is_nearly_full(ward):
    bed, cramped = ward.bed, ward.main[0]
    cut_power(ward.standby)
    larch("set", "^DOSE", 1, "--agent", bed.agents[0].socket)
    bed.admin("verify", check=False)
    for server in ward.main:
        server.stop()
    disk = bed.folder / "disk"
    used = sum(path.lstat().st_size for path in cramped.data.rglob("*")) >> 20
    disk.symlink_to(f"size:{used + 40}:{cramped.data}")
    cramped.env.update(LARCH_DISK_FAULT=str(disk), LD_PRELOAD=str(BUILD / "libdisk_faults.so"))
    cramped.start()
    with cramped.with_bad_disk():
        wait_for(lambda: cramped.check_alive() or cramped.disk_stops or ward.roles()[0] != "unreachable")
        disk.unlink()
    cramped.kill()
    start(ward.standby)
    wait_for(lambda: "unreachable" not in ward.roles()[3:], what="the standby")
    bed.admin("promote", "--yes")
    cramped.start()
    (text,) = wait_for(lambda: ward.lists(ward.main), what="a list")
    assert "\nset ^DOSE=1" in text and "INCOMPLETE" not in text


@pytest.mark.parametrize("agrees", [False, True])
def test_promoted_voters_lose_nothing_if_the_tiebreaker_agrees_and_else_list_it(tmp_path_factory, agrees):
    with busy_ward(tmp_path_factory.mktemp("rig"), "vvv|vv|t") as ward:
        bed = ward.bed
        wait_for(lambda: any(server["counters"]["deposits_total"] for server in bed.status()["servers"][3:]))
        with bed.proxies.cut(both_ways(ward.main, ward.standby)):
            wait_for(lambda: not any(server["sound"] for server in bed.status()["servers"][3:5]))
            cut_power(ward.main + ([] if agrees else [ward.tiebreaker]))
            said = bed.admin("promote", "--yes", "--site", "standby", *([] if agrees else ["--last-resort"]))
            assert ("none is lost" in said.stdout) == agrees
            ward.await_orders(bed.agents[1])
            # Whatever was acknowledged had reached this site.
            listed = orders_in("".join(ward.lists()))
            assert ward.lost() == listed & set(ward.acknowledged)
            with client().connect(bed.agents[1].socket) as db:
                assert bool(listed) != agrees and all(db.get(("ORD", order)) is None for order in listed)
        start(ward.main + ([] if agrees else [ward.tiebreaker]))
        ward.check_old_site_is_the_standby()


def test_a_keeper_that_died_before_its_site_lists_no_deposit_that_survived(tmp_path_factory):
    with busy_ward(tmp_path_factory.mktemp("rig"), "vvv|vv|t") as ward:
        bed = ward.bed
        bed.admin("member", "transfer", ward.main[0].id)

        def deposits():
            return [server["counters"]["deposits_total"] for server in bed.status()["servers"][:3]]

        def keepers():
            return [one for one, before, after in zip(ward.main, deposits(), deposits()) if after > before]
        keeper = wait_for(keepers, what="a keeper")[0]
        with bed.proxies.cut(both_ways([keeper], [one for one in ward.main if one is not keeper])):
            time.sleep(0.1)
            cut_power([keeper])
        ward.await_orders()
        bed.admin("verify", check=False)
        cut_power([one for one in ward.main if one is not keeper])
        wait_for(lambda: "leader" not in ward.roles(), what="no leader")
        bed.admin("promote", "--yes", "--site", "standby")
        start(ward.main)
        ward.check_old_site_is_the_standby()
        assert "survived" not in "".join(ward.lists())


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_a_promoted_site_outlasts_a_power_cut_without_the_old_sites_arbiter(tmp_path_factory, is_interrupted):
    with busy_ward(tmp_path_factory.mktemp("rig"), "vva|rr|t") as ward:
        bed = ward.bed
        cut_power(ward.standby + ward.main[:1])
        larch("set", "^DOSE", 1, "--agent", bed.agents[0].socket)
        cut_power(ward.main[1:])
        start(ward.standby)
        wait_for(lambda: "unreachable" not in ward.roles()[3:], what="the standby")
        if is_interrupted:
            with subprocess.Popen([LARCH, "promote", "--yes", "--config", bed.config], text=True,
                                  stdout=subprocess.PIPE) as tool:
                assert any("If this is interrupted, run it again" in line for line in tool.stdout)
                tool.kill()
            ward.await_orders()
        assert "Removing arbiter 3" in bed.admin("promote", "--yes").stdout
        cut_power(ward.standby)
        start(ward.standby)
        ward.await_orders()

        ward.main[2].start()
        advice = f"Enter the writes in {ward.main[2].data}"
        wait_for(lambda: advice in bed.admin("status", check=False).stdout, what="the advice")
        assert "set ^DOSE=1" in "".join(ward.lists(ward.main))
        lists_of(ward.main[2])[0].unlink()
        bed.admin("member", "add", 3, "--role", "arbiter")
        assert not ward.lists(ward.main)


def test_a_copy_that_was_set_aside_is_listed_against_a_second_promotion(tmp_path_factory):
    with busy_ward(tmp_path_factory.mktemp("rig"), "vvv|rr|rr|t") as ward:
        bed, third, old = ward.bed, ward.bed.servers_at("third"), ward.main[0]
        cut_power(third)
        larch("set", "^DOSE", 1, "--agent", bed.agents[0].socket)
        bed.admin("verify", check=False)
        cut_power(ward.standby)
        ward.await_orders()
        bed.admin("verify", check=False)
        for server in ward.main:
            server.stop()
        start(ward.standby)
        wait_for(lambda: "unreachable" not in ward.roles()[3:5], what="the standby")
        bed.admin("promote", "--yes", "--site", "standby")
        disk = bed.folder / "fault"
        disk.symlink_to("stall:lost-writes")
        old.env.update(LARCH_DISK_FAULT=str(disk), LD_PRELOAD=str(BUILD / "libdisk_faults.so"))
        old.start()
        wait_for(lambda: list(old.data.glob("lost-writes-*")), what="the start of a list")
        cut_power(ward.standby)
        start(third)
        wait_for(lambda: "unreachable" not in ward.roles()[5:], what="the third site")
        bed.admin("promote", "--yes", "--site", "third", "--last-resort")
        disk.unlink()
        wait_for(lambda: "set ^DOSE=1" in "".join(ward.lists([old])), what="the second list")
        first, second = ward.lists([old])
        assert "INCOMPLETE" not in first + second and not orders_in(first) & orders_in(second)


def test_a_forced_election_keeps_what_the_replicas_know_to_be_committed(ward):
    bed, (away, kept, wiped) = ward.bed, ward.main
    bed.admin("member", "transfer", away.id)
    ward.is_closed.set()
    with client().connect(bed.agents[0].socket) as db:
        bed.admin("verify")
        db.set(("DOSE",), 1)  # The log's last entry, whose commit no voter has stored.
        written = bed.status()["servers"][0]["last_index"]
        wait_for(lambda: all(server["commit_index"] >= written for server in bed.status()["servers"][:6]))
        cut_power(ward.main)
        shutil.rmtree(wiped.data)
        start([kept, wiped])
        wait_for(lambda: "unreachable" not in ward.roles()[1:], what="two voters")
        said = bed.admin("member", "force-verified", "--yes").stdout
    assert int(re.search(r"after entry (\d+) is LOST", said)[1]) >= written
    assert larch("get", "^DOSE", "--agent", bed.agents[0].socket).stdout.strip() == "1"
    wait_for(lambda: all(server["sound"] for server in bed.status()["servers"][1:]), what="the replicas")
    assert not ward.lost() and not ward.lists()
