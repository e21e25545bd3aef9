#!/usr/bin/env python3
"""Ends every process of an earlier build amid recorded load, and goes on with today's on the same disks."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "process"))

from nemesis import Nemesis, both_ways  # noqa: E402
from rig import BUILD, LARCH, Round, make_parser, run  # noqa: E402

ENDINGS = ["stop", "kill", "power_loss", "strand_leader"]


class Upgrade(Round):
    """One record spans both builds. Each has half of the time, under the usual faults."""

    checkers_options = ["--upgrade"]

    def _start_recorder(self, name, agents, *words):
        return super()._start_recorder(name, agents, *words, build=Path(self.bed.program).parent)

    def _make_faults(self, recorders, deadline):
        seconds = (deadline - time.monotonic()) / 2
        super()._make_faults(recorders, time.monotonic() + seconds)
        self.bed.await_sound()
        time.sleep(2)  # For escrow to open again.
        began = time.time()
        self._end_everything(recorders)
        self.bed.program = LARCH
        for process in self.bed.servers + self.bed.agents:
            process.argv[0] = LARCH
            process.start()
        self.bed.admin("status", "--wait", 600)
        with self._journal.open("a") as journal:
            for agent in self.bed.agents:
                print(f"fault {began:.6f} {time.time():.6f} {agent.socket} stop_agent", file=journal)
        for recorder in recorders:
            recorder.build = BUILD
            recorder.start()
        super()._make_faults(recorders, time.monotonic() + seconds)

    def _end_everything(self, recorders):
        """After `strand_leader`, writes that the earlier build told are left only as deposits."""
        ending, leader = self.options.ending, self.bed.leader()
        processes = recorders + self.bed.agents + self.bed.servers
        with self.bed.proxies.cut(both_ways([leader], self.bed.servers) * (ending == "strand_leader")):
            time.sleep(0.1)
            for process in recorders if ending == "stop" else processes:
                process.pause()
            for process in processes:
                process.stop() if ending == "stop" and process not in recorders else process.kill()
            self.bed.proxies.reset_connections()
        for server in self.bed.servers if ending in ("power_loss", "strand_leader") else []:
            server.lose_unsynced(self.random)
            server.forget_boot()
        if ending == "strand_leader":
            leader.swap_disk(old=False)


def main():
    parser = make_parser(__doc__)
    parser.add_argument("old", type=Path, help="the earlier build's folder, with its larch and rig_record")
    parser.add_argument("--ending", choices=ENDINGS, default="stop", help="of the earlier build's processes")
    parser.set_defaults(clients=["library", "omi"], clinic_rate=0, far="only", seconds=40,
                        faults=["crash", "transfer", "isolate", "crash_client", "freeze_client", "backup"])
    options = parser.parse_args()
    Nemesis.backups_kept = 1000  # So that those of the earlier build are restored too.
    return run(options, [Upgrade], str(options.old.resolve() / "larch"))


if __name__ == "__main__":
    sys.exit(main())
