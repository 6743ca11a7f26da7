"""A researcher's day with the stock client. Run as: researcher.py NAMESPACE.

HF_TOKEN belongs to a writer in that organisation, and READER_TOKEN to a reader.
"""

import hashlib
import io
import json
import os
import struct
import sys
import tempfile
import unittest
from pathlib import Path
from typing import Any

import huggingface_hub as hub
from huggingface_hub import errors

ORG = sys.argv.pop(1)
READER = os.environ["READER_TOKEN"]
api = hub.HfApi()
CARD = "---\nlicense: mit\npipeline_tag: text-generation\ntags: [granary-test]\n---\n# A model\n"


class Researcher(unittest.TestCase):
    def setUp(self) -> None:
        self.repo = f"{ORG}/{self._testMethodName}"
        api.create_repo(self.repo, private=True)

    def scratch(self) -> Path:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        return Path(folder.name)

    def folder(self, files: dict[str, bytes]) -> Path:
        root = self.scratch()
        for name, content in files.items():
            (root / name).parent.mkdir(parents=True, exist_ok=True)
            (root / name).write_bytes(content)
        return root

    def put(self, path: str, content: bytes, **options: Any) -> Any:
        return api.upload_file(repo_id=self.repo, path_in_repo=path, path_or_fileobj=content, **options)

    def snapshot(self, repo: str = "", **options: Any) -> dict[str, bytes]:
        root = Path(hub.snapshot_download(repo or self.repo, cache_dir=self.scratch(), **options))
        files = {p.relative_to(root).as_posix(): p.read_bytes() for p in root.rglob("*") if p.is_file()}
        self.assertIn(b"*.safetensors filter=lfs", files.pop(".gitattributes"))
        return files

    def refused(self, status: int, call: Any, *args: Any, **options: Any) -> str:
        with self.assertRaises(errors.HfHubHTTPError) as caught:
            call(*args, **options)
        self.assertEqual(caught.exception.response.status_code, status)
        return str(caught.exception)

    def test_folder_round_trip(self) -> None:
        files = {
            "README.md": CARD.encode(),
            "model.safetensors": os.urandom(3_000_000),
            "tokenizer.json": json.dumps(list(range(50_000))).encode(),
            "empty": b"",
            "crlf.txt": b"\xef\xbb\xbfa\r\nb\r\n",
            "a%20b": b"escaped",
            "a b+c#d?.txt": b"odd",
            "resolve/main/x": b"nested",
            "données/日本語.bin": os.urandom(70_000),
            "step-1/w.bin": b"one",
            "step-10/w.bin": b"ten",
            ".gitignore": b"*.log\n",
        }
        root = self.folder({**files, "train.log": b"noise"})
        first = api.upload_folder(repo_id=self.repo, folder_path=root)
        self.assertEqual(self.snapshot(), files)
        self.assertEqual(api.model_info(self.repo).sha, first.oid)
        api.upload_folder(repo_id=self.repo, folder_path=root)
        self.assertEqual(len(api.list_repo_commits(self.repo)), 2, "an unchanged upload made a commit")

        initial = {".gitattributes": api.list_repo_commits(self.repo)[1].commit_id}
        for entry in api.list_repo_tree(self.repo, recursive=True, expand=True):
            self.assertEqual(entry.last_commit and entry.last_commit.oid, initial.get(entry.path, first.oid))
        attributes = Path(hub.hf_hub_download(self.repo, ".gitattributes")).read_bytes()
        for sibling in api.model_info(self.repo, files_metadata=True).siblings or []:
            content = {**files, ".gitattributes": attributes}[sibling.rfilename]
            if sibling.lfs:
                self.assertEqual(sibling.lfs.sha256, hashlib.sha256(content).hexdigest())
            else:
                self.assertEqual(sibling.blob_id, hashlib.sha1(b"blob %d\0%b" % (len(content), content)).hexdigest())
        self.assertEqual([e.path for e in api.list_repo_tree(self.repo, "resolve/main")], ["resolve/main/x"])
        found = api.get_paths_info(self.repo, ["a b+c#d?.txt", "step-1", "missing"])
        self.assertEqual([e.path for e in found], ["a b+c#d?.txt", "step-1"])

        api.delete_folder("step-1", self.repo)
        del files["step-1/w.bin"]
        self.assertEqual(self.snapshot(), files)

    def test_errors(self) -> None:
        self.assertRaises(errors.RepositoryNotFoundError, api.model_info, f"{ORG}/missing")
        self.assertIn("needs a token", self.refused(401, api.model_info, self.repo, token=False))
        self.assertRaises(errors.RepositoryNotFoundError, api.model_info, "gpt2")
        self.assertRaises(errors.RepositoryNotFoundError, hub.hf_hub_download, "gpt2", "config.json")
        self.assertRaises(errors.RevisionNotFoundError, api.model_info, self.repo, revision="missing")
        self.assertRaises(errors.EntryNotFoundError, hub.hf_hub_download, self.repo, "missing")
        self.assertRaises(errors.EntryNotFoundError, api.delete_file, "missing", self.repo)
        self.assertIn("Invalid credentials", self.refused(401, api.model_info, self.repo, token="hf_wrong"))
        self.refused(409, api.create_repo, self.repo.upper())
        self.assertEqual(api.create_repo(self.repo, exist_ok=True).repo_id, self.repo)
        self.refused(403, self.put, "f", b"x", token=READER)
        self.refused(403, api.create_repo, "admin/not-mine")
        old = self.put("f", b"1").oid
        self.put("f", b"2", parent_commit=old)
        self.refused(412, self.put, "f", b"3", parent_commit=old)
        self.assertRaisesRegex(ValueError, "Invalid metadata", self.put, "README.md", b"---\na: [\n---\n")
        self.assertRaisesRegex(ValueError, "must be a list", self.put, "README.md", b"---\nmodel-index: oops\n---\n")
        self.assertIn("rename", self.refused(400, self.put, "plots/x:y.txt", b"x"))
        self.assertIn("Spaces", self.refused(501, api.create_repo, self.repo, repo_type="space", space_sdk="static"))
        self.assertIn("gated", self.refused(501, api.update_repo_settings, self.repo, gated="auto"))

    def test_branches_and_tags(self) -> None:
        first = self.put("f", b"1", commit_message="First", commit_description="Why").oid
        api.create_tag(self.repo, tag="v1.0", tag_message="Release")
        api.create_branch(self.repo, branch="exp/a+b")
        self.put("f", b"2", revision="exp/a+b")
        self.put("f", b"3")
        for revision, content in {"v1.0": b"1", first: b"1", first[:8]: b"1", "exp/a+b": b"2", "main": b"3"}.items():
            self.assertEqual(self.snapshot(revision=revision), {"f": content})
        refs = api.list_repo_refs(self.repo)
        self.assertEqual([r.name for r in refs.branches + refs.tags], ["exp/a+b", "main", "v1.0"])
        commit = api.list_repo_commits(self.repo, revision="v1.0")[0]
        self.assertEqual((commit.commit_id, commit.title, commit.message), (first, "First", "Why"))
        self.refused(409, api.create_tag, self.repo, tag="v1.0")
        api.create_branch(self.repo, branch="exp/a+b", exist_ok=True)
        api.delete_branch(self.repo, branch="exp/a+b")
        api.delete_tag(self.repo, tag="v1.0")
        self.assertFalse(api.revision_exists(self.repo, "v1.0"))

    def test_pull_request_from_a_reader(self) -> None:
        self.put("f", b"one\ntwo\n")
        proposal = {"f": b"one\n2\n", "w.bin": os.urandom(200_000)}
        pull = api.upload_folder(repo_id=self.repo, folder_path=self.folder(proposal), create_pr=True, token=READER)
        proposal["more.bin"] = os.urandom(1000)
        self.put("more.bin", proposal["more.bin"], revision=pull.pr_revision, token=READER)
        rival = self.put("f", b"rival", create_pr=True).pr_num
        self.put("other", b"meanwhile")
        self.assertEqual(self.snapshot(revision="refs/pr/1"), proposal)

        comment = api.comment_discussion(self.repo, 1, "Looks <b>good</b>")
        self.assertEqual(api.edit_discussion_comment(self.repo, 1, comment.id, "Fine").content, "Fine")
        self.assertEqual(api.rename_discussion(self.repo, 1, "Better", token=READER).new_title, "Better")
        self.assertIn("-two\n+2\n", api.get_discussion_details(self.repo, 1).diff or "")
        self.refused(403, api.merge_pull_request, self.repo, 1, token=READER)
        api.merge_pull_request(self.repo, 1, comment="Thanks")
        self.assertEqual(self.snapshot(), {**proposal, "other": b"meanwhile"})
        self.assertEqual(api.get_discussion_details(self.repo, 1).merge_commit_oid, api.model_info(self.repo).sha)

        self.assertEqual(api.get_discussion_details(self.repo, rival).conflicting_files, ["f"])
        self.refused(409, api.merge_pull_request, self.repo, rival)
        api.change_discussion_status(self.repo, rival, "closed")
        api.create_discussion(self.repo, "A question", token=READER)
        self.assertEqual([d.status for d in api.get_repo_discussions(self.repo)], ["open", "closed", "merged"])
        self.assertEqual([d.num for d in api.get_repo_discussions(self.repo, discussion_type="discussion")], [3])

    def test_copy_move_and_duplicate(self) -> None:
        files = {"w.bin": os.urandom(300_000), "notes.txt": b"note " * 2000}
        api.upload_folder(repo_id=self.repo, folder_path=self.folder(files))
        copies = [hub.CommitOperationCopy(name, "copy/" + name) for name in files]
        api.create_commit(self.repo, copies, commit_message="Copy")
        files.update({"copy/" + name: content for name, content in files.items()})
        api.move_repo(self.repo, self.repo + "-moved")
        self.assertEqual(self.snapshot(self.repo + "-moved"), files)
        self.assertEqual(self.snapshot(), files)
        self.assertRaises(errors.RepositoryNotFoundError, api.delete_repo, self.repo)
        if hasattr(api, "duplicate_repo"):
            api.create_repo(self.repo + "-part")
            api.copy_files(f"hf://{self.repo}-moved/w.bin", f"hf://{self.repo}-part/w.bin")
            api.duplicate_repo(self.repo + "-moved", self.repo + "-twin")
            api.delete_repo(self.repo + "-moved")
            self.assertEqual(self.snapshot(self.repo + "-part"), {"w.bin": files["w.bin"]})
            self.assertEqual(self.snapshot(self.repo + "-twin"), files)
            self.assertEqual(len(api.list_repo_commits(self.repo + "-twin")), 3)
            self.assertTrue(api.model_info(self.repo + "-twin").private)

    def test_search_and_settings(self) -> None:
        self.put("README.md", CARD.encode())
        info = api.model_info(self.repo)
        self.assertEqual((info.private, info.pipeline_tag), (True, "text-generation"))
        self.assertEqual(info.card_data and info.card_data["license"], "mit")
        found = api.list_models(author=ORG, search="AND_SET", filter="granary-test", sort="last_modified", full=True)
        self.assertEqual([m.id for m in found], [self.repo])
        self.assertEqual(list(api.list_models(author=ORG, filter="license:other")), [])
        api.update_repo_settings(self.repo, private=False)
        self.assertFalse(api.model_info(self.repo).private)
        api.auth_check(self.repo, token=READER)
        self.assertIn(ORG, [org["name"] for org in api.whoami()["orgs"]])

        api.create_repo(self.repo, repo_type="dataset")
        self.put("train.csv", b"a,b\n", repo_type="dataset")
        self.assertEqual(self.snapshot(repo_type="dataset"), {"train.csv": b"a,b\n"})
        self.assertEqual([d.id for d in api.list_datasets(author=ORG, search="settings")], [self.repo])

    def test_squash_and_purge(self) -> None:
        self.put("w.bin", os.urandom(100_000))
        self.put("w.bin", os.urandom(200_000))
        doomed = os.urandom(300_000)
        self.put("old.bin", doomed)
        api.super_squash_history(self.repo)
        self.assertEqual(len(api.list_repo_commits(self.repo)), 1)
        large = sorted(api.list_lfs_files(self.repo), key=lambda f: f.size)
        self.assertEqual([(f.filename, f.size) for f in large], [("w.bin", 200_000), ("old.bin", 300_000)])
        api.permanently_delete_lfs_files(self.repo, large[1:])
        self.assertEqual(list(self.snapshot()), ["w.bin"])
        stored = vars(api.model_info(self.repo))
        self.assertEqual(stored.get("used_storage") or stored["usedStorage"], 200_000)
        self.put("old.bin", doomed)
        self.assertEqual(self.snapshot()["old.bin"], doomed)

    def test_file_system(self) -> None:
        header = json.dumps({"w": {"dtype": "F32", "shape": [250_000], "data_offsets": [0, 1_000_000]}}).encode()
        weights = struct.pack("<Q", len(header)) + header + os.urandom(1_000_000)
        self.put("model.safetensors", weights)
        api.upload_file(repo_id=self.repo, path_in_repo="stream.bin", path_or_fileobj=io.BytesIO(weights[::-1]))
        self.assertEqual(api.get_safetensors_metadata(self.repo).parameter_count, {"F32": 250_000})
        fs = hub.HfFileSystem()
        with fs.open(f"{self.repo}/logs/a.txt", "wb") as f:
            f.write(b"line\n" * 3000)
        for name, content in {"stream.bin": weights[::-1], "logs/a.txt": b"line\n" * 3000}.items():
            with fs.open(f"{self.repo}/{name}", block_size=1000) as f:
                f.seek(len(content) - 7001)
                self.assertEqual(f.read(5000), content[-7001:-2001])
        self.assertEqual(fs.glob(f"{self.repo}/**/*.txt"), [f"{self.repo}/logs/a.txt"])
        self.assertEqual(fs.modified(f"{self.repo}/logs/a.txt"), api.list_repo_commits(self.repo)[0].created_at)
        fs.rm(f"{self.repo}/logs", recursive=True)
        self.assertFalse(fs.exists(f"{self.repo}/logs"))

    def test_many_files(self) -> None:
        files = {f"part-{i % 3}/{i}.txt": b"%d" % i for i in range(300)}
        files.update({f"shard-{i}.bin": os.urandom(5000) for i in range(10)})
        root = self.folder(files)
        if hasattr(api, "upload_large_folder"):
            api.upload_large_folder(self.repo, root, repo_type="model", num_workers=4, print_report=False)
        else:
            api.upload_folder(repo_id=self.repo, folder_path=root)
        self.assertEqual(self.snapshot(), files)


if __name__ == "__main__":
    unittest.main()
