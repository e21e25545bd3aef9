"""A collector of logs stops reading, as a container's runtime may."""

import fcntl
import os
import subprocess
from pathlib import Path

from cluster import LARCH, Cluster, wait_for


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


def full_pipe_that_does_not_block():
    reader, writer = os.pipe()
    os.set_blocking(writer, False)
    os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
    return open(reader, "rb"), open(writer, "wb")


def test_a_log_that_does_not_block_loses_no_line(cluster, folder):
    reader, writer = full_pipe_that_does_not_block()
    agent = cluster.agents[0]
    agent.stop()
    with reader, writer, subprocess.Popen(agent.argv, stderr=writer) as process:
        writer.close()
        wait_for(agent.is_listening)
        assert cluster.client("incr", "^N") == "1"
        reader.read(fcntl.fcntl(reader, fcntl.F_GETPIPE_SZ))
        process.terminate()
        assert b"is listening" in reader.read()


def test_nor_does_a_commands_output(cluster):
    nodes = "".join(f'^A({number})="{"x" * 1000}"\n' for number in range(2000))
    cluster.client("load", "-", input=nodes)
    reader, writer = full_pipe_that_does_not_block()
    process = subprocess.Popen([LARCH, "extract"], stdout=writer, env=cluster.environment())
    with reader, writer, process:
        writer.close()
        assert reader.read().endswith(nodes.encode()) and process.wait() == 0


def test_nor_does_its_input(cluster):
    reader, writer = os.pipe()
    os.set_blocking(reader, False)
    with subprocess.Popen([LARCH, "shell"], stdin=reader, env=cluster.environment()) as shell:
        with open(reader), open(writer, "w") as lines:
            for number in 1, 2:
                print(f"set ^A({number})=1", file=lines, flush=True)
                wait_for(lambda: cluster.client("data", f"^A({number})") == "1", what="the line")
        assert shell.wait() == 0
