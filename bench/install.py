"""Gets the peers' programs, and builds of Larch, into one folder. Nothing is installed on the system."""

import os
import shutil
import tempfile
from pathlib import Path
from typing import Callable

from machines import BenchError, run

REPOSITORY = Path(__file__).resolve().parent.parent
ZOOKEEPER_PACKAGES = [
    "libzookeeper-java", "libdropwizard-metrics-java", "libsnappy-java", "libsnappy-jni", "libslf4j-java",
    "libcommons-io-java", "libnetty-java"
]


def once(folder: Path, fill: Callable[[], object]) -> Path:
    finished = folder.with_name(folder.name + ".done")
    if not finished.exists():
        shutil.rmtree(folder, ignore_errors=True)
        folder.parent.mkdir(parents=True, exist_ok=True)
        fill()
        finished.touch()
    return folder


def from_conda_forge(tools: Path, package: str) -> Path:
    folder = tools / package
    command = ["micromamba", "create", "-y", "-q", "-p", folder, "-c", "conda-forge", package]
    return once(folder, lambda: run(command)) / "bin"


def from_debian(folder: Path, release: str, packages: list[str]) -> Path:
    """Unpacks packages of any release, fetched from this machine's mirror with apt lists of their own."""
    def unpack() -> None:
        mirrors = run(["apt-get", "indextargets", "--no-release-info", "--format", "$(REPO_URI)"]).split()
        mirror = next(uri for uri in mirrors if uri.rstrip("/").endswith("/debian"))
        with tempfile.TemporaryDirectory() as name:
            state = Path(name)
            (state / "lists/partial").mkdir(parents=True)
            keyring = "/usr/share/keyrings/debian-archive-keyring.gpg"
            (state / "sources.list").write_text(f"deb [signed-by={keyring}] {mirror} {release} main\n")
            apt = [
                "apt-get", "-qq", f"-oDir::Etc::SourceList={state}/sources.list", "-oDir::Etc::SourceParts=-",
                f"-oDir::State::Lists={state}/lists", f"-oDir::Cache={state}"
            ]
            run([*apt, "update"])
            run([*apt, "download", *packages], cwd=state)
            for package in state.glob("*.deb"):
                run(["dpkg", "-x", package, folder])

    return once(folder, unpack)


def zookeeper_class_path(tools: Path) -> str:
    if not shutil.which("java"):
        raise BenchError("ZooKeeper needs Java: apt-get install default-jre-headless")
    jars = from_debian(tools / "zookeeper", "bookworm", ZOOKEEPER_PACKAGES) / "usr/share/java"
    names = [
        "zookeeper", "zookeeper-jute", "metrics-core", "snappy-java", "slf4j-api", "slf4j-nop", "commons-io",
        "netty-buffer", "netty-codec", "netty-common", "netty-handler", "netty-transport"
    ]
    return ":".join(f"{jars}/{name}.jar" for name in names)


def etcd_programs(tools: Path) -> Path:
    """Version 3.5, from Debian 13. Debian 12 and conda-forge have only 3.4, which is slower."""
    return from_debian(tools / "etcd", "trixie", ["etcd-server", "etcd-client"]) / "usr/bin"


def build(source: Path, *targets: str) -> Path:
    folder = source / "build"
    if not (folder / "build.ninja").exists():
        run(["cmake", "-S", source, "-B", folder, "-G", "Ninja"])
    run(["cmake", "--build", folder, "-j", min(os.cpu_count() or 1, 8), "--target", *targets])
    return folder


def larch_of(tools: Path, binary_or_ref: str) -> Path:
    if Path(binary_or_ref).is_file():
        return Path(binary_or_ref).resolve()
    commit = run(["git", "-C", REPOSITORY, "rev-parse", "--verify", f"{binary_or_ref}^{{commit}}"]).strip()
    source = tools / f"larch-{commit}"

    def check_out_and_build() -> None:
        run(["git", "clone", "--no-checkout", REPOSITORY, source])
        run(["git", "-C", source, "checkout", commit])
        build(source, "larch")

    return once(source, check_out_and_build) / "build/larch"
