"""The packages run the main job, away from the checkout."""

import shutil
import subprocess
from pathlib import Path

import pytest

import cluster as harness
from load import SMALL_CLINIC


@pytest.mark.parametrize("generator", ["DEB", "TGZ"])
def test_a_package_runs_the_clinic(generator, folder, make_cluster, monkeypatch):
    recipe = Path(harness.LARCH).parent / "CPackConfig.cmake"
    subprocess.run(["cpack", "--config", recipe, "-G", generator, "-B", folder], check=True)
    prefix = folder / "usr"
    prefix.mkdir()
    if generator == "DEB":
        subprocess.run(["dpkg-deb", "--extract", *folder.glob("*.deb"), folder], check=True)
    else:
        subprocess.run(["tar", "-xf", *folder.glob("*.tar.gz"), "--strip-components=1"], cwd=prefix,
                       check=True)
    for shipped in ("lib/systemd/system/larch-server@.service", "lib/systemd/system/larch-agent.service",
                    "include/larch.h", "share/larch/alerts.yml"):
        assert (prefix / shipped).is_file()

    monkeypatch.setattr(harness, "LARCH", str(prefix / "bin" / "larch"))
    monkeypatch.chdir(folder)
    shutil.copy(prefix / "share" / "larch" / "larch.toml", "example.toml")
    assert "server-3.pem" in harness.larch("init", "--config", "example.toml").stdout
    assert "checks passed" in make_cluster().client("bench", "clinic", *SMALL_CLINIC, "--seconds", 2)
