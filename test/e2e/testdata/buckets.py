"""Uses buckets through huggingface_hub's functions and HfFileSystem. The argument is an empty folder."""

import random
import sys
from collections.abc import Callable
from pathlib import Path

from huggingface_hub import BucketFile, HfApi, HfFileSystem
from huggingface_hub.errors import BucketNotFoundError, HfHubHTTPError

api, work = HfApi(), Path(sys.argv[1])
BUCKET = "admin/library"
ROOT = f"buckets/{BUCKET}"


def noise(seed: int, size: int) -> bytes:
    return random.Random(seed).randbytes(size)


def fails(kind: type[Exception], saying: str, call: Callable[[], object]) -> None:
    try:
        call()
    except kind as e:
        assert saying in str(e), e
    else:
        raise AssertionError(f"no refusal that says {saying!r}")


def listed(prefix: str | None = None, recursive: bool | None = None) -> list[str]:
    return [entry.path for entry in api.list_bucket_tree(BUCKET, prefix, recursive=recursive)]


def fetch(file: str | BucketFile) -> bytes:
    api.download_bucket_files(BUCKET, [(file, work / "fetched")], raise_on_missing_files=True)
    return (work / "fetched").read_bytes()


def creating() -> None:
    fails(BucketNotFoundError, "Not Found", lambda: api.bucket_info(BUCKET))
    assert api.create_bucket("library", description="Rüns").bucket_id == BUCKET
    assert api.create_bucket(BUCKET, exist_ok=True).bucket_id == BUCKET
    fails(HfHubHTTPError, "already exists", lambda: api.create_bucket(BUCKET))
    info = api.bucket_info(BUCKET)
    assert (info.private, info.description, info.total_files) == (True, "Rüns", 0), info


def listing() -> None:
    odd = "logs/ä b#?%2F+.txt"
    api.batch_bucket_files(BUCKET, add=[(b"1", odd), (b"1", "logs/deep/x"), (b"22", "logs2/y"), (b"", "empty")])
    assert listed() == ["empty", "logs/deep/x", odd, "logs2/y"]
    assert listed(recursive=False) == ["empty", "logs", "logs2"]
    assert listed("logs/", recursive=False) == ["logs/deep", odd]
    assert listed("nothing") == []
    assert (fetch(odd), fetch("empty")) == (b"1", b"")
    assert api.get_bucket_file_metadata(BUCKET, "empty").size == 0
    info = api.bucket_info(BUCKET)
    assert (info.total_files, info.size) == (4, 4), info


def a_download_gets_what_it_listed() -> None:
    api.batch_bucket_files(BUCKET, add=[(noise(1, 1 << 20), "latest.bin")])
    (old,) = api.get_bucket_paths_info(BUCKET, ["latest.bin"])
    api.batch_bucket_files(BUCKET, add=[(noise(2, 1 << 20), "latest.bin")])
    assert (fetch(old), fetch("latest.bin")) == (noise(1, 1 << 20), noise(2, 1 << 20))


def file_system() -> None:
    fs = HfFileSystem()
    with fs.open(f"{ROOT}/fs/a.bin", "wb") as f:
        f.write(noise(3, 300_000))
    fs.write_text(f"{ROOT}/fs/sub/b.txt", "b")
    assert fs.ls(f"{ROOT}/fs", detail=False) == [f"{ROOT}/fs/a.bin", f"{ROOT}/fs/sub"]
    assert fs.glob(f"{ROOT}/fs/**/*.txt") == [f"{ROOT}/fs/sub/b.txt"]
    assert fs.isdir(f"{ROOT}/fs/sub") and not fs.exists(f"{ROOT}/fs/su")
    assert fs.cat_file(f"{ROOT}/fs/a.bin", 10, 20) == noise(3, 300_000)[10:20]
    assert fs.read_bytes(f"{ROOT}/empty") == b""
    fs.get_file(f"{ROOT}/fs/a.bin", str(work / "got"))
    assert (work / "got").read_bytes() == noise(3, 300_000)
    fs.mv(f"{ROOT}/fs/sub/b.txt", f"{ROOT}/fs/c.txt")
    for text in "b", "cc", "d":
        assert fs.read_text(f"{ROOT}/fs/c.txt") == text
        fs.write_text(f"{ROOT}/fs/c.txt", "cc" if text == "b" else "d")
    fs.rm(f"{ROOT}/fs", recursive=True)
    assert listed("fs") == []


def an_open_file_is_never_mixed_with_its_successor() -> None:
    fs, path = HfFileSystem(), f"{ROOT}/latest.bin"
    with fs.open(path, block_size=1000) as f:
        assert f.read(10) == noise(2, 1 << 20)[:10]
        api.batch_bucket_files(BUCKET, add=[(noise(4, 1 << 20), "latest.bin")])
        f.seek(500_000)
        fails(HfHubHTTPError, "may have changed", lambda: f.read(10))
    fs.invalidate_cache()
    assert fs.cat_file(path, 500_000, 500_010) == noise(4, 1 << 20)[500_000:500_010]


def copying() -> None:
    weights = noise(5, 1 << 20)
    api.batch_bucket_files(BUCKET, add=[(weights, "best/model.bin"), (b"{}", "best/config.json")])
    api.create_repo("admin/best")
    api.copy_files(f"hf://{ROOT}/best/", "hf://admin/best/")
    assert Path(api.hf_hub_download("admin/best", "model.bin")).read_bytes() == weights
    api.delete_bucket(BUCKET)
    api.create_bucket(BUCKET)
    api.copy_files("hf://admin/best/", f"hf://{ROOT}/back/")
    assert listed() == ["back/config.json", "back/model.bin"]
    assert fetch("back/model.bin") == weights


creating()
listing()
a_download_gets_what_it_listed()
file_system()
an_open_file_is_never_mixed_with_its_successor()
copying()
