# A transaction that built one value of 14 KB failed as `limit`

**Found by** the tester of the clients.

**How it showed.** 3,000 set pieces on one node were refused, and so were conditions on four values of 1 MB.

**Cause.** The servers count the whole value for each set piece, against 16 MiB. All conditions had to fit in one request.

**Fix.** `BlindSplices` counts that cost, and beyond 12 MiB reads the node and sets it. After eight splices it looks at each node's size, but not as a read of the transaction, so cheap ones still meet no conflict. Conditions beyond 1.25 MiB become reads of the stored value.

**Tests.** `test_set_pieces_fit_however_much_they_would_copy` and `test_conditions_may_be_on_more_than_one_request_holds`.

**Cost.** At first each look took a trip, so 500 set pieces took 1.59 s where 500 sets took 0.02. Now the looks travel together and only the commit waits for them: 0.05 s. Looking only after the servers had said `limit` would need no trip, but the unlocks travel with the commit, so it can't be sent again. What becomes a read can conflict. The servers' limit can still be met by an agent that may not read the node, or if others enlarge the values before the commit.
