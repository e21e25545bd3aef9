# Prometheus rules for one cluster, scraped as the jobs larch-server and larch-agent.
groups:
  - name: larch
    interval: 5s # Whatever the global evaluation_interval, which is a minute by default.
    rules:
      - alert: LarchNoLeader
        expr: absent(larch_is_leader == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No server leads, so every request waits. Run `larch status`.

      # The log grows several times a second even when idle, so a voter that is away stops this index.
      - alert: LarchRedundancyLost
        expr: changes(larch_slowest_voter_index[1m]) == 0 and larch_is_leader == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A voter is not taking writes. Run `larch status`.

      - alert: LarchTooFewVoters
        expr: larch_voters < 3 and larch_is_leader == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The cluster stops if any server does. Add one with `larch member add`.

      - alert: LarchReplicaLags
        expr: scalar(max(larch_commit_index)) - larch_applied_index > 500000 unless larch_is_arbiter == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is far behind the leader."

      - alert: LarchStandbyBehind
        expr: larch_replica_lag_ms > 1000 and larch_is_leader == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A replica lacks over a second of writes, which the loss of the voters' site would lose. Run `larch status`.

      # With voters at two sites, a leader commits nothing while it reaches only its own.
      - alert: LarchNothingCommits
        expr: changes(larch_commit_index[1m]) == 0 and larch_is_leader == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: There is a leader, but every write waits. Run `larch status`.

      - alert: LarchProcessUnhealthy
        expr: larch_healthy == 0 or up{job=~"larch-server|larch-agent"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, or its /health says what is wrong."

      # A few long reports would decide the p99 of a quiet night, so these two need a wait a second.
      - alert: LarchUsersWait
        expr: >
          histogram_quantile(0.99, sum by (le) (rate(larch_input_wait_seconds_bucket[5m]))) > 1
          and sum(rate(larch_input_wait_seconds_count[5m])) >= 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: One input of M users in a hundred waits over a second for its answer. `larch top` shows for what.

      - alert: LarchCommitsSlow
        expr: >
          histogram_quantile(0.99, sum by (le) (rate(larch_commit_wait_seconds_bucket[5m]))) > 0.1
          and sum(rate(larch_commit_wait_seconds_count[5m])) >= 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: One commit in a hundred takes over 100 ms. Run `larch status` and `larch top`.

      - alert: LarchLockHeldTooLong
        expr: larch_oldest_lock_ms > 30 * 60 * 1000 and larch_is_leader == 1
        labels: {severity: warning}
        annotations:
          summary: A lock has been held for over 30 minutes. `larch locks` shows by whom.

      - alert: LarchSessionsExpiring
        expr: sum(increase(larch_expiries_total[5m])) > 10
        labels: {severity: warning}
        annotations:
          summary: Sessions are ending by expiry. Clients are dying, or can't reach the cluster.

      - alert: LarchLeaderStarved
        expr: rate(larch_stolen_seconds_total[2m]) > 0.5 and larch_is_leader == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The host of {{ $labels.instance }} keeps the leader's cores waiting. See the runbook on a busy host."

      - alert: LarchDiskFilling
        expr: >
          larch_disk_free_bytes + larch_kept_log_bytes + larch_kept_changes_bytes < 0.15 * larch_disk_size_bytes
          or predict_linear((larch_disk_free_bytes + larch_kept_log_bytes + larch_kept_changes_bytes)[6h:1m], 24 * 3600) < 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is filling. Writes are refused when only the reserve is left."

      - alert: LarchTooLittleMemory
        expr: larch_store_memory_needed_bytes > larch_store_memory_limit_bytes
        labels: {severity: warning}
        annotations:
          summary: "The store of {{ $labels.instance }} has outgrown its memory, so cold reads are slow. Raise `memory`."

      - alert: LarchDiskRotting
        expr: increase(larch_blocks_mended_total[1h]) + increase(larch_kept_log_damaged_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} had bad blocks. Nothing was lost. If it happens again, replace it."

      - alert: LarchScrubStopped
        expr: increase(larch_scrub_passes_total[3d]) == 0 and larch_scrub_passes_total offset 3d >= 0
        labels: {severity: warning}
        annotations:
          summary: "Nothing looks for bad blocks on {{ $labels.instance }}. Is there a file pause-scrub in its data folder?"

      - alert: LarchArchiveBehind
        expr: larch_archive_age_ms > 30 * 1000 and larch_is_leader == 1
        labels: {severity: critical}
        annotations:
          summary: The log's archive has fallen behind, and will have a gap if it stays so. Check `larch backup --follow`.

      - alert: LarchNoArchive
        expr: larch_archives == 0 and larch_is_leader == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Nothing archives the log, so a mistake can be undone only as of a backup. Run `larch backup --follow`.

      - alert: LarchReadsUnrecorded
        expr: larch_audited_subtrees < scalar(max(larch_audited_subtrees))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} notes fewer charts than another agent. Give it the same [audit], and restart it."

      - alert: LarchBackupOld
        expr: time() - max(larch_backup_timestamp_seconds) > 36 * 3600
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: No backup that began in the last 36 hours has finished. Run `larch backup`.

      - alert: LarchTableFilling
        expr: >
          max by (table) (label_replace({__name__=~"larch_.+_table_percent"},
          "table", "$1", "__name__", "larch_(.+)_table_percent")) >= 80
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The {{ $labels.table }} table is {{ $value }}% full. When it is full, requests that need it fail or wait."

      - alert: LarchCertificateEnding
        expr: larch_certificate_expiry_timestamp_seconds - time() < 30 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends within 30 days. Run `larch init --renew`."
