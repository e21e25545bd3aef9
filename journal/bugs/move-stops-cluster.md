# `member add` of a present id stopped the cluster for good

**Found by** the tester of power cuts and changes of members.

**How it showed.** With server 3 dead, id 2 was added at an empty machine's address. The leader hung up on the real server 2, and nothing could commit or undo that.

**Cause.** A change of address kept the vote, and had no check for a quorum.

**Fix.** It is refused unless the other voters make a [sound](status-wait-cut-off.md) quorum. The error names `member replace`.

**What failed.** A check in the leader alone. Server 3 had died only a moment before, and still counted. So the tool first asks every server itself, as for a removal.

**Test.** `Soundness.AVoterGetsANewAddressOnlyIfTheOthersCanGoOnWithoutIt`, and `test_moved_members.py` for the tool.

**Cost.** A cluster of two voters can change an address only by replacing the member.
