# Under the packaged service, `init --id` took a server that had run

**Found by** a tester of the operator's tools.

**How it showed.** A server got a new disk, and `larch init --id` formed it again.

**Cause.** One note of its run was on the lost disk. The other goes beside its certificate, which `ProtectSystem=full` made read-only.

**Fix.** The server's unit may write there, as the agent's and the archive's may.

**Tests.** `test_systemd_lets_a_service_keep_its_notes_and_stay_stopped_at_lost_writes`.
