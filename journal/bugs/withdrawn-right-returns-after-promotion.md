# A withdrawn right was back after a promotion

**Found by** a tester, from the known issues.

**How it showed.** An agent's rights were narrowed while the standby was cut off. After the promotion it read a diagnosis, and no list said why.

**Cause.** Agents' rights travelled only in the log.

**Fix.** From format 9 servers tell each other those too. An epoch's first leader logs whatever narrows the rights that it has, before
any session opens. Only then does it heed the tiebreaker, which can give no right, and revoke no member.

**Test.** `Takeover.NoRightThatWasWithdrawnComesBack`.
