"""A hypervisor pauses a machine, and none of its clocks counts the time."""

import os
import select

import test_paused_machines
from known_issues import known_issue, promised
from test_paused_machines import DOSE, Program

scene = test_paused_machines.scene


@known_issue("a cached read relies on a lease, which the machine's own clock measures")
def test_a_machine_that_wakes_reads_what_was_written_meanwhile(scene):
    cluster, guest, cleanup = scene
    agent = cluster.agents[0]
    agent.stop()
    agent.start({**os.environ, **guest.environment})
    sleeper = Program({**cluster.environment(0), **guest.environment}, cleanup)
    writer = Program(cluster.environment(1), cleanup)
    assert writer.ask(f"db.increment({DOSE})") == "1"
    # On a busy host the lease may run out just before or after a pause, so there are many.
    for dose in range(2, 40):
        assert sleeper.ask(f"[int(db.get({DOSE})) for _ in range(100)][-1]") == str(dose - 1)
        with guest.paused([sleeper, agent], wall_clock_stops=True):
            assert writer.ask(f"db.increment({DOSE})") == str(dose)
            sleeper.send(f"int(db.get({DOSE}))")
        sleeper.resume()
        select.select([sleeper.process.stdout], [], [], 0.2)
        agent.resume()
        read = sleeper.answer()
        assert read in (str(dose - 1), str(dose))
        promised(read == str(dose), f"read {read} after {dose} was acknowledged")
