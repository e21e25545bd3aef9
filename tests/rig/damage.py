"""What a bad disk does to a file."""

import contextlib
import os

BLOCK = 4096


def flip_bit(file, offset, random):
    os.pwrite(file, bytes(byte ^ 1 << random.randrange(8) for byte in os.pread(file, 1, offset)), offset)


def zero_block(file, offset, _random):
    start = offset - offset % BLOCK
    os.pwrite(file, bytes(len(os.pread(file, BLOCK, start))), start)


def misplace_block(file, offset, random):
    """Another block of the file, whose own checksums are sound, lands there."""
    start = offset - offset % BLOCK
    size = len(os.pread(file, BLOCK, start))
    os.pwrite(file, os.pread(file, size, random.randrange(offset // BLOCK + 1) * BLOCK), start)


def zero_stretch(file, offset, _random):
    os.pwrite(file, bytes(len(os.pread(file, 16 * BLOCK, offset))), offset)


def cut_short(file, offset, _random):
    os.ftruncate(file, offset)


def damage_a_file(data, random):
    """Says what it did, or returns None if there was no such file, or the server has just deleted it."""
    pattern = random.choice([*3 * ["store-????????/*.sst", "log/*.log"], "store-????????/[CMO]*", "identity"])
    harm = random.choice([flip_bit, flip_bit, flip_bit, zero_block, misplace_block, cut_short, None])
    try:
        path = random.choice(sorted(data.glob(pattern)))
        if not harm:
            path.unlink()
            return f"deleted {path}"
        with path.open("r+b", buffering=0) as file:
            offset = random.randrange(len(file.read().rstrip(b"\0")) or 1)
            harm(file.fileno(), offset, random)
    except (IndexError, FileNotFoundError):
        return None
    return f"{harm.__name__} {path} {offset}"


def rot_tables(data, random):
    """Harms each finished table in a way that its parity can mend. Returns the bytes that each had."""
    wholes = {}
    for path in sorted(parity.with_suffix(".sst") for parity in data.glob("store-????????/*.parity")):
        with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
            wholes[path] = file.read()
            harm = random.choice([flip_bit, zero_block, misplace_block, zero_stretch])
            size = len(wholes[path])
            # The last twentieth has the filter, the index and the footer.
            harm(file.fileno(), random.randrange(random.choice([0, size * 19 // 20]), size), random)
    return wholes


def is_whole_or_gone(path, whole):
    try:
        return path.read_bytes() == whole
    except FileNotFoundError:
        return True
