"""The packages run the main job, away from the checkout."""

import configparser
import os
import re
import shutil
import subprocess
import tarfile
from pathlib import Path

import pytest

import cluster as harness
from load import SMALL_CLINIC


@pytest.mark.parametrize("generator", ["DEB", "TGZ"])
def test_a_package_runs_the_clinic(generator, folder, make_cluster, monkeypatch):
    recipe = Path(harness.LARCH).parent / "CPackConfig.cmake"
    if os.geteuid() == 0:  # What is packed here then has another group, as an ordinary builder's files have.
        os.chown(folder, 0, 1000)
        folder.chmod(0o2700)
    subprocess.run(["cpack", "--config", recipe, "-G", generator, "-B", folder], check=True, umask=0)
    prefix = folder / "usr"
    prefix.mkdir()
    if generator == "DEB":
        tarball = folder / "data.tar"
        tarball.write_bytes(subprocess.check_output(["dpkg-deb", "--fsys-tarfile", *folder.glob("*.deb")]))
        subprocess.run(["dpkg-deb", "--extract", *folder.glob("*.deb"), folder], check=True)
    else:
        [tarball] = folder.glob("*.tar.gz")
        subprocess.run(["tar", "-xf", tarball, "--strip-components=1"], cwd=prefix, check=True)
    with tarfile.open(tarball) as members:
        assert not [member.name for member in members
                    if member.uid or member.gid or (member.mode & 0o022 and not member.issym())]
    for shipped in ("lib/systemd/system/larch-server@.service", "lib/systemd/system/larch-agent.service",
                    "include/larch.h", "share/larch/alerts.yml", "share/larch/dashboard.json"):
        assert (prefix / shipped).is_file()

    monkeypatch.setattr(harness, "LARCH", str(prefix / "bin" / "larch"))
    monkeypatch.chdir(folder)
    shutil.copy(prefix / "share" / "larch" / "larch.toml", "example.toml")
    assert "server-3.pem" in harness.larch("init", "--config", "example.toml").stdout
    cluster = make_cluster()
    clinic = ["bench", "clinic", *map(str, SMALL_CLINIC), "--seconds", "2"]
    assert "checks passed" in cluster.client(*clinic)
    exports = cluster.client("gtm-env", "--agent", cluster.agents[0].socket, folder / "gtm")
    assert str(harness.ROOT) not in exports
    assert "checks passed" in subprocess.check_output(
        ["sh", "-c", f'{exports}\nexec "$@"', "sh", harness.LARCH, *clinic, "--mumps"], text=True)


def test_systemd_lets_a_servers_stop_outlast_the_listing_of_a_huge_merge():
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(harness.ROOT / "packaging/larch-server@.service")
    minutes = re.fullmatch(r"(\d+)min", unit["Service"].get("TimeoutStopSec", "90s"))
    assert minutes and int(minutes[1]) >= 30


@pytest.mark.parametrize("name", ["larch-server@", "larch-archive"])
def test_systemd_lets_a_service_keep_its_notes_and_stay_stopped_at_lost_writes(name):
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(harness.ROOT / f"packaging/{name}.service")
    assert unit["Service"].get("ReadWritePaths") == "-/etc/larch/certs"
    assert unit["Service"].get("RestartPreventExitStatus") == "65"


def test_preparing_a_machine_gives_larch_a_disk_that_is_mounted_already(folder):
    (folder / "var/lib/larch").mkdir(parents=True)
    for stand_in in ("getent", "install", "ldconfig", "systemctl"):
        (folder / stand_in).symlink_to("/bin/echo")
    done = subprocess.run(["/bin/sh", harness.ROOT / "packaging/debian/postinst"], check=True, text=True,
                          env={"PATH": str(folder), "DPKG_ROOT": str(folder)}, capture_output=True)
    assert f"-o larch -g larch -m 700 {folder}/var/lib/larch" in done.stdout


def test_the_nightly_backup_finds_the_program_of_either_package():
    manual = (harness.ROOT / "docs/install.md").read_text()
    table = re.search(r"/etc/cron.d/larch.*?```text\n(.*?)```", manual, re.DOTALL)[1]
    path = re.findall(r"^PATH=(.*)", table, re.MULTILINE) or ["/usr/bin:/bin"]  # That is cron's own.
    assert {"/usr/bin", "/usr/local/bin"} <= set(path[0].split(":"))
