#!/usr/bin/env python3
"""Upgrades a cluster from an earlier build under recorded load, one process at a time."""

import subprocess
import sys
import time
from pathlib import Path

from rig import BUILD, LARCH, Round, make_parser, run, wait_for

NEWEST_FORMAT = FORMAT_WITH_ESCROW = 3
STEP_SECONDS = 1.5  # Of load on each mix of versions.


class Mixed(Round):
    """Random faults. Half of the clients are old."""

    def run(self, seconds):
        super().run(seconds)
        for log in self.bed.folder.glob("*.log"):
            assert b"malformed" not in log.read_bytes(), f"{log} has a message that one version doesn't know"
        if self._has_old_server():
            assert max(self.bed.formats()) == self.bed.old_format, "the format changed beside an old server"

    def _has_old_server(self):
        return any(server.argv[0] != LARCH for server in self.bed.servers)

    def _check_escrow(self):
        if self._has_old_server() and self.bed.old_format < FORMAT_WITH_ESCROW:
            assert not self.counts["receipts"] + self.counts["deposits"], "escrow opened beside an old server"
        else:
            super()._check_escrow()

    def _build_for(self, recorder):
        return self.options.old if recorder.endswith(tuple("13579")) else BUILD


class First(Mixed):
    """The old build shows which format it moves to by itself."""

    def _make_faults(self, recorders, deadline):
        super()._make_faults(recorders, deadline)
        self.bed.await_sound()
        self.bed.old_format = max(self.bed.formats())


class FirstHalf(Mixed):
    """No faults but the upgrade's own restarts, and each server leads after each of them."""

    def _make_faults(self, recorders, deadline):
        self._journal.touch()
        processes = [process for kind in (self.bed.servers, self.bed.agents)
                     for process in self._choose([each for each in kind if each.argv[0] != LARCH])]
        for process in self.random.sample(processes, len(processes)):
            process.argv[0] = LARCH
            self._restart(process)
            self.bed.admin("status", "--wait", 600)
            self.counts["upgraded"] += 1
            for server in self.bed.servers:
                self._hand_over_to(server)
                time.sleep(STEP_SECONDS)

    def run(self, seconds):
        """The crowd's agents go first, while they have no load."""
        old = [each for each in self.bed.crowd if each.argv[0] != LARCH]
        for bystander in self._choose(old) if old else []:
            bystander.argv[0] = LARCH
            bystander.restart()
        super().run(seconds)

    def _restart(self, process):
        """That of an agent breaks its GT.M and OMI programs' connections, so the checker must know of it."""
        began = time.time()
        process.restart()
        if process in self.bed.agents:
            with self._journal.open("a") as journal:
                print(f"fault {began:.6f} {time.time():.6f} {process.socket} stop_agent", file=journal)

    def _hand_over_to(self, server):
        if self.bed.leader() is not server:
            self.bed.admin("member", "transfer", server.id)
        wait_for(lambda: self.bed.leader() is server, what=f"{server} to lead")
        self.counts["new_leaders" if server.argv[0] == LARCH else "old_leaders"] += 1

    def _choose(self, processes):
        return self.random.sample(processes, self.random.randint(1, len(processes) - 1))


class SecondHalf(FirstHalf):
    def _check_escrow(self):
        """It may open after the last server's upgrade, or not quite yet."""

    def _choose(self, processes):
        self.bed.program = LARCH
        return processes


class Last(Mixed):
    """The cluster has the newest format by now. An old program that lacks it must refuse the data."""

    def run(self, seconds):
        wait_for(lambda: self.bed.formats() == {NEWEST_FORMAT}, what="the newest format")
        super().run(seconds)
        if self.bed.old_format < NEWEST_FORMAT:
            self._check_refusal()

    def _check_refusal(self):
        server = self.bed.servers[0]
        server.stop()
        old = subprocess.run([self.options.old / "larch", *server.argv[1:]], text=True, capture_output=True,
                             timeout=60)
        kept_deposits = b"format 2" in (server.data / "identity").read_bytes()
        refusal = "is in disk format 2" if kept_deposits else f"state has format {NEWEST_FORMAT}"
        assert old.returncode != 0 and refusal in old.stderr, old.stderr
        server.start()
        self.bed.await_sound()
        self.bed.admin("verify", "--timeout", 60)


class OldAgent(Last):
    """An old agent reads what the others write through escrow."""

    far = True

    def run(self, seconds):
        agent = self.bed.agents[1]
        agent.argv[0] = str(self.options.old / "larch")
        agent.restart()
        super().run(seconds)


def main():
    parser = make_parser(__doc__)
    parser.add_argument("old", type=lambda text: Path(text).resolve(),
                        help="the earlier build's folder, with its larch and rig_record")
    options = parser.parse_args()
    return run(options, [First, FirstHalf, Mixed, SecondHalf, Last, OldAgent], str(options.old / "larch"))


if __name__ == "__main__":
    sys.exit(main())
