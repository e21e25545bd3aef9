"""The checker passes made-up histories that are good, and names the promise that each bad one breaks."""

import random
import re
import subprocess
import time

import pytest

from testbed import BUILD


class Client:
    """Writes the record of a process with one session. Times are in seconds."""

    def __init__(self, machine="one", agent="socket"):
        self._lines = [f"clock {machine} 0", f"agents {agent}"]
        self._calls = 0

    def event(self, time, text):
        self._lines.append(f"{round(time * 1e6)} 1 {text}")
        return self

    def call(self, start, end, text, outcome="ok", cell=None):
        self.event(start, f"> {cell or ('L0' if 'lock' in text else 'H1')} {text}")
        if end is not None:
            self.event(end, f"< {self._calls} {outcome}")
        self._calls += 1
        return self

    def beats(self, start, end):
        for tenth in range(start * 10, end * 10 + 1):
            self.event(tenth / 10, "beat")
        return self

    def writes(self, start, end):
        for tenth in range(start * 10, end * 10):
            self.call(tenth / 10, tenth / 10, "set /1 v", cell="H2")
        return self

    def __str__(self):
        return "\n".join(self._lines) + "\n"


def broken(folder, records, *options):
    files = [folder / f"{number}.record" for number in range(len(records))]
    for file, record in zip(files, records):
        file.write_text(str(record))
    check = subprocess.run([BUILD / "rig_check", *options, *files], capture_output=True, text=True)
    promises = set(re.findall(r"^BROKEN (\S+)", check.stdout, re.MULTILINE))
    assert check.returncode == (1 if promises else 0), check.stderr
    return promises


def setter(outcome="ok", end=2):
    return Client().call(1, end, "set /1 a", outcome)


def getter(start, answer):
    return Client().call(start, start + 0.1, "get /1", f"ok {answer}")


def two_nodes():
    return Client().call(0, 0.1, "atomic;set /1/1 a;set /1/2 b")


def walker(answer):
    return Client().call(1.2, 1.3, "walk / on subtree 1", f"ok {answer}")


def holder(mode="exclusive"):
    return Client().call(1, 1.1, f"lock {mode} /1 0", "ok 1")


def holder_until_5(mode="exclusive"):
    return holder(mode).call(5, 5.1, f"unlock {mode} /1")


def refused_from_2(*calls):
    """A holder that is frozen with these calls sent, and wakes to find that it has expired."""
    client = holder().beats(0, 2)
    for call in calls:
        client.call(2, 20, call, "expired")
    return client.beats(20, 21)


def taker(time, name="/1/2", outcome="ok 2", mode="exclusive"):
    return Client().call(time, time + 0.1, f"lock {mode} {name} 0", outcome)


def expiring_after(pause, protocol=None):
    client = (gateway(protocol) if protocol else Client()).beats(0, 1).event(1, "live").beats(1 + pause, 20)
    return client.event(1.5 + pause, "expired")


def guarded(start, fence, total):
    return (Client().call(start, 3, "lock exclusive /1 9000", f"ok {fence}")
            .call(start, 3, "incr /1 1", f"ok {total},", cell="G1").call(start, 3, "unlock exclusive /1"))


def handover(answer):
    """The first holder's write is acknowledged only after the second has read."""
    first = (Client().call(1, 1.1, "lock exclusive / 0", "ok 1", cell="Q1").call(2, 5, "set / a", cell="Q1")
             .call(2, 5, "unlock exclusive /", cell="Q1"))
    return [first, Client().call(1.5, 3, "lock exclusive / ever", "ok 2", cell="Q1")
            .call(3.1, 3.2, "get /", f"ok {answer}", cell="Q1")]


def gateway(protocol="omi"):
    return Client().event(0, f"through {protocol}")


def gateway_holder():
    return gateway().call(1, 1.1, "lock exclusive /1 0").call(5, 5.1, "unlock exclusive /1")


def gave_up(outcome, then="ok 2"):
    return [gateway("gtm").call(0, 1, "get /1").call(1, 3, "lock exclusive /1 1000", outcome),
            holder_until_5(), taker(6, outcome=then)]


def gateway_taker(time):
    return gateway().call(time, time + 0.1, "lock exclusive /1/2 0")


def gateway_handover(answer):
    return [handover("")[0], gateway("gtm").call(1.5, 3, "lock exclusive / ever", cell="Q1")
            .call(3.1, 3.2, "get /", f"ok {answer}", cell="Q1")]


def dropped(fault, protocol="omi"):
    return [gateway(protocol).call(0, 1, "set /1 a").call(2, 3, "get /1", "outcome_unknown"),
            f"fault {fault}\n"]


def lost_write(fault, outcome="outcome_unknown", next_starts=1.5):
    return [setter(outcome).call(next_starts, 4, "set /2 b"), getter(9, ""), f"fault {fault}\n"]


def passed_write(last_outcome, fault="nearly_full"):
    client = setter("outcome_unknown").call(1.5, 2, "set /2 b", "outcome_unknown")
    return [client.call(3, 4, "set /3 c", last_outcome).beats(0, 20), getter(9, ""), f"fault 1 2 - {fault}\n"]


def ended_after(*calls, start=1.5, fault="1 2", locks=False):
    """A write of unknown outcome, these calls, and then the session's end."""
    client = Client().call(0.5, 0.6, "lock exclusive /1 0", "ok 1") if locks else Client()
    client.call(1, 2, "set /1 a", "outcome_unknown")
    for text, outcome in calls:
        client.call(start, start + 0.5, text, outcome)
    client.call(6, 6, "set /3 c", "expired").beats(0, 20)
    return [client, getter(0, ""), f"fault {fault} - nearly_full\n"]


def closed_behind_write(fault):
    client = holder().call(2, 3, "set /1 a", "outcome_unknown").call(4, 5, "close", "expired")
    return [client.event(4, "live").beats(0, 20), taker(15), f"fault 2 5 - {fault}\n"]


UNKNOWN_KILL = ("kill /2", "outcome_unknown")
UNKNOWN_UNLOCK = ("unlock exclusive /1", "outcome_unknown")


def waking_after(pause, protocol=None):
    client = gateway(protocol) if protocol else Client()
    client.call(0, 0.1, "get /1").beats(0, 1).beats(1 + pause, 20)
    return [client.call(19, 19.1, "get /1"), Client().writes(0, 20)]


def reopening_after(last_call):
    client = gateway("gtm").event(0, "reopens").call(0, 0.1, "lock exclusive /1 0").call(0.2, 0.3, last_call)
    return [client.beats(0, 1).beats(16, 20).call(19, 19.1, "get /1"), Client().writes(0, 20)]


def killed_reopener(end, second_cut="5 9"):
    client = gateway("gtm").event(0, "reopens").call(1, end, "lock exclusive /1 0").beats(0, 2)
    cuts = f"fault 0.5 6 - cut\nfault {second_cut} - cut\n"
    return [client, Client().writes(0, 30), taker(20, outcome="lock_timeout"), cuts]


# Each has a good history, and then one that differs from it in little and breaks the promise.
PAIRS = {
    "stale read": ("linearizable", [setter(), getter(1.5, "")], [setter(), getter(3, "")]),
    "stale read after a grant": ("linearizable", handover("=a"), handover("")),
    "read of the future": ("linearizable", [setter(), getter(1.5, "=a")], [setter(), getter(0.5, "=a")]),
    "write that comes and goes": ("linearizable", [setter(), getter(1.2, ""), getter(1.5, "=a")],
                                  [setter(), getter(1.2, "=a"), getter(1.5, "")]),
    "trace of a refusal": ("linearizable", [setter("outcome_unknown"), getter(3, ""), getter(9, "=a")],
                           [setter("unavailable"), getter(9, "=a")]),
    "unknown write skipped": ("linearizable", lost_write("1 2 - nearly_full"), lost_write("1 2 - crash")),
    "skipped by a call made afterwards": ("linearizable", lost_write("1 2 - nearly_full"),
                                          lost_write("1 2 - nearly_full", next_starts=3)),
    "went on after a skipped write": ("linearizable", passed_write("expired"), passed_write("ok")),
    "ended with room on the disks": ("no-live-session-expires", passed_write("expired"),
                                     passed_write("expired", "crash")),
    "ended for a pipelined read": ("no-live-session-expires", ended_after(UNKNOWN_KILL),
                                   ended_after(("get /2", "unavailable"))),
    "ended for a call that was refused": ("no-live-session-expires",
                                          ended_after(("set /2 b", "unavailable"), UNKNOWN_KILL),
                                          ended_after(("set /2 b", "unavailable"))),
    "ended for a call behind a read": ("no-live-session-expires", ended_after(UNKNOWN_KILL),
                                       ended_after(("get /2", "unavailable"), UNKNOWN_KILL)),
    "ended before the disks filled": ("no-live-session-expires", ended_after(UNKNOWN_KILL, fault="5 8"),
                                      ended_after(UNKNOWN_KILL, fault="7 8")),
    "ended with no unlock held up": ("no-live-session-expires",
                                     ended_after(UNKNOWN_UNLOCK, start=3, locks=True),
                                     ended_after(UNKNOWN_KILL, start=3, locks=True)),
    "ended with no lock to free": ("no-live-session-expires",
                                   ended_after(UNKNOWN_UNLOCK, start=3, locks=True),
                                   ended_after(UNKNOWN_UNLOCK, start=3)),
    "left to its lease by a close": ("locks-never-overlap", closed_behind_write("nearly_full"),
                                     closed_behind_write("crash")),
    "skipped before the disks filled": ("linearizable", lost_write("3 5 - nearly_full"),
                                        lost_write("5 6 - nearly_full")),
    "acknowledged on full disks": ("linearizable", lost_write("1 2 - nearly_full", "unavailable"),
                                   lost_write("1 2 - nearly_full", "ok")),
    "unknown write after its successor": (
        "linearizable", [setter(end=None), getter(9, "")],
        [setter("outcome_unknown").call(3, 4, "set /1 b"), getter(9, "=a")]),
    "doubled increment": ("linearizable", [Client().call(1, 2, "incr /1 5", "ok 5,"), getter(3, "=5")],
                          [Client().call(1, 2, "incr /1 5", "ok 5,"), getter(3, "=10")]),
    "reordered pipeline": ("linearizable", [setter().call(1, 2, "set /1 b"), getter(3, "=b")],
                           [setter().call(1, 2, "set /1 b"), getter(3, "=a")]),
    "half a kill": ("linearizable", [two_nodes().call(1, 2, "kill /1"), walker("")],
                    [two_nodes().call(1, 2, "kill /1"), walker("/1/2=b,")]),
    "half a merge": ("linearizable",
                     [two_nodes().call(1, 2, "merge /2 /1"), walker("/1/1=a,/1/2=b,/2/1=a,/2/2=b,")],
                     [two_nodes().call(1, 2, "merge /2 /1"), walker("/1/1=a,/1/2=b,/2/1=a,")]),
    "half a group": ("linearizable",
                     [Client().call(1, 2, "atomic;set /1 a;overflow /8", "limit"), getter(3, "")],
                     [Client().call(1, 2, "atomic;set /1 a;overflow /8", "limit"), getter(3, "=a")]),
    "skipped sibling": ("linearizable", [two_nodes().call(1, 2, "order /1/0 on", "ok /1/1")],
                        [two_nodes().call(1, 2, "order /1/0 on", "ok /1/2")]),
    "answers out of order": ("session-order", [setter().call(1, 2.5, "set /2 b")],
                             [setter().call(1, 1.5, "set /2 b")]),
    "refusal without cause": ("fitting-answers", [setter("unavailable"), getter(3, "")],
                              [setter("invalid"), getter(3, "")]),
    "subtree granted": ("locks-never-overlap", [holder_until_5(), taker(3, "/2")],
                        [holder_until_5(), taker(3)]),
    "granted beside a gateway's holder": ("locks-never-overlap", [gateway_holder(), taker(6)],
                                          [gateway_holder(), taker(3)]),
    "granted to a gateway too": ("locks-never-overlap", [holder_until_5(), gateway_taker(6)],
                                 [holder_until_5(), gateway_taker(3)]),
    "granted by two gateways": ("locks-never-overlap", [gateway_holder(), gateway_taker(6)],
                                [gateway_holder(), gateway_taker(3)]),
    "stale read after a gateway's grant": ("linearizable", gateway_handover("=a"), gateway_handover("")),
    "dropped in a failover": ("gateways-only-delay", dropped("2 4 socket crash_agent"),
                              dropped("2 4 - crash")),
    "dropped in a partition": ("gateways-only-delay", dropped("2 4 socket stop_agent"),
                               dropped("2 4 socket cut_agent")),
    "dropped in spite of the library": ("gateways-only-delay", dropped("2 4 socket crash_agent"),
                                        dropped("2 4 socket crash_agent", "gtm")),
    "renewed while frozen, with no port": ("frozen-sessions-expire", waking_after(15, "omi"),
                                           waking_after(15, "gtm")),
    "expired with its connection open": ("no-live-session-expires", [setter(), expiring_after(15, "gtm")],
                                         [setter(), expiring_after(15, "omi")]),
    "reprieved with a lock": ("frozen-sessions-expire", reopening_after("unlock exclusive /1"),
                              reopening_after("get /1")),
    "renewed while frozen": ("frozen-sessions-expire", waking_after(9), waking_after(15)),
    "shared with exclusive": ("locks-never-overlap", [holder_until_5("shared"), taker(3, mode="shared")],
                              [holder_until_5("shared"), taker(3)]),
    "count ignored": ("locks-never-overlap", [holder_until_5(), taker(6, outcome="ok 3")],
                      [holder().call(2, 3, "lock exclusive /1 0", "ok 2").call(5, 5.1, "unlock exclusive /1"),
                       taker(6, outcome="ok 3")]),
    "dead holder's lock freed early": ("locks-never-overlap", [holder(), taker(11)], [holder(), taker(6)]),
    "granted before an unlock that expired": ("locks-never-overlap",
                                              [refused_from_2("unlock exclusive /1"), taker(2.1)],
                                              [refused_from_2("unlock exclusive /1"), taker(1.5)]),
    "granted at another's unlock": ("locks-never-overlap", [refused_from_2("unlock_all"), taker(2.1)],
                                    [refused_from_2("unlock exclusive /2"), taker(2.1)]),
    "granted ahead of a write that expired": ("locks-never-overlap",
                                              [refused_from_2("unlock_all", "set /1 a"), taker(2.1)],
                                              [refused_from_2("set /1 a", "unlock_all"), taker(2.1)]),
    "dead holder's lock kept": ("locks-come-free",
                                [holder(), Client().writes(0, 20), taker(10, outcome="lock_timeout")],
                                [holder(), Client().writes(0, 20), taker(15, outcome="lock_timeout")]),
    "lock kept on a reprieve": ("locks-come-free", killed_reopener(None), killed_reopener(1.1)),
    "late grant kept": ("locks-come-free", killed_reopener(None), killed_reopener(None, "5 7")),
    "lock kept after its unlock": ("locks-come-free", [holder_until_5(), taker(4, outcome="lock_timeout")],
                                   [holder_until_5(), taker(6, outcome="lock_timeout")]),
    "lock kept after a timeout": ("locks-come-free", gave_up("lock_timeout"),
                                  gave_up("lock_timeout", then="lock_timeout")),
    "timed LOCK cancelled": ("fitting-answers", gave_up("lock_timeout"), gave_up("cancelled")),
    "early timeout": ("timeouts-never-early",
                      [holder(), Client().call(2, 3, "lock shared /1 1000", "lock_timeout")],
                      [holder(), Client().call(2, 2.9, "lock shared /1 1000", "lock_timeout")]),
    "falling fence": ("fences-rise", [holder(), taker(3, "/2")], [holder(), taker(3, "/2", "ok 0")]),
    "unlock before its write": ("locks-guard-writes", [guarded(1, 1, 1), guarded(2, 2, 2)],
                                [guarded(1, 1, 2), guarded(2, 2, 1)]),
    "early expiry": ("no-live-session-expires", [expiring_after(10), setter()],
                     [expiring_after(5), setter()]),
    "expiry with a sound agent": ("no-live-session-expires", [Client().beats(0, 20).event(10, "expired"),
                                                              "fault 1 9 socket\n", setter()],
                                  [Client().beats(0, 20).event(10, "expired"), "fault 1 9 other\n",
                                   setter()]),
    "life after expiry": ("expired-stays-refused",
                          [expiring_after(10).call(12, 13, "kill /1", "expired"), setter()],
                          [Client().beats(0, 1).beats(11, 12).call(11, 11.1, "kill /1", "expired")
                           .call(11, 11.2, "kill /1")]),
}


@pytest.mark.parametrize("case", PAIRS)
def test_it_tells_a_good_history_from_a_bad_one(tmp_path, case):
    promise, good, bad = PAIRS[case]
    assert broken(tmp_path, good) == set()
    assert broken(tmp_path, bad) == {promise}


def test_skew_excuses_only_other_machines_and_only_so_much(tmp_path):
    elsewhere = Client("two").call(2.05, 2.1, "get /1")
    assert broken(tmp_path, [setter(), elsewhere], "--skew=60") == set()
    assert broken(tmp_path, [setter(), elsewhere], "--skew=40") == {"linearizable"}
    assert broken(tmp_path, [setter(), getter(2.05, "")], "--skew=60") == {"linearizable"}


def test_grants_align_the_clocks_and_a_stale_read_still_shows(tmp_path):
    def records(read_at):
        here, ahead = Client(), Client("two")
        for turn in range(4):
            client, start = (ahead, 0.5 + turn / 100) if turn % 2 else (here, turn / 100)
            client.call(start, start + 0.005, "lock shared /1 0", f"ok {turn + 1}")
        ahead.call(1.2, 1.2, "lock shared /1 0", "ok 2")  # Covered, so it says nothing of the clocks.
        return [here.call(1, 2, "set /1 a"), ahead.call(read_at, read_at, "get /1")]

    assert "linearizable" in broken(tmp_path, records(2.45))
    assert broken(tmp_path, records(2.45), "--align") == set()
    assert broken(tmp_path, records(2.55), "--align") == {"linearizable"}


def can_be_ordered(queues, value=0):
    """By trying every order. A queue holds one session's (start, end, verb, number)."""
    for index, queue in enumerate(queues):
        if queue and all(queue[0][0] <= call[1] for other in queues for call in other):
            _, _, verb, number = queue[0]
            after = {"set": number, "incr": value + 1, "get": value}[verb]
            if after == number and can_be_ordered([*queues[:index], queue[1:], *queues[index + 1:]], after):
                return True
    return not any(queues)


def test_it_agrees_with_trying_every_order(tmp_path):
    dice = random.Random(1)
    verdicts = []
    for _ in range(400):
        queues = [[(start, start + 3, dice.choice(["set", "set", "incr", "get"]), dice.randint(1, 3))
                   for start in sorted(dice.choices(range(8), k=3))] for _ in range(3)]
        clients = [Client() for _ in queues]
        for client, queue in zip(clients, queues):
            for start, end, verb, number in queue:
                text = {"set": f"set /1 {number}", "incr": "incr /1 1", "get": "get /1"}[verb]
                answer = {"set": "", "incr": f"{number},", "get": f"={number}"}[verb]
                client.call(start, end, text, f"ok {answer}")
        verdicts.append(can_be_ordered(queues))
        assert (broken(tmp_path, clients) == set()) == verdicts[-1], queues
    assert 40 < sum(verdicts) < 360


@pytest.mark.parametrize("other, promises", [("P1", {"locks-never-overlap"}), ("P2", set())])
def test_locks_in_a_cell_of_data_conflict_only_within_it(tmp_path, other, promises):
    holder = Client().call(1, 1.1, "lock exclusive / 0", "ok 1", "P1").call(1.2, 1.3, "get /1", cell="P1")
    rival = Client().call(2, 2.1, "lock exclusive / 0", "ok 2", other)
    assert broken(tmp_path, [holder.beats(0, 3), rival.beats(0, 3)]) == promises


def test_a_killed_clients_write_may_pass_only_one_that_was_refused(tmp_path):
    def killed(*events):
        client = Client().call(1, None, "set /1 a")
        for event in events:
            client.event(1.5, event)
        return client.call(2, None, "set /2 b")

    def reader(first):
        return Client().call(3, 3.1, "get /2", "ok =b").call(4, 4.1, "get /1", f"ok {first}")

    assert broken(tmp_path, [killed(), reader("")]) == {"linearizable"}
    assert broken(tmp_path, [killed("refused 0"), reader("")]) == set()
    assert broken(tmp_path, [killed("refused 0"), reader("=a")]) == {"linearizable"}


@pytest.mark.parametrize("terms, options, serving, kept_until", [
    ([], [], "other", 13.1), ([3], [], "other", 13.1), ([11], [], "other", 17), ([11, 15], [], "other", 21),
    ([14], [], "other", 13.1), ([3], ["--upgrade"], "socket", 15.1),
    ([11, 15], [], "socket", 14.1), ([11, 14, 17], [], "socket", 15)])
def test_a_new_leader_excuses_a_dead_holders_longer_lease_only_while_its_agent_is_away(
        tmp_path, terms, options, serving, kept_until):
    log = tmp_path / "server.log"
    log.write_text("".join(time.strftime("%F %T.000 info: leading term 2\n", time.localtime(began))
                           for began in terms))
    for late, promises in (-0.5, set()), (0.5, {"locks-come-free"}):
        records = [holder(), Client(agent=serving).writes(0, 30),
                   taker(kept_until + late, outcome="lock_timeout")]
        assert broken(tmp_path, records, log, *options) == promises
