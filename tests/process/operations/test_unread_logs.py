"""A collector of logs stops reading, as a container's runtime may."""

import fcntl
import os
from pathlib import Path

from cluster import Cluster, wait_for


def test_servers_and_agents_go_on_while_nobody_reads_their_logs(cluster: Cluster, folder: Path) -> None:
    pipe = folder / "pipe"
    os.mkfifo(pipe)
    reader = os.open(pipe, os.O_RDWR | os.O_NONBLOCK)
    everyone = [*cluster.servers.values(), *cluster.agents]
    for process in everyone:
        process.stop()
    os.write(reader, bytes(fcntl.fcntl(reader, fcntl.F_GETPIPE_SZ)))
    for process in everyone:
        kept, process.log = process.log, pipe
        process.start()
        process.log = kept

    cluster.admin("status", "--wait", 60, "--all")
    cluster.admin("member", "transfer", cluster.followers()[0].id)
    assert cluster.client("incr", "^N") == "1"

    def has_a_line() -> bool:
        try:
            return b"is listening" in os.read(reader, 1 << 20)
        except BlockingIOError:
            return False
    wait_for(has_a_line, what="the lines that waited")
    os.close(reader)
