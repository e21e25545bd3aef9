# `gtm-follow` skipped updates of a working site

**Found by** the tester of moving in and disks.

**How it showed.** Beside a site with before-image journals, `--to-end` exited 0 and the cluster lacked 3 of 148,773
nodes.

**Cause.** GT.M pads each write with old bytes of its buffer. An old block image there was passed unchecked, and the
reader then read on from its end. If the site had since written records over it, and one began just there, those before
were skipped.

**Fix.** Once a sound record follows filler, all before it is final. So the reader then reads the start of each filler
again, and goes back unless they still lead to that record. That covers a read that is torn by the site's write, and an
end mark that was written over.

**Tests.** `RecordsThatReplaceOldPaddingAreNotSkipped`.

**Cost.** One read of four bytes for each block image. It wasn't timed.

**Not chosen.** Checking the fillers' checksums. YottaDB's source sums one kind of image in another way, and there was
no YottaDB to try it on.
