"""The PEP 517 hooks through which pip builds the package: CMake lays it out, and this zips it.

Only the standard library is used, so that pip needs no package index.
"""

import base64
import hashlib
import os
import re
import subprocess
import sys
import sysconfig
import tempfile
import zipfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
VERSION = re.findall(r"project\(larch VERSION (\S+)", (ROOT / "CMakeLists.txt").read_text())[0]
TAG = "cp311-abi3-" + re.sub(r"\W", "_", sysconfig.get_platform())
INFO = f"larch-{VERSION}.dist-info"
METADATA = f"""Metadata-Version: 2.1
Name: larch
Version: {VERSION}
Summary: The client of Larch, a replicated database of M globals
Requires-Python: >=3.11
Classifier: Typing :: Typed
"""
WHEEL = f"""Wheel-Version: 1.0
Generator: larch
Root-Is-Purelib: false
Tag: {TAG}
"""


def compile_package(build: Path) -> None:
    subprocess.run(
        [
            "cmake",
            "-S",
            ROOT,
            "-B",
            build,
            "-DLARCH_CLIENT_ONLY=ON",
            "-DCMAKE_MODULE_LINKER_FLAGS=-s",
            "-DCMAKE_REQUIRE_FIND_PACKAGE_Python=ON",
            f"-DPython_EXECUTABLE={sys.executable}",
        ],
        check=True,
    )
    jobs = min(len(os.sched_getaffinity(0)), 8)
    subprocess.run(["cmake", "--build", build, "--target", "larch_python", f"-j{jobs}"], check=True)


def package_files(build: Path) -> dict[str, bytes]:
    paths = sorted((build / "python" / "larch").iterdir())
    return {f"larch/{path.name}": path.read_bytes() for path in paths if path.is_file()}


def record_line(name: str, content: bytes) -> str:
    digest = base64.urlsafe_b64encode(hashlib.sha256(content).digest()).decode().rstrip("=")
    return f"{name},sha256={digest},{len(content)}\n"


def build_wheel(
    wheel_directory: str, config_settings: object = None, metadata_directory: object = None
) -> str:
    """With $LARCH_BUILD, this packs what that build folder holds, and compiles nothing."""
    if "LARCH_BUILD" in os.environ:
        files = package_files(Path(os.environ["LARCH_BUILD"]))
    else:
        with tempfile.TemporaryDirectory() as build:
            compile_package(Path(build))
            files = package_files(Path(build))
    files |= {f"{INFO}/METADATA": METADATA.encode(), f"{INFO}/WHEEL": WHEEL.encode()}
    record = "".join(record_line(*file) for file in files.items()) + f"{INFO}/RECORD,,\n"
    name = f"larch-{VERSION}-{TAG}.whl"
    with zipfile.ZipFile(Path(wheel_directory, name), "w", zipfile.ZIP_DEFLATED) as wheel:
        for path, content in {**files, f"{INFO}/RECORD": record.encode()}.items():
            wheel.writestr(zipfile.ZipInfo(path), content, zipfile.ZIP_DEFLATED)
    return name


def build_sdist(sdist_directory: str, config_settings: object = None) -> str:
    name = f"larch-{VERSION}.tar.gz"
    subprocess.run(
        [
            "git",
            "-C",
            ROOT,
            "archive",
            f"--prefix=larch-{VERSION}/",
            "--output",
            Path(sdist_directory, name).resolve(),
            f"--add-virtual-file=larch-{VERSION}/PKG-INFO:{METADATA}",
            "HEAD",
        ],
        check=True,
    )
    return name
