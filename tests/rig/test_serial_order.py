"""The checker of serial order tells each anomaly from its serial twin, and the rig catches bugs with it."""

import math
import re

import pytest

import test_rig
from nemesis import ESCROW_FAULTS
from serial_order import Step, check

folder = test_rig.folder
A, B, A1, A2 = ["A"], ["B"], ["A", 1], ["A", 2]


def step(began, ended, *calls, **fields):
    """A call is a verb, a path, any more words and the answer."""
    answers = None if ended == math.inf else [call[-1] for call in calls]
    return Step("test", [list(call[:-1]) for call in calls], began, ended, answers, **fields)


def put(path, value):
    return ("set", path, value, None)


def verdicts(steps, is_calm=False):
    return [complaint.split(":")[0] for complaint in check({1: steps}, is_calm)]


# Each makes a history from one answer. Then come a right answer and a wrong one.
ANOMALIES = {
    "lost update": (lambda seen: [step(0, 2, ("get", A, None), put(A, 1)),
                                  step(1, 3, ("get", A, seen), put(A, 2))], 1, None),
    "write skew": (lambda seen: [step(0, 2, ("get", A, None), put(B, 1)),
                                 step(1, 3, ("get", B, seen), put(A, 2))], 1, None),
    "phantom by order": (lambda seen: [step(0, 2, ("order", A1, 1, None), put(A1, 1)),
                                       step(1, 3, ("order", A2, -1, seen), put(A2, 2))], 1, None),
    "phantom by walk": (lambda seen: [step(0, 2, ("walk", A, []), put(A1, 1)),
                                      step(1, 3, ("walk", A, seen), put(A2, 2))], [[1, 1]], []),
    "skew by kills": (lambda seen: [step(0, 1, put(A1, 1), put(B, 1)),
                                    step(2, 4, ("data", B, 1), ("kill", A, None)),
                                    step(2, 4, ("data", A, seen), ("zkill", B, None))], 0, 10),
    "half a commit": (lambda seen: [step(0, 3, put(A, 1), ("fill", ["Bulk"], 1, None)),
                                    step(1, 2, ("get", A, 1), ("probe", ["Bulk", 7], seen))], 1, None),
    "stale read": (lambda seen: [step(0, 1, put(A, 1)), step(2, 3, ("get", A, seen))], 1, None),
    "read of the future": (lambda seen: [step(0, 1, ("get", A, seen)), step(2, 3, put(A, 1))], None, 1),
    "two orders": (lambda seen: [step(0, 9, put(A, 1)), step(0, 9, put(B, 1)),
                                 step(0, 9, ("get", A, 1), ("get", B, None)),
                                 step(0, 9, ("get", B, 1), ("get", A, seen))], 1, None),
    "own write missed": (lambda seen: [step(0, 1, put(A1, 5), ("merge", B, A, None),
                                            ("increment", ["B", 1], 1, seen))], 6, 1),
    "applied twice": (lambda seen: [step(0, math.inf, ("add", A, 3, None)), step(1, 2, ("get", A, None)),
                                    step(3, 4, ("get", A, seen))], 3, 6),
    "applied and lost": (lambda seen: [step(0, math.inf, put(A, 1)), step(1, 2, ("get", A, 1)),
                                       step(3, 4, ("get", A, seen))], 1, None),
    "refused and applied": (lambda seen: [step(0, math.inf, put(A, 1), is_refused=True),
                                          step(1, 2, ("get", A, seen))], None, 1),
}


@pytest.mark.parametrize("anomaly", ANOMALIES)
def test_only_the_serial_twin_passes(anomaly):
    history, right, wrong = ANOMALIES[anomaly]
    assert (verdicts(history(right)), verdicts(history(wrong))) == ([], ["strictly-serializable"])


def test_a_step_with_no_answer_need_not_apply():
    assert not verdicts([step(0, math.inf, put(A, 1)), step(1, 2, ("get", A, None))])
    assert not verdicts([step(0, math.inf, ("get", A, None)), step(0, math.inf, ("get", A, None)),
                         step(1, 2, put(A, 1))])


def test_a_fifth_try_needs_a_fault_or_a_claim_that_has_run_out():
    def tried(tries, seconds, is_calm):
        return verdicts([step(0, seconds, ("get", A, None), tries=tries)], is_calm)

    assert tried(5, 1, True) == ["fourth-try-succeeds"]
    assert not tried(4, 1, True) and not tried(5, 2, True) and not tried(5, 1, False)


def rig(folder, seconds, faults, seed=1, plant="none"):
    return test_rig.run("transactions.py", "--dir", folder, "--seed", seed, "--seconds", seconds,
                        "--faults", *faults, plant=plant)


def test_transactions_among_plain_writers_are_serial_under_faults(folder):
    done = rig(folder, 20, [*ESCROW_FAULTS, "transfer", "reset_connections", "crash_agent", "crash_client"])
    assert done.returncode == 0
    counted = {name for name, count in re.findall(r"(\w+)=(\d+)", done.stdout) if int(count)}
    assert counted >= {"python_plain_ok", "python_block_refused", "python_transact_retries", "m_plain_ok",
                       "m_tstart_retries", "receipts", "writes_behind_claims", "run_retries",
                       "run_guarded_ok", "python_locked_ok", "m_locked_ok"}


def test_with_no_fault_the_fourth_try_succeeds(folder):
    assert rig(folder, 6, []).returncode == 0


@pytest.mark.planted
@pytest.mark.parametrize("bug", test_rig.LEFT_TO_TRANSACTIONS)
def test_the_rig_catches_a_planted_bug(folder, bug):
    """Each needs a race, so short runs follow each other until one meets it."""
    verdict = "fourth-try-succeeds" if bug == "write_past_claim" else "strictly-serializable"
    faults = test_rig.LEFT_TO_TRANSACTIONS[bug]
    assert any(f"BROKEN {verdict}" in rig(folder, 15 if faults else 8, faults, seed, bug).stdout
               for seed in range(1, 21))
