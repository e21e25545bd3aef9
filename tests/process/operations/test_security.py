"""Only a certificate with the right role gets in, and bad bytes cost only their sender."""

import socket
import ssl
import struct

import pytest

from cluster import wait_for

pytestmark = pytest.mark.sanitized

PREAMBLE = b"LARCH\r\n\x04"


def frame(body):
    return struct.pack("<I", len(body)) + body


def admin_call(verb):
    return frame(bytes([23, len(verb) + 5, 1, len(verb)]) + verb.encode() + b"\x02{}")


ATTACH = frame(bytes([12, 1, 1]))
PEER_HELLO = frame(bytes([20, 1, 2]))


def connect(cluster, identity, version=ssl.TLSVersion.TLSv1_3):
    context = ssl.create_default_context(cafile=cluster.folder / "certs" / "ca.pem")
    context.check_hostname = False
    context.maximum_version = version
    if identity:
        context.load_cert_chain(identity)
    port = cluster.port + cluster.leader().id - 1
    return context.wrap_socket(socket.create_connection(("127.0.0.1", port), timeout=30))


def own(cluster, name):
    return cluster.folder / "certs" / f"{name}.pem"


def exchange(connection, data, until=None):
    """All that comes back before the connection closes, or before `until` has come."""
    received = b""
    with connection:
        connection.sendall(data)
        while (until is None or until not in received) and (more := connection.recv(65536)):
            received += more
    return received


def test_only_this_clusters_certificates_get_in(make_cluster):
    cluster, other = make_cluster(), make_cluster()
    call = PREAMBLE + admin_call("status")
    assert b'"role"' in exchange(connect(cluster, own(cluster, "admin")), call, until=b'"role"')

    for identity in (None, own(other, "admin"), own(other, "server-1")):
        with pytest.raises((ssl.SSLError, ConnectionError)):
            exchange(connect(cluster, identity), call)
    with pytest.raises((ssl.SSLError, ConnectionError)):
        connect(cluster, own(cluster, "admin"), ssl.TLSVersion.TLSv1_2)
    assert b"LARCH" not in exchange(socket.create_connection(("127.0.0.1", cluster.port), timeout=30), call)


def test_each_role_is_held_to_its_own_messages(cluster):
    for name, message in [("agent", admin_call("status")), ("agent", PEER_HELLO), ("admin", ATTACH),
                          ("admin", PEER_HELLO), ("server-2", admin_call("force_verified")),
                          ("server-2", ATTACH)]:
        assert b"does not permit" in exchange(connect(cluster, own(cluster, name)), PREAMBLE + message), name

    own(cluster, "admin").write_bytes(own(cluster, "agent").read_bytes())
    done = cluster.admin("status", check=False)
    assert done.returncode == 1 and "does not permit" in done.stdout


def test_malformed_frames_get_an_error_and_harm_nobody(cluster):
    def to_agent():
        connection = socket.socket(socket.AF_UNIX)
        connection.settimeout(30)
        connection.connect(cluster.agents[0].socket)
        return connection

    def to_leader():
        return connect(cluster, own(cluster, "agent"))

    cluster.client("set", "^N", "0")
    for connection in (to_agent, to_leader):
        with connection() as unfinished:
            unfinished.sendall(PREAMBLE + struct.pack("<I", 1 << 20) + b"\x03")
            for bad in (b"\xff" * 4, frame(b""), frame(b"\x80"), frame(b"\x03\x01"),
                        frame(b"\x0c\x01\x01\x01"), frame(b"\x0c" + b"\xff" * 20)):
                assert b"malformed frame" in exchange(connection(), PREAMBLE + bad), bad
            assert b"upgrade the older" in exchange(connection(), b"LARCH\r\n\x03")
            cluster.client("incr", "^N")
    assert cluster.client("get", "^N") == "2"
    assert all(process.running for process in [*cluster.agents, *cluster.servers.values()])
    wait_for(lambda: "version 3" in cluster.agents[0].log.read_text(), what="the agent's complaint")
