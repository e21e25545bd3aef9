# A torn MANIFEST made servers discard all their data

**Found by** the tester of the recorded history.

**How it showed.** A power cut left one sector of a flush's unsynced record unwritten. Replicas flush together, so two or three servers set their stores and their sound logs aside, and no leader could be elected.

**Cause.** RocksDB forgives a MANIFEST only if it is cut short, or is zeros from a record's start. We took its `Corruption` for damage.

**Fix.** Before the store opens, `cut_torn_manifest` finds the first bad record. The records before it are a state that the store once had. If all that state's tables exist and the log reaches back to it, nothing can be missing, whatever
spoilt the record, so the file is cut there. Otherwise it is damage, as before. The state is tried read-only in a folder of links, since a real opening would delete the newer tables, which `damaged/` should keep.
Checkpoints and backups are synced before they count, and get no such mercy.

**Rejected.** The log's rule, that no good record may follow: one sync can cover several records, and any of their sectors may be the lost one. Asking for zeros: an unwritten sector may hold old bytes.

**The other files,** by reading. `identity`, `acts`, backups' manifests, the archive's head and RocksDB's `CURRENT` are synced under another name and then renamed. The vote is in the log's frames. A witness is void after a reboot. The archive ignores
what lies beyond its head. RocksDB's `OPTIONS` is never read, its write-ahead log is empty, and a table is synced before the MANIFEST names it.

**Tests.** `TornManifest.*`. The tear is made by hand; no real file system was shown to make it.

**Cost.** A start reads the MANIFEST twice. We depend on RocksDB's record format and on one more internal name, its CRC.
