# Beside another GT.CM server, a `LOCK` of several names took none of its local ones

**Found by** asking a second process which names were held, after each of a series of lists over Larch, a local file and a server. `$TEST` said 1, so two processes held one name.

**Cause.** To see whether a list reaches both Larch and a server, the library rehearses an unlock with the count of local names set to 0, and then gives the names again.
The engine marks each name that it is given, and clears only as many marks as that count. A marked name is taken for a repeat and isn't counted, in that command and in every later one.

**Fix.** After the rehearsal the local names are locked and unlocked once, with no wait, which clears the marks and changes no count.

**Test.** `test_another_server_costs_a_list_none_of_its_local_names`.
