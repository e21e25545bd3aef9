"""Folders of backups that have bad sectors, or belong to another user."""

import os

import pytest

from archiving import archiving
from cluster import LARCH, larch

NOBODY = 65534

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it needs files of two users")


def with_bad_sector(path, *words):
    """Runs the program, whose every read of that file fails with EIO."""
    trace = path.parent.parent / "calls"
    options = os.environ.get("ASAN_OPTIONS", "") + ":detect_leaks=0"  # That check can't run under strace.
    done = larch("-f", "-o", trace, "-P", path.resolve(), "-e", "trace=read,pread64",
                 "-e", "inject=read,pread64:error=EIO", LARCH, *words,
                 program="strace", check=False, env={**os.environ, "ASAN_OPTIONS": options})
    assert "INJECTED" in trace.read_text(), done.stderr
    return done


def owners(backups):
    return {path.stat().st_uid for path in backups.rglob("*")}


def test_an_unreadable_old_manifest_does_not_block_a_sound_backup(cluster, folder):
    backups = folder / "backups"
    for _ in range(2):
        cluster.admin("backup", backups)
    done = with_bad_sector(backups / "backup-000001", "restore", backups, "--check")
    assert done.returncode == 1 and "backup 1 is damaged" in done.stderr
    done = with_bad_sector(backups / "backup-000001", "restore", backups, "--dir", folder / "new")
    assert done.returncode == 0, done.stderr
    assert "backup 2" in done.stdout


def test_a_check_names_every_old_backup_that_has_rotted(cluster, folder):
    backups = folder / "backups"
    for server in (1, 2):
        cluster.admin("backup", backups, "--server", server)
    for file in (backups / "files").iterdir():
        file.write_bytes(b"x" * file.stat().st_size)
    cluster.admin("backup", backups, "--server", 3)
    done = larch("restore", backups, "--check", check=False)
    assert done.returncode == 1
    assert [f"backup {number} is damaged" in done.stderr for number in (1, 2, 3)] == [True, True, False]


def test_nothing_is_deleted_beside_a_log_whose_history_is_unknown(cluster, folder):
    with archiving(cluster, folder / "backups") as archiver:
        archiver.catch_up()
    next(archiver.backups.glob("log-*/head")).write_text("damage")
    assert cluster.admin("backup", archiver.backups, "--keep", 1, check=False).returncode == 1
    assert len(list(archiver.backups.glob("backup-*"))) == 2


def test_a_backup_deletes_no_file_of_anothers(cluster, folder):
    notes = folder / "backups/files" / "notes.txt".rjust(32, "_")  # As long as a checksum.
    notes.parent.mkdir(parents=True)
    notes.touch()
    cluster.admin("backup", folder / "backups", "--keep", 1)
    assert notes.exists()


def test_a_history_says_so_if_it_begins_later_than_was_asked(cluster, folder):
    cluster.client("set", "^A", 1)
    with archiving(cluster, folder / "backups") as archiver:
        since = archiver.catch_up()
    for time, is_short in (since, False), ("2020-01-01T00:00:00Z", True):
        said = larch("history", "^A", "--from", archiver.backups, "--since", time).stderr
        assert ("no write before" in said) == is_short


def test_a_lower_keep_frees_a_folder_that_has_no_room_for_another_backup(cluster, folder):
    backups = folder / "backups"
    for number in range(3):
        cluster.client("set", f"^DAY({number})", "x")
        cluster.admin("backup", backups)
    cluster.client("set", "^DAY(3)", "x")
    full = larch("-f", "-o", folder / "calls", "-e", "trace=pwrite64", "-e", "inject=pwrite64:error=ENOSPC",
                 LARCH, "backup", backups, "--keep", 1, "--dir", cluster.folder,
                 program="strace", check=False)
    assert "No space" in full.stderr
    assert [path.name for path in backups.glob("backup-*")] == ["backup-000003"]
    larch("restore", backups, "--check")


def test_an_unreadable_old_manifest_does_not_block_retention(cluster, folder):
    backups = folder / "backups"
    for _ in range(2):
        cluster.admin("backup", backups)
    os.utime(backups / "backup-000001", (0, 0))  # As in a copy of the folder, the files are newer.
    done = with_bad_sector(backups / "backup-000001", "backup", backups, "--keep", 1, "--dir", cluster.folder)
    assert (backups / "backup-000003").exists(), done.stderr
    assert done.returncode == 0, done.stderr
    assert not (backups / "backup-000002").exists()
    larch("restore", backups, "--check", "--backup", 1)


@needs_root
def test_roots_first_backup_in_another_users_folder_is_that_users(cluster, folder):
    folder.chmod(0o755)
    backups = folder / "backups"
    backups.mkdir()
    os.chown(backups, NOBODY, NOBODY)
    cluster.admin("backup", backups)
    assert owners(backups) == {NOBODY}


@needs_root
def test_root_backs_up_into_another_users_folder_under_a_private_parent(cluster, folder):
    folder.chmod(0o755)
    backups = folder / "private" / "backups"
    backups.parent.mkdir(mode=0o700)
    cluster.admin("backup", backups)
    for path in (backups, *backups.rglob("*")):
        os.chown(path, NOBODY, NOBODY)
    cluster.admin("backup", backups)
    assert owners(backups) == {NOBODY}
