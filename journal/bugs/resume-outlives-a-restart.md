# An old question of `site resume` let both sites serve

**Found by** the second tester of the fixes to calling off.

**How it showed.** The command waited for its `yes` while the main site was switched off, the standby promoted, and the main site started again. After the `yes`, both served.

**Cause.** It acted on the survey from before its question.

**Fix.** It surveys and plans again after the answer, as `promote` does.

**Test.** `test_a_question_of_site_resume_that_waits_through_a_promotion_lets_no_second_site_serve`.

**Cost.** One more survey.
