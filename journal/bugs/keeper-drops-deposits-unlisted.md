# A returning keeper dropped acknowledged writes without listing them

**Found by** the tester of sites.

**How it showed.** 22 writes were lost, and no server wrote a list.

**Cause.** A keeper whose log was shorter than the standby's listed no deposit, since some might be in the entries that
it lacked.

**Fix.** It lists them all, less [those that survived](list-names-recovered-deposits.md).

**Tests.** `LastCopy.AKeeperWhoseLogIsShorterThanTheStandbysListsItsDeposits`.

**Cost.** Such a keeper starts once more.
