#Formats that can grow

## The problem

Every release so far has raised the wire version, so an upgrade stopped every program. A review of 0.7.0 found why:

- A link demanded one equal version.
- `Request`, `Open`, `Ping`, `Cancel` and `Result` are both sent and stored. They had no length, so they could not gain a field. Each new need became a wrapper (`Fenced`, `Advised`, `Escrowed`), or a stolen bit (`Member`, `Membership`).
- An unknown command or status was a malformed frame, which closes an agent's link for all its clients.
- The lease table had no header, and the rings' size stood for their version.

Transactions, roles, sites and rights all change these types, so this came first.

## Options for the records

| Option | Cost | |
|---|---|---|
| Open structs on the wire, and frozen copies of the old ones for stored data, as the review advised | A second definition of six records, with conversions. One more byte each, and a copy whenever one passes 127 bytes. | Not built |
| One set of types, and a decoder with a mode for old data | Each container must say which mode it holds. A new leader's first entry mixes old deposits with new inputs, so the mark would be needed on every input. Rows would change bytes, and `verify` hashes them. | Not built |
| Protocol Buffers or FlatBuffers | The old decoder stays for ever beside it, and every type is written twice. | Not built |
| **A mark that no old encoder could write** | One comparison of two bytes for each such record read. No byte changes. | Chosen |

Every value starts with a number, and the encoder never writes zero as `80 00`. So those bytes can announce a block of added fields ahead of a record's first ones.
Nothing is written while the additions are zero, and the block ends with the last that is set. Three things follow:

- All stored data is already in the new format. No migration, and no fixture changed.
- Servers of two releases write the same bytes until a new field is used, so digests agree in a mixed cluster, and going back needs nothing.
- A record can be given the ability in the release that needs it, as far as old data goes. An empty `LARCH_ADDED_FIELDS()` is there for old *programs*, which must skip the block.

The price is one rule: such a record can't begin with another, or the reader would not know whose block it met. The compiler checks that.
It caught `Membership`, whose second run of fields starts with a `Member`. The entry and the snapshot's position that hold it can grow in its place.

## Unknown commands

An old agent can't pass on a command that it can't read, since it must know which cached keys that writes. Nor can it drop it, since a session's numbers have no gaps.
So it reads it as `UnknownCommand`, which is logged, uses up the number, and fails. A later release must give the same answer to its new commands until the state's format has been raised.

I first meant to add a status, `unsupported`. But every client would have to learn it, and no program can do anything with it that it can't with `invalid` and the message.

Reads got no stand-in. Each kind of read is handled in about a dozen places, and a new one can travel in a new field of `Reads`.

## Versions

I expected to send a range. One number is enough: both sides speak the lower, and only the newer side knows whether it still can, so that side refuses. The preamble keeps its eight bytes,
and 0.7.0 still recognises it and names the version.

## Next

[Rolling upgrades](rolling-upgrades.md) build on this.

## What each state format changed

Format 2 adds early grants: the `Fenced` input, which is an unlock with its heir's fencing number; and
the work of a term's first entry, which stops the timeouts of heirs and skips fencing numbers.

Format 3 allows escrow. A term's first entry may hold recovered requests, and a `set` of up to 4,096 bytes is no longer refused because its entry has
already written 32 MiB.

Formats 2 and 3 leave all that was stored before them as it is.

Format 4 adds:

- An entry forgets at most 1,024 ended sessions.
- An entry ends at most 256 lapsed sessions and 64 for each millisecond that it adds, up to 4,096. The others' leases last until a later entry.
- A session's first view gets `retry` while 8,192 are open. In earlier formats it fails once 1,024 are.
- The command `Batch`, for deferred writes, and the condition that a read still gives its answer.
- An increment drops the digits of a fraction as M does. In earlier formats it fails unless its sum is exact.
- Writes into a large merge go ahead (the `M` and `N` rows, and marks). In earlier formats they get `retry` until it is copied, and only eight run at once.
- The input `NoRoom`, which fails a request because the disks are nearly full, and the limit on what a group's conditions read.
- Notes.
- Escrow for more than sets and unlocks. No such request is refused because its entry is full, a `Fenced` input may hold a lock call, and a recovered lock
  call that can't be granted at once is skipped.

Format 5 adds:

- The input `Advised`: a request, what the leader found its conditions to be (unknown, holds, fails, or over a limit on reading), and whether the disks are nearly full.
- Running kills (the `k` row), the queue of refused requests (the `Q` rows), the limit of 8 jobs on one source, and the limits on what a group steps over and its updates read.
- A new session's row holds a digest of its secret (`I` in place of `i`).
- An entry whose term is over 500,000 beyond the last one's follows a forced election. After its inputs, it raises an older state to this format, dooms every session and ends their waits.
  It also takes the term for microseconds since 2025, and raises the last fencing number to 2^26 for each whole second from 2020 to then, or by 2^40 if that is no rise. The last session id rises to a 64th of that.
- A failed `Batch` dooms its session. In format 4 it ends the session and frees its locks at once.

Format 6 adds transactions and new rules for locks. A condition can no longer repeat a read, and a leader's findings are ignored. Their rules are frozen in `src/state/frozen/conditions.cpp`.

From format 6, the reply that opens a view also has its position.
