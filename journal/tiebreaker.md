# A site serves only while two of three places agree

## The problem

In 0.9.0 the one guard against two serving sites was the operator's word that the silent servers were off. But a fire and a
cut link look the same. With the main site only cut off, a plain `yes` gave two sessions one lock. So did a true `yes`,
if the standby had been removed while it was off. Around that word had grown asking the standby at each restart,
`site resume`, calling off, `--not-promoted`, and agents that carried proofs between sites. About 40 notes in `bugs/`
concern them, and each fix had needed another.

## The rule

A leader commits, and has a lease, only within a 5 s lease from the tiebreaker or from half of every site. A promotion
fences one of those, and waits. `src/consensus/site_lease.cpp` begins with the invariant.

| Option | Verdict |
|---|---|
| A lease from the standby alone | Its loss would stop the main site. |
| An arbiter as the only third place | It needs the whole log, and so a good link and a guarded disk. It counts, but isn't required. |
| A tiebreaker with a protocol of its own | It would need its own identity, passwords, revocations and upgrades. As a member that is sent no entries, it has them all. |
| Keeping only the epoch there | Too little. A standby that was removed unawares must hear of it from somebody, so it keeps the membership too. |
| A lease of 10 s | A promotion must outlast the site lease and then a session's, so it would take 21 s. With 5 s it takes 16, where it took 11. Counting from the last grant would hide that in a real disaster, but needs a clock reading from each grantor. |
| Refusing to elect without the lease | Then the last resort would need an election of its own. A leader that is elected, and waits, can log it as one entry, and loses nothing. |

## Old and empty disks

The first design let a leader vouch for a rebooted tiebreaker as for any server. Then a cut-off old site vouches for one
that has lost its fence, and gets its lease. So vouching for another place needs a lease that was granted after that
server started. That works because heirs are fenced before the tiebreaker.

Being *verified* looked like the right test of a grantor's memory, and isn't. An election after the main site's power cut
bars every process, though the standby has forgotten nothing. So it is a flag of its own, which the witness carries over a
restart. The witness has no field for a fence, so a fence raises the term instead.

After a power cut everywhere nobody is sure. Then all three places must answer, which trusts that at most one has lost a
fence.

The cost: with the standby dead, a reboot of the tiebreaker stops the main site until the last resort. No disk can show
that it wasn't fenced and then put back. Dropping a silent standby from the grantors after 30 s would avoid it, but then a
standby that was cut off for a minute before a fire couldn't be promoted. That was [later accepted](bugs/tiebreaker-reboot-stops-sound-site.md). A promoted
site does drop the old one, which has missed the promotion anyway.

## Changing the grantors

Deriving them from the members failed on paper: a leader within its last lease could remove the standby, need nobody, and
serve beside it. So they are a field of the membership, and change in two entries. That field also makes the upgrade free.
Until a tiebreaker has caught up it is empty, and a promotion needs the old site or the last resort.

## Without a tiebreaker

At first a leader without grantors needed nobody. So just after an upgrade, an old site that restarted alone after the last
resort served beside the new one, which 0.9.0 had prevented.

| Option | Verdict |
|---|---|
| Confirming format 8 demands a tiebreaker | 0.9.0 can't read that role, so none can be added earlier. And the hole stays open until the confirmation, and after a last resort has dropped the grantors. |
| Refuse the last resort without a tiebreaker | A fire during the upgrade would need a restore. |
| A lease from the standby alone | Its loss would stop the main site, and servers of 0.9.0 grant none. |
| **One answer from the standby, unless some server has run all along** | A promotion fences each server, or finds it off. So one that has run since a leader served has missed none. It stores nothing, and holds in both formats. |

The witness can't carry that flag, since "off" may mean only that the process was stopped. An heir that has lost its disk
doesn't count. `NoTiebreaker.*` has the stories, and `restart_without_standby` is the planted bug.

## A swap whose link breaks

For one round trip of a swap, each site has half of the votes.

| Option | Verdict |
|---|---|
| A vote for the tiebreaker during the swap | It can know of an entry that only one site has, so each step must leave the leader's side a quorum. It also touches every rule about disks and quorums. |
| A promotion by itself | It ends every session, and takes 16 s. |
| **Raft's messages go through the tiebreaker** | Raft already bears repeats and reordering, so no rule changes. It lasts only while a log is in a swap and the direct link is silent. |

At first an arbiter carried nothing, for no reason but that the code asked for the role. With the link cut at four or five votes,
10 of 20 swaps stayed unfinished. None does now.

## What is left

- The last resort rests on the operator's word. After it, a fence from an earlier promotion that never finished can still
  stop the site, until `larch promote --site` is run for it.
- No copy of a store goes through the tiebreaker. So a swap can still stop, if a new voter falls behind the kept log just as
  the link breaks. One of 200 seeds did that, with no log kept at all.
- Two places that both lose their disks, or get old ones, can forget a promotion.

The older scripts for sites were run from copies that add a tiebreaker to each layout with two sites, and use
`promote --site main` in place of `site resume`. One promotes a server that was removed, which now needs `--last-resort`.
