"""Backups and restores, as docs/backup.md gives them."""

import re
import time

from rig import Deployment, RigError, finish, python, until, wait


class Operated(Deployment):
    reads_wait = False

    def take_backup(self):
        r = until("a backup", lambda: (r := self.granary("control", "backup", check=False)).returncode == 0 and r, 90, 1)
        return int(re.search(r"Backup (\d+)", r.out)[1])

    def restore(self, backup=None, before_start=lambda: None):
        """Steps 1 to 6 of docs/backup.md."""
        controls, members = self.names("control"), self.names("stager", "gateway")
        self.kill(*controls)
        self.empty(*controls)
        choice = ["--backup", backup] if backup else []
        self.granary("control", "restore", "--dir", self.dir(controls[0]), "--hosts", ",".join(map(self.peer, self.names("host")[:3])), *choice)
        before_start()
        self.start(*controls)
        self.ready(*controls)
        self.kill(*members)
        self.start(*members)
        self.ready(*members)
        self.reinstate()

    def push_step(self, repo, data, *flags, home="trainer", name=None, **how):
        """Pushes one checkpoint with `granary push`, from a folder of its own."""
        self.steps = getattr(self, "steps", 0) + 1
        return self.granary("push", repo, self.folder(name or f"step-{self.steps}", {"model.safetensors": data}), *flags, home=home, **how)

    def is_patched(self, repo, path="model.safetensors"):
        return any("patch" in b for b in self.bundles(repo, path))

    def upload_across_a_backup(self, repo, data, meanwhile=lambda: None):
        """Uploads the next checkpoint with the stock client, and takes a backup while its bundle is staged whole and not committed.
        Returns that backup's id once the bundle is a placed patch, or None if it went otherwise. `slow_reads` must be the hosts' fault."""
        self.drop_caches()
        self.reads_wait, patches = True, self.status()["patches"]["bundles"]
        file = self.folder("upload-" + repo, {"file": data}) + "/file"
        code = """
            repo, file = sys.argv[1:]
            add = CommitOperationAdd("model.safetensors", file)
            api.preupload_lfs_files(repo, [add])
            while not os.path.exists(file + ".go"):
                time.sleep(0.1)
            api.create_commit(repo, [add], commit_message="Next step")"""
        upload = self.spawn(python(code, repo, file))
        until("the upload", lambda: self.status()["bundles"]["staged"] > 0)
        backup = self.take_backup()
        meanwhile()
        was_whole, self.reads_wait = self.status()["patches"]["bundles"] == patches, False
        self.placed()
        open(file + ".go", "w").close()
        if finish(upload)[0] != 0:
            raise RigError("the upload failed")
        if not was_whole or not self.is_patched(repo):
            return None
        time.sleep(2)  # the stagers delete their copies
        return backup

    def slow_reads(self, _, request, sent, answered):
        if re.match(rb"(GET|POST) /v1/pieces/[0-7]", request) and not answered:  # all but those of backups
            wait(lambda: not self.reads_wait, 15, 0.1)
