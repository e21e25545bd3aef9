# A copying voter called a dead leader for 20 s

**Found by** the tester of power cuts and changes of members.

**How it showed.** The leader was killed while a voter copied its store. The new leader needed that voter, and a write waited 21 s.

**Cause.** A download gives its source 20 s to come back, and knew nothing of elections.

**Fix.** The core tells its host who leads. Once that is another server, a source that can't be reached gets no more tries.

**Not used.** Ending the copy at every change of leader. A source that still answers is as good as before, and a large copy would lose hours.

**Test.** It went with that fix, when copies began to come from followers. See [the next fix](rebuild-keeps-to-useless-source.md).

**Cost.** After a change of leader, one broken connection to the old source starts the copy again from the new one.
