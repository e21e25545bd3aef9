"""A server that has refused new certificate files goes on with the old ones, for everything."""

import shutil

from archiving import restored
from cluster import wait_for


def test_a_rebuild_uses_the_certificate_that_the_server_kept(cluster, folder):
    cluster.client("set", "^A", 1)
    cluster.admin("backup", folder / "backups")
    cluster.stop()
    with restored(folder / "backups", folder / "new") as new:  # Its log can't fill an empty server.
        for server in new.servers.values():
            server.stop()
        empty = new.servers[3]
        shutil.rmtree(empty.data)
        empty.start()
        wait_for(lambda: new.status()["servers"][2]["reachable"], what="the empty server")
        (new.folder / "certs" / "server-3.pem").unlink()
        new.servers[1].start()
        new.servers[2].start()
        wait_for(lambda: not empty.running or new.status()["servers"][2]["verified"], what="the rebuild")
        assert empty.running
        assert "rebuilding this server" in empty.log.read_text()
