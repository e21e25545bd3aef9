# `larch load` dropped a first node that had something before its caret

**Found by** the tester of the native clients.

**How it showed.** A file with no header began with a form feed, a terminal's escape, a second BOM or `GTM>`. The load passed over the first node, and exited 0.

**Cause.** `resembles_node` looked only at the line's start, so the line was taken for a label.

**Fix.** A line also resembles a node if a reference and `=` follow anything, or a reference follows a prefix that is no word and has no space. With no date after it, that is an error.

**Test.** `Parser.AFirstNodeBehindAPromptOrAControlIsNotMistakenForAHeader`.

**Cost and limit.** An undated label such as `Global:^PAT` is refused. Words before a reference alone, as in `Backup of ^PAT(7)`, are still a label.
