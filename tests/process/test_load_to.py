"""`larch load --to` and `larch extract --from`, which need no cluster."""

import contextlib
import random
import shutil
import subprocess
import time

import pytest

from archiving import restored
from cluster import LARCH, Cluster, Process, larch, wait_for


def nodes_in(extract):
    return extract.splitlines()[2:]


@pytest.mark.sanitized
def test_a_cluster_formed_of_files_is_like_one_that_loaded_them(cluster, folder):
    files = [folder / "first.zwr", folder / "second.go"]
    files[0].write_text("".join(f'^A({n * 7 % 3000})="{n}"\n' for n in range(5000)))
    files[1].write_text(f'^A(7)\nlater\n^A("{"z" * 1000}")\nlong\n')
    piped = '^A(8)="piped"\n^B=1\n'
    cluster.client("load", *files, "-", input=piped)
    expected = nodes_in(cluster.client("extract"))
    assert "loaded 5004 nodes" in larch("load", "--to", folder / "backups", *files, "-", input=piped).stdout
    assert nodes_in(larch("extract", "--from", folder / "backups").stdout) == expected
    assert nodes_in(larch("extract", "--from", folder / "backups", "^B", "^A(7)").stdout) == [
        '^A(7)="later"', '^B="1"']

    with restored(folder / "backups", folder / "restored") as new:
        assert nodes_in(new.client("extract")) == expected
        # The long key never passed through the log, and yet the merge knows that it wouldn't fit.
        merge = larch("merge", f'^C("{"y" * 100}")', "^A", env=new.environment(), check=False)
        assert merge.returncode == 1 and new.client("data", "^C") == "0"
        server = new.followers()[0]
        server.stop()
        shutil.rmtree(server.data)
        server.start()
        new.await_sound()
        new.admin("verify")


def test_a_load_leaves_the_current_folder_alone(folder):
    (folder / ".parity").write_text("mine")
    larch("load", "--to", "backups", "-", input="^A=1\n", cwd=folder)
    assert (folder / ".parity").read_text() == "mine"


def test_an_extract_of_another_clusters_backup_replaces_no_value_unasked(cluster, folder):
    larch("load", "--to", folder / "backups", "-", input="^A=1\n")
    cluster.client("set", "^A", 2)
    past = larch("extract", "--from", folder / "backups").stdout
    assert larch("load", "-", input=past, env=cluster.environment(), check=False).returncode == 1
    assert cluster.client("get", "^A") == "2"


def test_the_latest_moment_of_a_load_is_the_load(folder):
    larch("load", "--to", folder / "backups", "-", input="^A=1\n")
    with restored(folder / "backups", folder / "restored", "--at", "latest") as new:
        assert new.client("get", "^A") == "1"


def test_a_load_that_is_killed_again_and_again_ends_with_every_last_value(folder):
    numbers = random.Random(1).choices(range(20_000), k=30_000)
    files = [folder / f"part-{part}.zwr" for part in range(100)]
    last = {}
    for part, file in enumerate(files):
        lines = [(n, f'^A({n})="{random.randbytes(100).hex()}"') for n in numbers[part::len(files)]]
        file.write_text("".join(line + "\n" for _, line in lines))
        last.update(lines)
    argv = [LARCH, "load", "--to", folder / "backups", "--memory", "16MiB", *files]
    kills = 0
    while True:
        with subprocess.Popen(argv) as load:
            time.sleep(0.05 * 1.5 ** kills)
            load.kill()
        if load.returncode >= 0:
            break
        kills += 1
    assert load.returncode == 0
    assert nodes_in(larch("extract", "--from", folder / "backups").stdout) == [last[n] for n in sorted(last)]
    assert not (folder / "backups" / "larch-loading").exists()


def test_a_bad_line_makes_no_backup(folder):
    done = larch("load", "--to", folder, "-", input='^A=1\n^B="\n', check=False)
    assert done.returncode == 1 and "-: line 2: no closing quote" in done.stderr
    assert "holds no backup" in larch("restore", "--list", folder, check=False).stderr


def test_two_loads_are_never_taken_for_one_database(folder):
    larch("load", "--to", folder / "backups", "-", input="^A=1\n")
    second = larch("load", "--to", folder / "backups", "-", input="^B=2\n")
    new = Cluster(folder / "new")
    larch("restore", folder / "backups", "--backup", 2, "--dir", new.folder, "--port", new.port)
    shutil.rmtree(new.folder / "server-3")
    larch("restore", folder / "backups", "--backup", 1, "--config", new.config, "--id", 3)
    with contextlib.ExitStack() as servers:
        for n in (1, 2, 3):
            argv = [LARCH, "server", "--config", new.config, "--id", n]
            servers.callback(Process(argv, new.folder / f"server-{n}.log").start().stop)
        wait_for(lambda: new.status()["leader"]
                 or all("the same backup" in each["advice"] for each in new.status()["servers"]))
        assert new.status()["leader"] is None

    assert "won't add to it" in second.stderr
    for words in (["extract"], ["restore", "--dir", folder / "other"]):
        done = larch(*words, "--from", folder / "backups", check=False)
        assert done.returncode == 1 and "choose with" in done.stderr
