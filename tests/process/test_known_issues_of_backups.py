"""Open bugs of backups."""

import os

import pytest

from cluster import LARCH, larch
from known_issues import known_issue, promised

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


def promised_success(done, known_error):
    """Any other error is a real failure."""
    assert done.returncode == 0 or known_error in done.stderr, done.stderr
    promised(done.returncode == 0, done.stderr)


def owners(backups):
    return {path.stat().st_uid for path in backups.rglob("*")}


@known_issue("A manifest is left out only if it fails its checksum, and not if it can't be read")
def test_an_unreadable_old_manifest_does_not_block_a_sound_backup(cluster, folder):
    backups = folder / "backups"
    for _ in range(2):
        cluster.admin("backup", backups)
    done = with_bad_sector(backups / "backup-000001", "restore", backups, "--check")
    promised_success(done, "Input/output error")
    assert "backup 2" in done.stdout


@known_issue("A manifest is left out only if it fails its checksum, and not if it can't be read")
def test_an_unreadable_old_manifest_does_not_block_retention(cluster, folder):
    backups = folder / "backups"
    for _ in range(2):
        cluster.admin("backup", backups)
    done = with_bad_sector(backups / "backup-000001", "backup", backups, "--keep", 1, "--dir", cluster.folder)
    assert (backups / "backup-000003").exists(), done.stderr
    promised_success(done, "Input/output error")
    assert not (backups / "backup-000002").exists()


@needs_root
@known_issue("Root makes files/ first, and then takes its owner for the folder's")
def test_roots_first_backup_in_another_users_folder_is_that_users(cluster, folder):
    folder.chmod(0o755)
    backups = folder / "backups"
    backups.mkdir()
    os.chown(backups, NOBODY, NOBODY)
    cluster.admin("backup", backups)
    promised(owners(backups) == {NOBODY}, owners(backups))


@needs_root
@known_issue("Root becomes the folder's owner before it has passed through the folder's parents")
def test_root_backs_up_into_another_users_folder_under_a_private_parent(cluster, folder):
    folder.chmod(0o755)
    backups = folder / "private" / "backups"
    backups.parent.mkdir(mode=0o700)
    cluster.admin("backup", backups)
    for path in (backups, *backups.rglob("*")):
        os.chown(path, NOBODY, NOBODY)
    promised_success(cluster.admin("backup", backups, check=False), "Permission denied")
    assert owners(backups) == {NOBODY}
