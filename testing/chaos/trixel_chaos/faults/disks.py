"""Corrupts a node's files. Of their layout it knows only the folders' names."""

import os
import shutil
import time
from contextlib import suppress

PIECES, INDEX, CATALOG = "pieces/segments", "pieces/index", "catalog"


def replace(folder, source):
    shutil.rmtree(folder, ignore_errors=True)
    shutil.copytree(source, folder)


def replace_in_place(folder, source):
    """Files that are in both keep their inodes, as in a snapshot of a volume."""
    for path in sorted(folder.rglob("*"), reverse=True):
        if not (source / path.relative_to(folder)).exists():
            path.rmdir() if path.is_dir() else path.unlink()
    shutil.copytree(source, folder, dirs_exist_ok=True)


def corrupt(folder, random):
    """Damages some files in one way, and returns what it did."""
    files = _files(folder)
    chosen = random.sample(files, min(len(files), random.choice([1, 3, len(files)])))
    harm = random.choice([_flip_bits, _flip_bits, _zero_a_block, _cut_short, _remove])
    for path in chosen:
        harm(path, random)
    return [f"{harm.__name__.strip('_')} {path}" for path in chosen]


def shrink(folders, steps=100):
    """Cuts every file down to nothing, bit by bit, so that some cut falls in the middle of a read."""
    sizes = {path: path.stat().st_size for folder in folders for path in _files(folder)}
    for left in reversed(range(steps)):
        for path, size in sizes.items():
            with suppress(FileNotFoundError):
                os.truncate(path, size * left // steps)
        time.sleep(0.03)
    return [f"shrink {path}" for path in sizes]


def swap(folders):
    """Overwrites each folder's largest file with the next one's: sound checksums, in the wrong place."""
    paths = [max(_files(folder), key=lambda path: path.stat().st_size) for folder in folders]
    contents = [path.read_bytes() for path in paths]
    for path, content in zip(paths, contents[1:] + contents[:1], strict=True):
        with suppress(FileNotFoundError):
            _overwrite(path, 0, content)
    return [f"swap {path}" for path in paths]


def zero_all(folder):
    """Begins again if a file vanishes meanwhile, since the node has then moved its pieces to another."""
    while True:
        with suppress(FileNotFoundError):
            for path in _files(folder):
                _overwrite(path, 0, bytes(path.stat().st_size))
            return


def _files(folder):
    return sorted(path for path in folder.rglob("*") if path.is_file() and path.stat().st_size)


def _used(path):
    """Logs are padded with zeros, where corruption would do no harm."""
    return path.read_bytes().rstrip(b"\0") or b"\0"


def _flip_bits(path, random):
    content = _used(path)
    for _ in range(1 + min(200, len(content) // 2000)):
        place = random.randrange(len(content))
        _overwrite(path, place, bytes([content[place] ^ 1 << random.randrange(8)]))


def _zero_a_block(path, random):
    size = len(_used(path))
    place = random.randrange(size) // 4096 * 4096
    _overwrite(path, place, bytes(min(4096, size - place)))


def _cut_short(path, random):
    with path.open("r+b") as file:
        file.truncate(random.randrange(len(_used(path))))


def _remove(path, _):
    path.unlink()


def _overwrite(path, place, content):
    with path.open("r+b") as file:
        file.seek(place)
        file.write(content)
