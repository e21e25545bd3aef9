#!/usr/bin/env python3
"""Runs cases of `larch bench big` on a new cluster, with the crashes that the tool can't make itself.
Options that it doesn't know, such as --nodes, go to the tool."""

import argparse
import importlib
import json
import statistics
import sys
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from experiment import Experiment, parser_for

BARE_METRICS_OFFSET = 19
HEAD_SAMPLES = 100
SPACE_SECONDS = 5


class BigCases(Experiment):
    def __init__(self, options: argparse.Namespace, cleanup: ExitStack, passed_on: list[str]) -> None:
        super().__init__(options, cleanup)
        # The big cases' agent has no cache, so that each of their calls goes to the leader.
        self.bare = bare = options.dir / "bare.sock"
        agent = self.start("agent", "--socket", bare, "--cache", 0,
                           "--metrics", f"127.0.0.1:{options.port + BARE_METRICS_OFFSET}")
        while not bare.exists():
            assert agent.poll() is None
            time.sleep(0.05)
        self.argv = [options.larch, "bench", "big", "--json", "--agent", options.dir / "agent-1.sock",
                     "--agent", bare, *passed_on]

    def play(self, case: str, *more: Any) -> None:
        printed = self.spawn([*self.argv, "--case", case, *more]).communicate()[0]
        outcome = json.loads(printed or self.fail(f"the case {case} gave no result"))
        for scene in outcome["scenes"]:
            print(f"{scene['name']}, {scene['seconds']:.1f} s: the clinic's p99",
                  f"{scene['requests']['p99_ms']:.2f}, longest {scene['requests']['longest_ms']:.0f},",
                  f"lock {scene['locks']['longest_ms']:.0f}, action p99 {scene['actions']['p99_ms']:.0f} ms")
            if scene["figures"]:
                print("   ", "; ".join(f"{name} {value:.3g}" for name, value in scene["figures"].items()))
        if outcome["failures"]:
            self.fail("\n".join(outcome["failures"]))

    def walk(self) -> None:
        self.play("walk")
        self.report_stores()

    def merge(self) -> None:
        self.play("merge")
        time.sleep(SPACE_SECONDS)
        self.report_stores()

    def queue(self) -> None:
        self.play("queue")
        sys.path.insert(0, str(Path(self.options.larch).parent / "python"))
        with importlib.import_module("larch").connect(str(self.bare)) as session:
            time_head("before any crash", session)
            leader = self.status()["leader"]
            self.crash(leader)
            time_head("a second after the leader's crash", session)
            self.play("head")
            self.start_again(leader)
            self.crash(*self.servers)
            time_head(f"as all come back from a crash, in {self.start_again(*self.servers):.1f} s", session)
            self.play("head")


def time_head(when: str, session: Any) -> None:
    waits = []
    for _ in range(HEAD_SAMPLES):
        began = time.monotonic()
        assert session.order(("ZBBIG", "queue", "")) is not None
        waits.append((time.monotonic() - began) * 1000)
    print(f"the head {when}: first {waits[0]:.2f} ms, median {statistics.median(waits):.2f},",
          f"longest {max(waits):.2f}")


def main() -> None:
    parser = parser_for(__doc__)
    parser.add_argument("case", choices=["walk", "merge", "queue"])
    options, passed_on = parser.parse_known_args()
    with ExitStack() as cleanup:
        getattr(BigCases(options, cleanup, passed_on), options.case)()


if __name__ == "__main__":
    main()
