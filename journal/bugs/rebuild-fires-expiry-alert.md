# A rebuilt server fired the alert about expiries

`expiries_total` was replicated state, so it read 0 at a start and then jumped to the cluster's whole history, which
Prometheus took for new expiries. It now counts those that applied while this process led, and the alert adds up the
servers. The replicated count is the gauge `expired_sessions`.
