# A site that had been left behind was promoted on a plain yes

**Found by** a tester, from the known issues.

**How it showed.** With 3 + 2 voters, the second site was off and was made replicas. Promoted later, it had none of 50 acknowledged writes,
and the prompt was that of a current site.

**Cause.** The tool ignored that the tiebreaker knew other members.

**Fix.** It refuses, and says how far the cluster went. `--last-resort` accepts the loss.

**Test.** `LastCopy.APlainYesPassesNoMajorityThatWentOnAlone`, which was an expected failure.
