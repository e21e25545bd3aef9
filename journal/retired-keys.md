# Retiring a key

**The problem.** A removed server's certificate, installed as `admin.pem`, copied the whole database. All application machines shared one key, and nothing could be revoked.

## What a revocation names

| Option | Why not, or why |
|---|---|
| The serial number, as a CRL does | `init --renew` leaves the older certificates valid, and nobody keeps their serials. The stolen one is likely the older. |
| The name, and a time of issue | A machine could keep its name, but the answer would rest on the clocks of whoever issued and whoever revoked. |
| **The name, for good** | It covers every renewal and needs no clock. The replacement needs a new name. |

A misspelt name would report success and leave the key working, so the tool wants the certificate's file to exist, or `--unlisted`.

## Which servers to hear

"Only members" is right for copying files and relaying, and wrong for Raft. A new server knows no members, and one that was away may not know the present leader. Without any rule for Raft, though, a removed key could
pose as a leader and write itself into the membership. So:

- A certificate speaks only for its own id, and a dialled address must show the certificate of the member that lives there.
- A server with a leader hears only members.
- One without hears any server that it doesn't know to be removed. Removals are in the replicated state, and are flushed at once, since a restarted server can't replay its log before there is a leader.
- An id may be added again. A server that saw the removal and missed the return would then refuse its own leader for ever, so it asks the members that it knows to vouch. Forbidding the reuse of ids, as etcd does, is simpler,
  but would have broken `member remove` followed by `member add`.
- Waiting for a member to vouch was not enough. The simulator found a cluster that never came back: the only member that knew of the return had been removed since. One death can do the same.
  So the refusal now stands only while a quorum of the server's own voters denies the return, since a return that had committed would be in one of their logs. After 2 s without one, it hears the caller.
  The price is that a server cut off from a quorum hears a removed server's stolen key, which is why the runbook has such a key revoked as well.

That left a server removed before format 4, or never added, free to speak Raft to a leaderless server. [Passwords](bugs/k41-strangers-heard-without-a-quorum.md) have since replaced the vouching.

## A store that lags

A server first knew only the revocations that its own store had applied. Reading the code for where that is too late gave two ways to write after `larch revoke` had returned, and a scenario confirmed each.
An election goes by the log alone, so a new leader with a lagging store logged the revoked agent's requests. And a lagging keeper took its deposits, which the next leader replayed.
A lagging follower also went on serving a revoked operator, who can copy the store.

| Option | Why not, or why |
|---|---|
| A new leader attaches nobody until its store has caught up | No renewal would be logged meanwhile, so a slow store could cost every session its locks. It does nothing for keepers or operators. |
| Look for revocations in entries as they are logged | Every follower would decode every entry on its core thread, and one whose log lags would still not know. |
| Refuse at apply | The log would have to name each attachment's certificate, and a deposit has no attachment. |
| **Each hello between servers lists the revoked names** | A revocation is for good, so the lists only need joining. The hello goes ahead of any vote, and passes queued entries. |

We first had a server tell only what its own store listed, so that a lie could not spread. A scenario broke that: a leader that knew by hearsay handed over to a follower that had been cut off. Now a server passes on all that it knows,
and heeds a list only once its sender is a member or its leader. The relay still names the certificate to the leader, since a follower may pass on a request before it reads the hello.

Tools and rebuilds also believed any server's certificate at any address. They now want that of the server that they dialled.
Agents don't, because a replacement may have a new id at an address that they were given.

That left [an agent that dials a revoked server](bugs/k40-agent-believes-revoked-server.md), and [a power cut or a server that reaches no member](bugs/k42-revocation-forgotten.md).

## The operators' record

The server that is asked makes the record, not the tool, which a thief would simply change. A follower, or a server with no leader, keeps sending it until it sees it applied. Requests are recorded rather than outcomes,
since a change of members can finish after its tool has gone.

## The last resort

`force-verified ID` told the operator to choose by last index, which no command showed. The index alone is also the wrong test: Raft ranks logs by last term first. The command now ranks them itself, and forces the best first,
so that no election can be held without it.
