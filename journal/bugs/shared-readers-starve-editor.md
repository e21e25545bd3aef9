# Readers that share a session starve another session's editor

**Found by** a tester of the clients.

**How it showed.** Twelve tasks took turns at a shared lock, 20 ms each. An editor in another session timed out after 15 s, while 7,500 later locks were granted.

**Cause.** A task joins its session's shared lock in the client, so the cluster's count never falls to zero. To send the call would not help, since a session that has a name passes its queue.

**Fix.** None yet. To shut out new readers after some time would make one long reader stall the others, and deadlock one that awaits its child. To shut them out only briefly helps only short readers. The leader has to tell the session that somebody waits, which is a new message.

**Test.** The expected failure `test_readers_that_relieve_each_other_let_another_sessions_editor_in`, in `tests/process/clients/test_shared_sessions.py`.
