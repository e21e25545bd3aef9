# Loading an extract made good scratch nodes unreadable

**Found by** the tester of the manual's warnings.

**How it showed.** The extract was taken while their job lived. After the load, M said that they were lost.

**Cause.** The extract held the job's marker, and M refused every read below a marker.

**Fix.** [Every node now lives in Larch](../scratch-globals.md#private-nodes-removed). New extracts have no markers, and M reads any value that is there beside an old one.

**Tests.** `test_an_old_marker_hides_no_value_that_is_there`.

**Cost.** That of removing private nodes.

**Left.** Beside a marker from an old extract, `$ORDER` and `$DATA` raise `INVALID` until the marker is killed. A load could drop markers, but then nodes that really were lost would seem absent. Nor does the first node's presence prove anything, since a halt could move just some.
