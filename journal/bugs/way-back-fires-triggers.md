# The way back fired the old database's triggers

**Found by** the tester of moving in and disks.

**How it showed.** A total that the cluster had as 15 became 20 in the old database, and both commands exited 0.

**Cause.** `changes --as-m` printed plain sets and kills, and GT.M can't make those without firing triggers.

**Fix.** The second line of M counts the triggers, and halts with status 1 before any change if there are some. It says
how to take them out.

**Tests.** `test_the_way_back_fires_no_trigger`.

**Cost.** A site with triggers takes them out for the way back.

**Not chosen.** Having the script take them out and put them back. A pipe with `--follow` ends by being killed, which
would leave the site without them.
