"""Real M processes of `gtm-env --reopen`, behind a link that is cut for longer than a lease."""

import contextlib
import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "process" / "gateways"))

from cluster import LARCH, wait_for  # noqa: E402
from gtm import Directory  # noqa: E402
from nemesis import both_ways  # noqa: E402
from testbed import Testbed  # noqa: E402

EXPIRED = "%LARCH-E-EXPIRED"


def sessions(bed):
    return {row["job"]: row for row in json.loads(bed.admin("sessions", "--json").stdout) if "job" in row}


def test_only_those_that_held_no_lock_go_on(tmp_path_factory):
    with contextlib.ExitStack() as stack:
        bed = Testbed(tmp_path_factory.mktemp("cut"))
        stack.callback(bed.stop)
        bed.start(servers=3, agents=2)

        def directory(name, agent, *options):
            made = Directory(LARCH, ["--agent", agent.socket, *options], bed.folder / name)
            stack.callback(made.close)
            return made

        far, near = bed.agents
        clinic = directory("clinic", far, "--reopen", "--label", "DUZ")
        idle, saver, holder, ended = (clinic.mumps() for _ in range(4))
        plain = directory("plain", far).mumps()
        clerk = directory("clerk", near).mumps()
        clerk.run('set ^PAT(1)="old"')
        jobs = {m: int(m.run('set DUZ=7,^TMP($job)="mine",x=^PAT(1) write $job'))
                for m in [idle, saver, holder, ended, plain]}
        idle.run("lock +^PAT(1) lock")
        holder.run("lock +^PAT(2)")

        with bed.proxies.cut(both_ways([far], bed.servers)):
            saver.start('lock +^PAT(1) set ^PAT(1)=^PAT(1)_"+" lock -^PAT(1) write ^PAT(1)')
            wait_for(lambda: all(sessions(bed)[jobs[m]].get("silent") for m in [idle, saver, ended]))
            assert " silent " in bed.admin("sessions").stdout
            bed.admin("sessions", "end", sessions(bed)[jobs[ended]]["id"])
            wait_for(lambda: not {jobs[ended], jobs[holder], jobs[plain]} & set(sessions(bed)))
            bed.leader().bounce()
            alive = [clerk.run(f'write $zgetjpi({job},"ISPROCALIVE")') for job in jobs.values()]
            assert alive == ["1", "1", "0", "0", "0"]
            assert clerk.run('lock +(^PAT(1),^PAT(2)) set ^PAT(1)="new" lock  write 1') == "1"
            assert not saver.finished(within=0)

        assert saver.result() == "new+"
        assert idle.run('write $job," ",^TMP($job)," ",^PAT(1)') == f"{jobs[idle]} mine new+"
        assert idle.run("lock +^PAT(1):0 write $test") == "1"
        row = sessions(bed)[jobs[idle]]
        assert row["label"] == "7" and "silent" not in row
        for m in [holder, ended, plain]:
            assert EXPIRED in m.run('set ^PAT(1)="late" write ^PAT(1)')
        assert clerk.run("write ^PAT(1)") == "new+"
    bed.check_logs()
