"""A restore to a time is exact inside a failover, and never silently wrong for a server's wall clock."""

import contextlib
import re
import struct
import subprocess
import time

import pytest

from archiving import Archive, as_text, restored
from cluster import LARCH, Process, larch, wait_for
from nemesis import both_ways
from testbed import BUILD, Testbed

HOUR = 3600


class Scene(Archive):
    """Three servers that are far apart, each with a wall clock of its own, and their archive."""

    def __init__(self, bed):
        self.bed = bed
        self.backups = bed.archive
        self.moments = []  # Moment n is after write n, and before the next.

    def set_clock(self, server, seconds_ahead):
        """By a restart, since a server that sees its clock jump ahead restarts anyway."""
        server.stop()
        clocks = self.bed.folder / f"{server.name}.clocks"
        clocks.write_bytes(struct.pack("qq", 0, -seconds_ahead * 10 ** 9))
        server.env.update(LD_PRELOAD=f"{BUILD / 'librig_shim.so'}:{BUILD / 'librig_stopped_clocks.so'}",
                          RIG_CLOCKS=str(clocks))
        server.start()
        self.bed.admin("status", "--wait", 60)

    def elect_one_with_a_wrong_clock(self, seconds_ahead):
        heir = self.others(self.bed.leader())[0]
        self.set_clock(heir, seconds_ahead)
        self.bed.admin("member", "transfer", heir.id)
        return heir

    def others(self, server):
        return [other for other in self.bed.servers if other is not server]

    def note_moment(self):
        time.sleep(0.01)
        self.moments.append(as_text(time.time()))
        time.sleep(0.01)

    def write(self):
        larch("set", "--agent", self.bed.agents[0].socket, f"^W({len(self.moments)})", "x")
        self.note_moment()

    def writes_at(self, *moment):
        return self.recover("^W", *moment).stdout.splitlines()[2:]

    def check(self, number):
        assert self.writes_at("--at", self.moments[number]) == first_writes(number + 1)

    def check_all(self):
        self.catch_up()
        for number in range(len(self.moments)):
            self.check(number)

    def check_refused(self, number, cause):
        for words in (["recover", "^W", "--at"], ["history", "^W", "--until"],
                      ["restore", "--dir", self.bed.folder / "new", "--at"]):
            refusal = larch(*words, self.moments[number], "--from", self.backups, check=False)
            assert refusal.returncode == 1 and not refusal.stdout
            assert cause in refusal.stderr and "--at-entry" in refusal.stderr


def first_writes(count):
    return [f'^W({number})="x"' for number in range(count)]


@pytest.fixture
def scene(tmp_path_factory):
    with contextlib.ExitStack() as stack:
        bed = Testbed(tmp_path_factory.mktemp("moments"))
        stack.callback(bed.stop)
        bed.proxies.distance = 0.002
        bed.start(servers=3, agents=1)
        scene = Scene(bed)
        archiver = Process([LARCH, "backup", "--follow", bed.archive, "--config", bed.config],
                           bed.folder / "archiver.log").start()
        stack.callback(archiver.stop)
        wait_for(lambda: "restores can begin" in archiver.log.read_text(), what="the first backup")
        yield scene
        bed.check_logs()


def write_into_escrow_and_lose_the_leader(scene):
    """Returns the history of the writes, of which several reached the log only as deposits."""
    bed = scene.bed
    with subprocess.Popen([LARCH, "shell", "--agent", bed.agents[0].socket, "--timeout", "60"], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
        def run(command):
            print(command, 'write "ok",!', file=shell.stdin, flush=True)
            assert shell.stdout.readline() == "ok\n"

        def receipts():
            return sum(server["counters"].get("receipts_total", 0) for server in bed.status()["servers"])

        def escrow_answers():
            before = receipts()
            run("set ^X=1 " * 20)
            return receipts() >= before + 20

        wait_for(escrow_answers, what="escrow")
        leader = bed.leader()
        with bed.proxies.cut(both_ways([leader], scene.others(leader))):
            for number in range(4):
                run(f'set ^W({number})="x"')
                scene.note_moment()
            leader.kill()
            bed.leader()
    scene.write()
    scene.catch_up()
    history = scene.history("^W")
    assert history[0]["entry"] == history[1]["entry"], "the first writes were not recovered from escrow"
    return history


def test_a_moment_among_writes_recovered_from_escrow_has_only_the_earlier_ones(scene):
    history = write_into_escrow_and_lose_the_leader(scene)
    scene.check_all()
    assert scene.history("^W", "--until", scene.moments[0]) == history[:1]
    assert scene.history("^W", "--since", scene.moments[0]) == history[1:]
    with restored(scene.backups, scene.bed.folder / "then", "--at", scene.moments[0]) as then:
        assert then.client("extract", "^W").splitlines()[2:] == first_writes(1)
        then.admin("verify")


def test_a_keeper_that_disagrees_with_its_leader_is_believed_if_the_log_bears_it_out(scene):
    scene.elect_one_with_a_wrong_clock(HOUR)
    history = write_into_escrow_and_lose_the_leader(scene)
    assert history[0]["time"] == history[0]["latest"]
    assert scene.writes_at("--at-entry", history[0]["entry"] - 1) == []
    scene.check_all()


def test_a_keeper_that_has_given_up_on_its_leader_dates_nothing_by_its_own_wrong_clock(scene):
    bed = scene.bed
    keeper, other = scene.others(bed.leader())
    scene.set_clock(keeper, HOUR)
    leader = bed.leader()
    other.stop()

    def deposits():
        larch("shell", "--agent", bed.agents[0].socket, input="set ^X=1 " * 20)
        return bed.status()["servers"][keeper.id - 1]["counters"].get("deposits_total", 0)

    wait_for(deposits, what="escrow")
    with subprocess.Popen([LARCH, "shell", "--agent", bed.agents[0].socket, "--timeout", "60"], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
        print('set ^X=2 write "ok",!', file=shell.stdin, flush=True)
        assert shell.stdout.readline() == "ok\n"
        leader.pause()
        time.sleep(0.55)  # Past the keeper's election timeout, and before the agent's patience ends.
        print("set ^X=3", file=shell.stdin, flush=True)
        time.sleep(0.3)
        leader.kill()
        other.start()
        bed.leader()
    leader.start()
    bed.admin("status", "--wait", 60)
    scene.write()
    scene.check_all()


@pytest.mark.parametrize("seconds_ahead", [HOUR, -HOUR, 2])
def test_a_leaders_wrong_clock_is_outvoted(scene, seconds_ahead):
    scene.write()
    leader = scene.elect_one_with_a_wrong_clock(seconds_ahead)
    scene.write()
    scene.write()
    scene.bed.admin("member", "transfer")
    scene.write()
    scene.check_all()
    assert re.search("wall clock.* Set", leader.log.read_text())


def test_a_new_leaders_wrong_clock_is_outvoted_with_the_help_of_the_lost_one(scene):
    old = scene.bed.leader()
    scene.write()
    heir = scene.elect_one_with_a_wrong_clock(HOUR)
    old.kill()
    scene.write()
    scene.write()
    assert scene.bed.leader() is heir
    scene.check_all()


def test_a_later_backup_does_not_hide_that_the_clocks_went_back(scene):
    scene.write()
    for server in scene.bed.servers:
        scene.set_clock(server, -HOUR)
    wait_for(lambda: scene.reach() < time.time() - HOUR / 2, what="the step back")
    time.sleep(1)  # A backup's own date is in whole seconds.
    scene.bed.admin("backup", scene.backups)
    scene.write()
    wait_for(lambda: len(scene.history("^W")) == 2, what="the archive")
    scene.check_refused(0, "clocks went back")


def test_times_that_all_clocks_skipped_or_repeated_are_refused(scene):
    def set_all(seconds_ahead):
        for server in scene.bed.servers:
            scene.set_clock(server, seconds_ahead)

    scene.write()
    time.sleep(0.3)  # So that an entry lies between that moment and the jump.
    set_all(HOUR)
    wait_for(lambda: scene.reach() > time.time() + HOUR / 2, what="the jump")
    scene.write()
    set_all(0)
    wait_for(lambda: scene.reach() < time.time(), what="the jump back")
    scene.write()
    scene.catch_up()
    scene.check_refused(1, "clocks went back")
    scene.check_refused(2, "clocks went back")
    # If the jump fell in a change of leader, the log can't show that the clocks were right before it.
    before = larch("recover", "^W", "--at", scene.moments[0], "--from", scene.backups, check=False)
    assert "clocks went back" in before.stderr
    assert before.stdout.splitlines()[2:] == (first_writes(1) if before.returncode == 0 else [])
    assert scene.writes_at("--at-entry", scene.history("^W")[1]["entry"]) == first_writes(2)

    scene.bed.admin("backup", scene.backups)
    scene.write()
    scene.catch_up()
    scene.check(3)


@pytest.mark.parametrize("seconds_ahead", [HOUR, -HOUR])
def test_one_wrong_clock_misdates_no_operators_action(scene, seconds_ahead):
    bed = scene.bed
    wrong = scene.elect_one_with_a_wrong_clock(seconds_ahead)
    scene.write()
    bed.admin("member", "transfer")
    scene.write()
    bed.admin("backup", bed.folder / "other", "--server", wrong.id)
    scene.write()
    for action in "pass the lead", f"copy the store of server {wrong.id}":
        wait_for(lambda: action in bed.admin("history", "--admin", "--since", scene.moments[0],
                                             "--until", scene.moments[2]).stdout, what=action)
    assert re.search("wall clock.* Set", wrong.log.read_text())
