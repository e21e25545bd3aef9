"""GT.M with no Larch in it: a local database file, and the environments of processes that use one."""

import os
from pathlib import Path

from machines import BenchError, run

Environment = dict[str, str]


def gtm_folder() -> Path:
    found = [Path(os.environ["gtm_dist"])] if os.environ.get("gtm_dist") else [
        path.parent for path in sorted(Path("/usr/lib").glob("*/fis-gtm/*/mumps"))
    ]
    if not found:
        raise BenchError("GT.M isn't installed: install fis-gtm, or set gtm_dist")
    return found[-1]


def make_directory(folder: Path, file: str) -> Environment:
    """^TMP and ^UTILITY get a file in the folder, and other globals go to `file`, which may be remote."""
    folder.mkdir()
    gtm = gtm_folder()
    inherited = {name: value for name, value in os.environ.items()
                 if not name.lower().startswith(("gtm", "ydb", "larch", "ld_preload"))}
    environment = {**inherited, "gtm_dist": str(gtm), "gtmgbldir": str(folder / "mumps.gld"),
                   "gtmroutines": str(next(gtm.glob("lib*util.so"), gtm)), "gtm_tmp": str(folder)}
    sizes = "-key_size=1019 -record_size=32767"
    run([gtm / "mumps", "-run", "GDE"], env=environment, input=f"""
        template -segment -block_size=4096 -global_buffer_count=32768 -extension_count=10000 -lock_space=4096
        change -segment DEFAULT -block_size=4096 -global_buffer_count=32768 -extension_count=10000
        change -segment DEFAULT -lock_space=4096 -file={file}
        change -region DEFAULT {sizes}
        add -segment SCRATCH -global_buffer_count=4096 -file={folder}/scratch.dat
        add -region SCRATCH -dynamic=SCRATCH {sizes}
        add -name TMP -region=SCRATCH
        add -name UTILITY -region=SCRATCH
        exit
        """)
    run([gtm / "mupip", "create", "-region=SCRATCH"], env=environment)
    return environment


class LocalFile:
    """Keeps no journal."""
    def __init__(self, folder: Path):
        self.path = folder / "mumps.dat"
        self.environment = make_directory(folder, str(self.path))
        self._mupip("create", "-region=DEFAULT")

    def load(self, zwr: Path) -> None:
        self._mupip("load", "-format=zwr", zwr)

    def extract(self, zwr: Path) -> None:
        zwr.unlink(missing_ok=True)
        self._mupip("extract", "-format=zwr", "-nolog", "-region=DEFAULT", zwr)

    def _mupip(self, *words: object) -> None:
        run([f"{self.environment['gtm_dist']}/mupip", *words], env=self.environment)
