# After a reboot, a second restore took used certificates

**Found by** the tester of the manual's warnings.

**How it showed.** A restored cluster ran, its machines rebooted, and it was restored again with the same certificates. Each restore exited 0, and the next fencing number was lower than the last.

**Cause.** Only the witness knew that a server had run, and a reboot empties that. The first fencing number comes from the authority's date, so both clusters counted from the same one.

**Fix.** A member leaves an empty file beside its data folder and another beside its certificate, wherever it may write, once it has a leader. `restore --id` and `init --id` refuse where they find either.

**Tests.** `test_used_certificates.py`, with each file alone.

**Cost.** Two empty files for each server.

**What failed.** I first made the files at the start. Then a founder that had been given the wrong backup could not be formed again, which an older test showed.

**A machine that forgets.** The package's servers can't write beside their certificates, so a machine whose `/var/lib/larch` was replaced forgets, as does a new machine. Nothing that is left could then know. I weighed refusing an authority that is older than the machine's last boot. That needs no file, but refuses a first restore after any reboot, and says nothing of other machines either.

So the numbers no longer rest on the refusal. Each server restores by itself and must make the same store, which is why the restore can't read a clock. But the log has dates. From format 7 on, a restored state leaps once more, to the date of its first dated entry, before any session opens. `test_numbers_rise_though_nothing_remembers_that_the_certificates_ran` got the same fencing number twice without that, and `Restore.NumbersLeapOnceToTheFirstDateButNeverFall` has the edges. The price is that the servers' clocks must not be far ahead at that start, or a later restore could begin below these numbers.

**A backup of format 6** at first still repeated numbers, as the next tester showed, since 0.8.0 may replay what follows it and knows no such rule. But 0.8.0 does leap at any entry that begins an epoch, to that epoch's time. So the first leader of such a cluster begins one more epoch in its first entry, dated by its own start. It doesn't if that is no later than the certificates, since the old rule would then leap far beyond the clock. The same process test now also restores 0.8.0's backup, and `Epochs.ARestoreInFormat6BeginsOneMore...` has the edges. With a server, an agent and the archive on the real 0.8.0, and after going back altogether, the numbers rose and the stores agreed.

Such a restore can therefore raise the epoch's number by two. If 0.8.0 is the first to lead, it has its own bug. I weighed two other ways. A restore that raised the format would confirm the upgrade unasked. To change the date of the restore's own epoch would make servers that missed the change seem to be of another history.
