# After a name was repointed, an agent took the old process's receipts

**Found by** the second tester of the core, from the first one's lead.

**How it showed.** A hung server was replaced under the same name, and woke in reach of an agent alone. It took that agent's deposits, and one crash of the leader lost an acknowledged increment.

**Cause, fix and test.** Those of [the old address's keeper](old-address-keeper.md): a keeper was named by its id, and is now named by its start. `MovedName.OnlyTheNewProcessTakesDeposits` shows it.
