# One certificate with a Latin-1 subscript broke the list of rights

**Found by** the tester of rights.

**How it showed.** While such an agent was connected, `larch rights` failed with an error of JSON.

**Cause.** The text of rights held the raw byte, and JSON must be UTF-8. The whole list was also one reply, which could pass a frame's limit.

**Fix.** `Rights::printable` writes such bytes as `$ZCH()`, for giving and for listing. The list comes in pages.

**Tests.** `test_rights_with_any_bytes_are_given_and_listed` and `test_the_list_of_rights_may_be_longer_than_a_page`. The latter checks the paging, and doesn't fill a frame.

**Cost.** None.
