# A replaced key opened later backups

**Found by** the manual, which admitted it, and a tester.

**How it showed.** The old key, with the two `folder-key` files of an earlier copy, extracted a diagnosis that was written after the change.

**Cause.** A change wrapped the same folder key anew.

**Fix.** A change draws a new folder key, which encrypts from then on. The earlier ones only decrypt. A running archive has nothing that the old key's holder lacks, so it now draws a key pair as it starts, and a change encrypts the new keys to that. Having it wait for its key file to change was simpler, but the manual lets it run on, and a key may come from a pipe.

A change that is cut short leaves more keys in one copy than in the other. The old key is then refused for anything but finishing it, since it would take the new files for damage.

**Tests.** `test_a_replaced_key_opens_nothing_later_even_with_the_folders_old_keys`, `test_a_change_of_key_that_was_cut_short_is_finished_by_either_key`. The test that changes each file of a folder passes over the archive's public key, which holds no data.

**What a new tester broke.** A check that ran through a change called the archive forged, an archive of 0.10.0 went on with the old key, and an interrupted mend left one copy short. A change is now refused while anything but a listening archive uses the folder, and the same key draws no new one. `test_a_key_is_not_changed_under_a_process_that_would_not_hear_of_it`, `test_a_mend_draws_no_key_so_either_copy_still_serves`.

**Cost.** Release 0.10.0 can't read a folder whose key this one has changed. A block under an earlier key is decrypted once for each later one.

**What remains.** Tables from before the change stay under their key. Whoever has that and can write to the folder can forge files.
