"""A real PostgreSQL in a folder, with the wrapper's package unpacked there, and no port."""

import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

from cluster import LARCH, wait_for

PROGRAMS = Path("/usr/lib/postgresql/15/bin")
PACKAGE = Path(LARCH).parent / "postgresql-15-larch.deb"
# It refuses to run as root.
OWNER = {"user": "postgres", "group": "postgres", "extra_groups": []} if os.geteuid() == 0 else {}


def open_to_postgres(agent):
    """As the group `larch` does on a real machine. The agent's folders must be the test's own."""
    socket = Path(agent.socket)
    socket.chmod(0o666)
    for folder in socket.parents:
        folder.chmod(folder.stat().st_mode | 0o011)
        if folder.parent == Path(tempfile.gettempdir()):
            return agent.socket
    raise AssertionError(f"{socket} is not in a scratch folder")


class Postgres:
    def __enter__(self):
        self.folder = Path(tempfile.mkdtemp(prefix="larch-test-"))
        self.log = self.folder / "postgres.log"
        subprocess.run(["dpkg-deb", "--extract", PACKAGE, self.folder / "root"], check=True)
        if OWNER:
            shutil.chown(self.folder, "postgres")
        self.environment = {
            **{name: value for name, value in os.environ.items() if not name.startswith("PG")},
            "PGHOST": str(self.folder), "PGUSER": "postgres", "PGCLIENTENCODING": "UTF8", "LC_ALL": "C",
            "PSQLRC": os.devnull,
        }
        running = {"cwd": self.folder, "env": self.environment, **OWNER}
        subprocess.run([PROGRAMS / "initdb", "--no-sync", "-U", "postgres", "-E", "UTF8", "-A", "trust",
                        "data"], check=True, stdout=subprocess.DEVNULL, **running)
        with self.log.open("w") as log:
            # Debian's `extension_destdir` finds an extension that is not installed.
            self._server = subprocess.Popen(
                [PROGRAMS / "postgres", "-D", "data", "-k", self.folder, "-h", "", "-F",
                 f"--extension_destdir={self.folder}/root"], stdout=log, stderr=log, **running)
        wait_for(lambda: self.run("SELECT").returncode == 0, what="PostgreSQL")
        return self

    def __exit__(self, *failure):
        self._server.send_signal(signal.SIGINT)
        self._server.wait(60)
        log = self.log.read_text(errors="replace")
        shutil.rmtree(self.folder)
        assert "terminated by signal" not in log and "broken invariant" not in log, log[-5000:]

    def psql(self, *options):
        return [PROGRAMS / "psql", "-qAt", "-P", "null=NULL", "-v", "VERBOSITY=verbose", *options]

    def run(self, script):
        return subprocess.run(self.psql("-v", "ON_ERROR_STOP=1"), input=script, env=self.environment,
                              capture_output=True, encoding="utf-8", timeout=300)

    def __call__(self, script):
        """The lines that it prints, with | between columns."""
        done = self.run(script)
        assert done.returncode == 0, done.stderr
        return done.stdout.splitlines()

    def error(self, script):
        done = self.run(script)
        assert done.returncode == 3, done.stdout + done.stderr
        return done.stderr
