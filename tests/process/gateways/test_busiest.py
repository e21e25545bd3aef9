"""`larch top` and `larch sessions` say who is busy."""

import re

from cluster import wait_for


def test_a_runaway_job_and_its_victim_are_named(cluster, gtm):
    (gtm.folder / "RUNAWAY.m").write_text(
        " lock +^BED(1) for  if $get(^PAT(1)),$get(^PAT(2)),$get(^DRUG(1))\n")
    (gtm.folder / "VICTIM.m").write_text(" lock +^BED(1)\n")
    idle, runaway, victim = gtm.mumps(), gtm.mumps(), gtm.mumps()
    idle.run("set (^PAT(1),^PAT(2),^DRUG(1))=1")
    runaway.start("do ^RUNAWAY")
    wait_for(lambda: cluster.listing("locks", "^BED"))
    victim.start("do ^VICTIM")

    def busiest():
        first, *others = cluster.listing("sessions")
        waiting = [row for row in others if row["waiting"] > 0.5]
        return first["routine"] == "RUNAWAY" and waiting and (first, waiting[0])

    reader, waiter = wait_for(busiest)
    assert reader["process"] == runaway.process.pid and reader["reads_per_s"] > 0
    assert (waiter["process"], waiter["routine"]) == (victim.process.pid, "VICTIM")

    screen = cluster.admin("top", "--count", 1).stdout
    print(screen)
    assert "RUNAWAY" in screen and "VICTIM" in screen and "CERTIFICATE" in screen
    reads = {name: float(rate) for name, rate in re.findall(r"^\^(PAT|DRUG) +([\d.]+)", screen, re.MULTILINE)}
    assert 1.5 < reads["PAT"] / reads["DRUG"] < 2.5
