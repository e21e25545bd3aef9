#!/usr/bin/env python3
"""What 0.5.0.tar.xz holds, and how to make it: LARCH_BINARY=path/to/that/release's/larch released.py"""

import asyncio
import contextlib
import json
import re
import shutil
import subprocess
import sys
import tarfile
import tempfile
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

import cluster as harness  # noqa: E402
from load import lock_holder  # noqa: E402

FIXTURE = Path(__file__).with_name("0.5.0.tar.xz")
FIRST_PORT = 19401  # The log names the members' addresses.
MERGED = 30_000  # Nodes, of which a step copies 512.
JOBS, POPPED = 500, 400
LOGGED = """\
set ^E(1)=$incr(^N),^E(2)=$incr(^N,2.5),^E(3)="a^b^c",$piece(^E(3),"^",2)="x",$extract(^E(3),1)="z"
set ^E(4)=4,^E(4,1)=41,^E(5,1)=51 zkill ^E(4) kill ^E(5) merge ^E(6)=^E(4) lock +^E lock -^E
"""


def nodes(name, numbers):
    return [f'^{name}({number})="v"' for number in numbers]


def tree():
    """As `larch extract` gives it, once the merge is done."""
    return [*nodes("A", range(MERGED)), *nodes("B", range(MERGED)),
            '^E(1)="1"', '^E(2)="3.5"', '^E(3)="z^x^c"', '^E(4,1)="41"', '^E(6,1)="41"',
            *nodes("K", [7]), '^N="3.5"', *nodes("Q", range(POPPED, JOBS))]


def configured(folder, listen_from=FIRST_PORT):
    cluster = harness.Cluster(folder / "cluster")
    cluster.folder.mkdir(exist_ok=True)
    cluster.config.write_text('certificates = "certs"\n' + "".join(
        f'[[server]]\nid = {n + 1}\naddress = "127.0.0.1:{FIRST_PORT + n}"\n'
        f'listen = "127.0.0.1:{listen_from + n}"\ndata = "server-{n + 1}"\n' for n in range(3)))
    harness.larch("init", "--config", cluster.config)
    return cluster


async def relay_slowly():
    """Servers use escrow, and so log deposits, only if they are far apart."""
    async def pump(reader, writer):
        while data := await reader.read(1 << 20):
            await asyncio.sleep(0.005)
            writer.write(data)
        writer.close()

    async def connect(reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            far = await asyncio.open_connection("127.0.0.1", writer.get_extra_info("sockname")[1] + 10)
            await asyncio.gather(pump(reader, far[1]), pump(far[0], writer))

    listeners = [await asyncio.start_server(connect, "127.0.0.1", FIRST_PORT + n) for n in range(3)]
    await listeners[0].serve_forever()


def make(folder, cleanup):
    threading.Thread(target=asyncio.run, args=[relay_slowly()], daemon=True).start()
    cluster = configured(folder, listen_from=FIRST_PORT + 10)
    harness.larch("init", "--config", cluster.config, "--id", 1, 2, 3)
    cleanup.callback(cluster.stop)
    cluster.start()
    harness.wait_for(lambda: all(each["counters"]["format"] == 3 for each in cluster.status()["servers"]))
    loaded = nodes("A", range(MERGED)) + nodes("K", range(2000)) + nodes("Q", range(JOBS))
    cluster.client("load", "-", input="\n".join(["label", "05-JAN-2027 12:00:00 ZWR", *loaded, ""]))
    cluster.client("shell", input="".join(f"kill ^Q({job})\n" for job in range(POPPED)))
    holder, _ = cleanup.enter_context(lock_holder(cluster, "^L(1),+^L(1)"))
    cleanup.enter_context(lock_holder(cluster, "^L"))
    cluster.client("shell", input='kill ^K set ^K(7)="v"\n' + LOGGED)

    # Only the backup flushes a store. So the leader's ends in mid-merge, and the others have only a log.
    leader, followers = cluster.leader(), cluster.followers()
    before = cluster.status()["servers"][leader.id - 1]["applied_index"]
    print('merge ^B=^A write "merged",!', file=holder.stdin, flush=True)
    assert holder.stdout.readline() == "merged\n"
    for server in followers:
        server.pause()
    report = cluster.admin("backup", folder / "backups", "--allow-stale", "--server", leader.id).stdout
    assert int(re.search(r"entry (\d+)", report)[1]) - before < MERGED // 512, "the merge ended: try again"
    for server in cluster.servers.values():
        server.kill()
    cluster.stop()
    assert any("format 2" in (each.data / "identity").read_text() for each in cluster.servers.values())
    pack(FIXTURE, cluster, {"holder": holder.pid})


def pack(fixture, cluster, facts):
    """A stopped cluster's data folders, and the backups beside it."""
    folder = cluster.folder.parent
    kept = folder / "kept"
    for server in cluster.servers.values():
        shutil.copytree(server.data, kept / "cluster" / server.data.name,
                        ignore=shutil.ignore_patterns("spare", "retired", "LOG*", "OPTIONS-*"))
    shutil.copy(cluster.folder / "certs" / "ca.pem", kept)  # For the cluster's id. No key is kept.
    shutil.move(folder / "backups", kept)
    (kept / "facts.json").write_text(json.dumps(facts))
    subprocess.run(["tar", "-cJf", fixture, "-C", kept, "--numeric-owner", "."], check=True)


def unpack(fixture, folder):
    with tarfile.open(fixture) as archive:
        archive.extractall(folder)
    return json.loads((folder / "facts.json").read_text())


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="larch-") as scratch, contextlib.ExitStack() as stack:
        make(Path(scratch), stack)
