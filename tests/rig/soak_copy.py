"""The soak's copy of the database, which the feed keeps in SQLite. To save disk, a value is its checksum.

    soak_copy.py follow FILE SOCKET    may be killed at any instant
    soak_copy.py finish FILE SOCKET    takes the last changes, and prints the copy's digest
    soak_copy.py digest SOCKET         prints a database's
"""

import hashlib
import sqlite3
import sys
import time
import zlib

import larch


def key_of(ref):
    return "".join(f"{part}\0" for part in ref).encode(errors="surrogateescape")


def print_digest(nodes):
    """It is the same in any order."""
    count = total = 0
    for key, checksum in nodes:
        count += 1
        total += int.from_bytes(hashlib.blake2b(b"%s%d" % (key, checksum), digest_size=12).digest(), "big")
    print(f"{count} nodes, digest {total:x}")


def commit(copy, position):
    copy.execute("update place set position = ?", (position, ))
    copy.commit()
    return time.monotonic()


def keep(file, socket, follow=True):
    copy = sqlite3.connect(file)
    copy.executescript("""
        pragma journal_mode = wal; pragma synchronous = off; pragma cache_size = -65536;
        create table if not exists nodes (key blob primary key, checksum) without rowid;
        create table if not exists place as select '' as position;""")
    position, = copy.execute("select position from place").fetchone()
    feed = larch.changes(after=position or None, follow=follow, socket=socket, timeout=None)
    committed = 0
    for change in feed:
        assert change.position > position, f"{change} came after {position}"
        position, key = change.position, key_of(change.ref)
        if change.op == "set":
            copy.execute("replace into nodes values (?, ?)", (key, zlib.crc32(change.value)))
        elif change.op == "zkill":
            copy.execute("delete from nodes where key = ?", (key, ))
        else:
            copy.execute("delete from nodes where key >= ? and key < ?", (key, key[:-1] + b"\1"))
        if time.monotonic() > committed + 2:
            committed = commit(copy, position)
    commit(copy, position)
    return copy


def finish(file, socket):
    print_digest(keep(file, socket, follow=False).execute("select key, checksum from nodes"))


def digest(socket):
    def nodes(db):
        name = "%"
        while name:
            yield from ((key_of(ref), zlib.crc32(value)) for ref, value in db.walk((name, )))
            name = db.order((name, ))

    with larch.connect(socket, timeout=120) as db:
        print_digest(nodes(db))


if __name__ == "__main__":
    {"follow": keep, "finish": finish, "digest": digest}[sys.argv[1]](*sys.argv[2:])
