# A backup with a doubtful date hid the writes before it

**Found by** the tester of the operator's tools.

**How it showed.** One clock was an hour slow, and a backup was taken while another server was down. `history --since` then left out the hour before that backup, and `recover` refused it.

**Cause.** With two clocks that disagree, a stamp is the earlier one and a doubt. The backup was dated without the doubt.

**Fix.** `latest_date` bounds an entry's date from above, and reads back over Raft's entries and recovered deposits to a leader's stamp. `--since` starts only from a backup that is surely earlier. A search that can't place a backup before its time goes on to an older one.

**Tests.** `Moments.ABackupWithADoubtfulDateHidesNoEarlierWrite` and `NorDoesOneThatEndsWithAnOldDeposit`.

**Cost.** Such a search replays more log.
