# Formats that can grow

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
