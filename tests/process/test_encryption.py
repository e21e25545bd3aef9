"""Encrypted folders of backups, and servers that insist on an encrypted disk."""

import codecs
import contextlib
import fcntl
import os
import random
import re
import secrets
import shutil
import struct
import subprocess
import time

import pytest

from archiving import archiving, restored
from cluster import LARCH, larch, wait_for

NAME = "Zebediah"
NODES = [f'^PAT("{NAME}",{n})="{NAME} {random.Random(n).randbytes(40).hex()}"' for n in range(2000)]
CHART = "".join(node + "\n" for node in NODES)
NOBODY = 65534

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it needs to be root")


def make_key(path):
    path.touch(0o600)
    path.write_text(secrets.token_hex(32) + "\n")
    return path


@pytest.fixture
def key(folder, monkeypatch):
    """Every command finds it in its environment."""
    monkeypatch.setenv("LARCH_KEY_FILE", str(make_key(folder / "key")))
    return folder / "key"


@pytest.fixture
def loaded(folder, key):
    larch("load", "--to", folder / "backups", "-", input=CHART)
    return folder / "backups"


def without_key():
    return {name: value for name, value in os.environ.items() if name != "LARCH_KEY_FILE"}


def contents(backups):
    return {path: path.read_bytes() for path in backups.rglob("*") if path.is_file()}


def tables(backups):
    """The largest first."""
    return sorted((backups / "larch-encrypted").iterdir(), key=lambda path: -path.stat().st_size)


def extracted(backups, *words, **options):
    return larch("extract", "--from", backups, *words, **options).stdout.splitlines()[2:]


def refusal(*words, **options):
    done = larch(*words, check=False, **options)
    assert done.returncode > 0, done.stdout
    return done.stderr


def bytes_copied(done):
    return int(re.search(r"of which (\d+) were copied", done.stdout)[1])


def flipped(data):
    middle = len(data) // 2
    return data[:middle] + bytes([data[middle] ^ 1]) + data[middle + 1:]


@contextlib.contextmanager
def replaced(changes):
    before = {path: path.read_bytes() for path in changes}
    for path, data in changes.items():
        path.write_bytes(data)
    yield
    for path, data in before.items():
        path.write_bytes(data)


@pytest.mark.sanitized
def test_every_command_reads_an_encrypted_archive(cluster, folder, key):
    cluster.client("load", "-", input=CHART)
    with archiving(cluster, folder / "backups") as archiver:
        cluster.client("set", f'^PAT("{NAME}")', "later")
        before = archiver.catch_up()
        cluster.client("kill", "^PAT")
        cluster.client("set", "^LAST", 1)
        archiver.catch_up()
    chart = [f'^PAT("{NAME}")="later"', *NODES]
    assert "all intact" in larch("restore", archiver.backups, "--check").stdout
    assert any("backup" in act["what"] for act in archiver.history("--admin"))
    for is_replayed in (False, True):
        assert [write["what"] for write in archiver.history("^PAT")] == ["set " + chart[0], "kill ^PAT"]
        assert ("is replayed" in larch("history", "^PAT", "--from", archiver.backups).stderr) == is_replayed
        assert archiver.recover("^PAT", "--at", before).stdout.splitlines()[2:] == chart
        assert extracted(archiver.backups) == ['^LAST="1"']
        for path in archiver.backups.glob("log-*/changes/*"):
            path.write_bytes(flipped(path.read_bytes()[:100]))
    with restored(archiver.backups, folder / "new", "--at", before) as new:
        assert new.client("extract").splitlines()[2:] == chart


@pytest.mark.parametrize("is_encrypted", [True, False])
def test_no_write_to_any_file_shows_a_name(cluster, folder, key, monkeypatch, is_encrypted):
    """Nor to a scratch file, gone by the end. The plain folder shows that it would be seen."""
    if not is_encrypted:
        monkeypatch.delenv("LARCH_KEY_FILE")

    def writes_a_name(*words, **options):
        larch("-f", "-y", "-s", 1 << 21, "-o", folder / "calls", "-e", "trace=write,pwrite64,writev,pwritev",
              LARCH, *words, program="strace", **options)
        writes = [call for call in (folder / "calls").read_text().splitlines() if f"<{folder}/" in call]
        assert writes
        return any(NAME in call for call in writes)

    (folder / "scratch").mkdir()
    cluster.client("load", "-", input=CHART)
    seen = [writes_a_name("load", "--to", folder / "loaded", "-", input=CHART),
            writes_a_name("backup", folder / "backups", "--dir", cluster.folder)]
    with archiving(cluster, folder / "backups") as archiver:
        cluster.client("set", f'^PAT("{NAME}")', NAME)
        archiver.catch_up()
    logs = contents(next(archiver.backups.glob("log-*"))).values()
    compressed = b"\x28\xb5\x2f\xfd"  # Zstandard's mark.
    seen.append(any(NAME.encode() in data or compressed in data for data in logs))
    shutil.rmtree(next(archiver.backups.glob("log-*/changes")))
    seen += [writes_a_name("history", "^PAT", "--from", archiver.backups),
             writes_a_name("extract", "--from", archiver.backups, "--scratch", folder / "scratch")]
    assert seen == [not is_encrypted] * 5


def test_a_wrong_or_missing_key_is_refused_and_changes_nothing(cluster, folder, key):
    backups = folder / "backups"
    with archiving(cluster, backups):
        cluster.admin("backup", backups)
    before = contents(backups)
    wrong = {**os.environ, "LARCH_KEY_FILE": str(make_key(folder / "wrong"))}
    for words in [("backup", backups, "--dir", cluster.folder, "--keep", 1),
                  ("backup", backups, "--dir", cluster.folder, "--follow"),
                  ("restore", backups, "--list"), ("restore", backups, "--check"),
                  ("restore", backups, "--dir", folder / "new"),
                  ("restore", backups, "--config", cluster.config, "--id", 1, "--backup", 1),
                  ("history", "^A", "--from", backups), ("history", "--admin", "--from", backups),
                  ("recover", "^A", "--from", backups, "--at", "latest"),
                  ("extract", "--from", backups), ("load", "--to", backups, "-")]:
        assert "is encrypted; give its key" in refusal(*words, env=without_key(), input=""), words
        assert "not the key of" in refusal(*words, env=wrong, input=""), words
    assert "not the key of" in refusal("backup", backups, "--new-key-file", key, env=wrong)
    assert contents(backups) == before and not (folder / "new").exists()
    assert "all intact" in larch("restore", backups, "--check", "--key-file", key, env=wrong).stdout


def test_plain_and_encrypted_files_never_mix(cluster, folder, loaded):
    plain = folder / "plain"
    cluster.admin("backup", plain, env=without_key())
    before = contents(plain), contents(loaded)
    for words in [("backup", plain, "--dir", cluster.folder), ("load", "--to", plain, "-"),
                  ("backup", plain, "--dir", cluster.folder, "--follow"), ("restore", plain, "--check")]:
        assert "is not encrypted" in refusal(*words, input="")
    (folder / "link").symlink_to(loaded)
    for place in (loaded / "inner", folder / "link/inner"):
        assert "in the clear" in refusal("restore", loaded, "--dir", place)
        assert "in the clear" in refusal("backup", place, "--dir", cluster.folder, env=without_key())
    assert "in the clear" in refusal("extract", "--from", plain, "--scratch", loaded, env=without_key())
    assert (contents(plain), contents(loaded)) == before
    assert (loaded / "files").is_file()  # So earlier releases can't make that folder.


def test_a_key_is_refused_where_it_would_encrypt_nothing(cluster, folder, key):
    assert "requires --from" in refusal("extract", "--key-file", key, env=cluster.environment())
    assert "is empty" in refusal("backup", folder / "backups", "--dir", cluster.folder, "--key-file", "")
    larch("extract", env={**cluster.environment(), "LARCH_KEY_FILE": str(key)})


def test_an_empty_variable_makes_no_plain_backup(cluster, folder):
    refusal = cluster.admin("backup", folder / "new", check=False, env={**os.environ, "LARCH_KEY_FILE": ""})
    assert refusal.returncode == 2 and "LARCH_KEY_FILE" in refusal.stderr and not (folder / "new").exists()


def test_backups_stay_incremental_and_are_pruned(cluster, folder, key):
    cluster.client("load", "-", input=CHART)
    backups = folder / "backups"
    first = bytes_copied(cluster.admin("backup", backups, "--server", 1))
    table = tables(backups)[0]
    stored = table.read_bytes()
    assert bytes_copied(cluster.admin("backup", backups, "--server", 1)) < first / 4
    assert table.read_bytes() == stored
    cluster.admin("backup", backups, "--server", 2, "--keep", 1)
    assert not table.exists() and len(list(backups.glob("backup-*"))) == 1
    assert extracted(backups) == NODES


@pytest.mark.parametrize("damage", [flipped, lambda data: data[:32 + 2 * 16412], lambda data: data[:20000],
                                    lambda data: data[:10], lambda data: data + b"!"],
                         ids=["changed", "cut at a chunk", "cut in a chunk", "cut in the label", "longer"])
def test_the_next_backup_mends_a_table(cluster, folder, key, damage):
    cluster.client("load", "-", input=CHART)
    backups = folder / "backups"
    cluster.admin("backup", backups)
    table = tables(backups)[0]
    table.write_bytes(damage(table.read_bytes()))
    assert "backup 1 is damaged" in refusal("restore", backups, "--check")
    cluster.admin("backup", backups)
    larch("restore", backups, "--check")


def test_a_changed_cut_or_swapped_file_is_refused(cluster, folder, key):
    cluster.client("load", "-", input=CHART)
    backups = folder / "backups"
    with archiving(cluster, backups) as archiver:
        cluster.admin("backup", backups)
        archiver.catch_up()
    files = {path: data for path, data in contents(backups).items()
             if path.parent.name != "changes" and not path.name.startswith(("files", "source-", "handover"))}
    assert len(files) >= 9
    paths = sorted(files)
    for path, other in zip(paths, paths[1:] + paths):
        data = files[path]
        changes = [{path: flipped(data)}, {path: data[:len(data) // 2]}, {path: b""}]
        if not other.name.startswith("folder-key"):
            changes.append({path: files[other], other: data})
        for change in changes:
            with replaced(change):
                errors = refusal("restore", backups, "--check")
                assert any(changed.name in errors for changed in change) or "is damaged" in errors, errors
    assert extracted(backups) == NODES

    table = tables(backups)[0]
    with replaced({table: flipped(files[table])}):
        assert "fails its authentication" in refusal("restore", backups, "--dir", folder / "new")
        assert "fails its authentication" in refusal("extract", "--from", backups)
    assert not (folder / "new").exists() and not list(backups.glob("larch-scratch-*"))


def test_another_table_of_the_same_size_is_not_read_in_its_place(folder, key):
    backups = folder / "backups"
    for dose in "12":
        larch("load", "--to", backups, "-", input=f'^DOSE="{dose}{random.Random(1).randbytes(9000).hex()}"\n')
    first, second = tables(backups)[:2]
    assert first.stat().st_size == second.stat().st_size
    with replaced({first: second.read_bytes(), second: first.read_bytes()}):
        assert "fails its checksum" in refusal("extract", "--from", backups, "--backup", 1)


def test_a_damaged_manifest_keeps_its_files(cluster, folder, loaded):
    manifest = loaded / "backup-000001"
    with replaced({manifest: flipped(manifest.read_bytes())}):
        cluster.admin("backup", loaded, "--keep", 1)
    assert extracted(loaded, "--backup", 1) == NODES


def test_a_key_is_changed_beside_a_running_archive(cluster, folder, key, monkeypatch):
    with archiving(cluster, folder / "backups") as archiver:
        before = contents(archiver.backups / "larch-encrypted")
        larch("backup", archiver.backups, "--new-key-file", make_key(folder / "new"))
        assert "not the key of" in refusal("restore", archiver.backups, "--list")
        monkeypatch.setenv("LARCH_KEY_FILE", str(folder / "new"))
        cluster.client("set", "^A", 1)
        archiver.catch_up()
    assert contents(archiver.backups / "larch-encrypted") == before
    assert extracted(archiver.backups) == ['^A="1"']


def test_a_replaced_key_opens_nothing_later_even_with_the_folders_old_keys(cluster, folder, key, monkeypatch):
    backups = folder / "backups"
    with archiving(cluster, backups) as archiver:
        archiver.catch_up()
        old_copies = {path: path.read_bytes() for path in backups.glob("folder-key-*")}
        for name in "second", "third":
            larch("backup", backups, "--new-key-file", make_key(folder / name))
            monkeypatch.setenv("LARCH_KEY_FILE", str(folder / name))
        cluster.client("set", "^A", "later")
        archiver.catch_up()
    cluster.admin("backup", backups)
    for choice in ("--at", "latest", "--backup", 1), ("--backup", 2):
        assert extracted(backups, *choice) == ['^A="later"']
        with replaced(old_copies):
            done = larch("extract", "--from", backups, "--key-file", key, *choice, check=False)
        assert done.returncode == 1 and "later" not in done.stdout
    assert "all intact" in larch("restore", backups, "--check").stdout


def test_a_key_is_not_changed_under_a_process_that_would_not_hear_of_it(folder, key, loaded):
    change = ["backup", loaded, "--new-key-file", make_key(folder / "new")]
    with subprocess.Popen([LARCH, "extract", "--from", loaded], stdout=subprocess.PIPE) as reader:
        reader.stdout.readline()
        assert "in use" in refusal(*change)
        reader.communicate()
    (loaded / "log-old").mkdir()
    old_archive = os.open(loaded / "log-old", os.O_RDONLY)
    fcntl.flock(old_archive, fcntl.LOCK_EX)
    assert "Restart it" in refusal(*change)
    os.close(old_archive)
    assert extracted(loaded) == NODES


def test_a_mend_draws_no_key_so_either_copy_still_serves(key, loaded):
    old_copy = (loaded / "folder-key-2").read_bytes()
    larch("backup", loaded, "--new-key-file", key)
    larch("load", "--to", loaded, "-", input=CHART)
    (loaded / "folder-key-2").write_bytes(old_copy)
    (loaded / "folder-key-1").unlink()
    assert extracted(loaded, "--backup", 2) == NODES


def test_a_change_of_key_that_was_cut_short_is_finished_by_either_key(folder, key, loaded):
    old_copy = (loaded / "folder-key-2").read_bytes()
    new = make_key(folder / "new")
    larch("backup", loaded, "--new-key-file", new)
    for later, either in enumerate((key, new), 2):
        (loaded / "folder-key-2").write_bytes(old_copy)
        assert "is for another key" in refusal("restore", loaded, "--check", "--key-file", either)
        larch("load", "--to", loaded, "--key-file", new, "-", input="^B=1\n")
        (loaded / "folder-key-2").write_bytes(old_copy)
        assert "Finish the change" in refusal("backup", loaded, "--new-key-file", make_key(folder / "other"))
        larch("backup", loaded, "--key-file", either, "--new-key-file", new)
        for number in 1, later:
            larch("restore", loaded, "--check", "--key-file", new, "--backup", number)


def test_one_copy_of_the_folders_key_is_enough_and_none_is_never_replaced(key, loaded):
    (loaded / "folder-key-1").unlink()
    assert extracted(loaded) == NODES
    larch("backup", loaded, "--new-key-file", key)
    larch("restore", loaded, "--check")
    for name in ("folder-key-1", "folder-key-2", "files"):
        (loaded / name).unlink()
    before = contents(loaded)
    assert "is missing or damaged" in refusal("load", "--to", loaded, "-", input=CHART)
    assert "is encrypted" in refusal("load", "--to", loaded, "-", input=CHART, env=without_key())
    assert contents(loaded) == before


def test_a_key_file_works_as_people_save_it_or_names_the_cause(folder, key, loaded):
    digits = key.read_bytes().strip()
    for saved in (digits, digits + b"\r\n", codecs.BOM_UTF8 + digits + b"\r\n\r\n", b" " + digits.upper(),
                  digits[:60] + b"\n" + digits[60:]):
        key.write_bytes(saved)
        larch("restore", loaded, "--list")
    larch("extract", "--from", loaded, "--key-file", "/dev/stdin", input=digits.decode())
    for saved, cause in [(b"\n", "is empty"), (digits[1:], "has 63 digits"), (digits * 2, "has 128 digits"),
                         (b"0x" + digits, "something else after 1"),
                         (digits.decode().encode("utf-16"), "UTF-16")]:
        key.write_bytes(saved)
        errors = refusal("restore", loaded, "--list")
        assert cause in errors and digits[8:24].decode() not in errors
    assert "No such file" in refusal("restore", loaded, "--list", "--key-file", folder / "none")
    assert "Is a directory" in refusal("restore", loaded, "--list", "--key-file", folder)
    assert "is inside" in refusal("backup", loaded, "--new-key-file", make_key(loaded / "key"),
                                  "--key-file", "/dev/stdin", input=digits.decode())
    key.write_bytes(digits)
    key.chmod(0o644)
    assert "every user may read" in larch("restore", loaded, "--list").stderr


def test_an_archive_and_a_load_go_on_after_kills(cluster, folder, key):
    with archiving(cluster, folder / "backups") as archiver:
        for n in range(5):
            cluster.client("set", f"^A({n})", n)
            time.sleep(0.07 * n)
            archiver.kill()
            archiver.start()
        archiver.catch_up()
    assert extracted(archiver.backups) == [f'^A({n})="{n}"' for n in range(5)]

    (folder / "first.zwr").write_text(CHART)
    words = ["load", "--to", folder / "loaded", folder / "first.zwr", "-"]
    refusal(*words, input='^Z="\n')
    done = larch(*words, input="^Z=1\n")
    assert "resuming" in done.stderr and "starts again" not in done.stderr
    assert extracted(folder / "loaded") == [*NODES, '^Z="1"']


@needs_root
def test_root_leaves_an_encrypted_folder_to_its_owner(cluster, folder, key):
    backups = folder / "backups"
    backups.mkdir()
    os.chown(backups, NOBODY, NOBODY)
    cluster.admin("backup", backups)
    larch("backup", backups, "--new-key-file", make_key(folder / "new"))
    assert {path.stat().st_uid for path in backups.rglob("*")} == {NOBODY}


def require_encryption(config):
    config.write_text("require_encryption = true\n" + config.read_text())


def test_a_server_refuses_a_plain_folder_and_leaves_it_alone(cluster, folder):
    cluster.admin("backup", folder / "backups")
    new = folder / "new"
    larch("restore", folder / "backups", "--dir", new)
    require_encryption(new / "larch.toml")
    shutil.rmtree(new / "server-1")
    before = contents(new / "server-2")
    for words in [("server", "--id", 1), ("server", "--id", 2), ("init", "--id", 1),
                  ("restore", folder / "backups", "--backup", 1, "--id", 1)]:
        assert "neither fscrypt nor dm-crypt" in refusal(*words, "--config", new / "larch.toml"), words
    assert contents(new / "server-2") == before and not (new / "server-1").exists()


@pytest.fixture
def fscrypt(folder):
    """An encrypted folder on a file system of its own, and a function that takes its key away."""
    add_key, set_policy, remove_key = 0xC0506617, 0x800C6613, 0xC0406618  # From linux/fscrypt.h.
    image, disk = folder / "image", folder / "disk"
    disk.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-O", "encrypt", image, "2G"], check=True)
    if subprocess.run(["mount", "-o", "loop", image, disk]).returncode != 0:
        pytest.skip("it needs a loop device")
    with contextlib.ExitStack() as ends:
        ends.callback(subprocess.run, ["umount", "--lazy", disk], check=True)

        def control(path, request, argument):
            descriptor = os.open(path, os.O_RDONLY)
            try:
                return fcntl.ioctl(descriptor, request, argument)
            finally:
                os.close(descriptor)

        (disk / "larch").mkdir()
        specifier = control(disk, add_key, struct.pack("I36xI36x", 2, 64) + os.urandom(64))[:40]
        control(disk / "larch", set_policy, struct.pack("4B4x", 2, 1, 4, 0) + specifier[8:24])
        yield disk / "larch", lambda: control(disk, remove_key, specifier + bytes(24))


@needs_root
def test_a_server_runs_on_fscrypt_and_refuses_it_while_it_is_locked(cluster, folder, fscrypt):
    encrypted, lock = fscrypt
    server = cluster.followers()[0]
    server.stop()
    data = shutil.move(server.data, encrypted / "data")
    settings = cluster.config.read_text()
    cluster.config.write_text(re.sub(f"data = .{server.data.name}.", f"data = '{data}'", settings))
    require_encryption(cluster.config)
    server.start()
    cluster.client("load", "-", input=CHART)
    wait_for(lambda: cluster.admin("verify", check=False).returncode == 0)
    server.stop()
    os.sync()
    lock()
    assert "is locked" in larch(*server.argv[1:], check=False).stderr
