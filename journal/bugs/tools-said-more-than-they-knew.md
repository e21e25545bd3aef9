# Three operators' commands said more than they knew

| Command | Said | Now |
|---|---|---|
| `status` | That there was no leader, when no server would talk to it | Says that only if half the servers answer, and none follows one that did not |
| `restore`, `init --id` | That a server was formed, though its witness from an earlier cluster with the same certificates would mark the disk as bad | Refuse if that witness exists |
| `force-verified` | That a stand-in at a new address votes | Each server reports the members that it dials in vain. One that answers the tool elsewhere is not counted, and its proper address is named. |

Comparing the addresses alone would have refused a sound cluster behind address translation, at the worst moment. Asking only who is unreached would have refused one that had just started. So it takes both.

**Tests.** `Status.OnlyServersThatAnswerCanShowThatThereIsNoLeader`, `test_a_stand_in_at_another_address_is_not_counted`, and the ends of the first tests in `test_backup.py` and of `init` in `test_commands.py`.
