"""docs/limits.md: one user cannot stall the hub for the others. Each preupload of weights starts a search of the repository's tree, which
outlives the request, is shared with no other and waits for no turn. So a few threads of one user start them faster than they end, and
everybody's requests crawl. --control announces a small file instead, which starts no search, and so sends many more requests."""

import os
import threading
import time

from rig import CONTROL, SMALL, Cluster, main

THREADS, SECONDS = 64, 25


def test(c):
    api, bob = c.api(), c.user("bob")
    from huggingface_hub import CommitOperationCopy

    api.create_repo("admin/m")
    c.commit("admin/m", {"one.pt": os.urandom(256 << 10)})
    api.create_commit(
        "admin/m", [CommitOperationCopy("one.pt", f"rank-{i}/part-{j}.pt") for i in range(1000) for j in range(4)], commit_message="A checkpoint"
    )
    c.push("bob/other", "notes.txt", b"hello", token=bob)

    def beside_preuploads(size):
        """Returns how many were answered, and the mean time of bob's downloads."""
        end, sent, times = time.time() + SECONDS, [], []

        def rank():
            while time.time() < end:
                sent.append(c.http("/api/models/admin/m/preupload/main", {"files": [{"path": "new.pt", "size": size, "sample": ""}]})[0])

        threads = [threading.Thread(target=rank) for _ in range(THREADS)]
        for t in threads:
            t.start()
        while time.time() < end:
            began = time.time()
            c.get("bob/other", "notes.txt", token=bob)
            times.append(time.time() - began)
            time.sleep(0.2)
        for t in threads:
            t.join()
        return len(sent), sum(times) / len(times)

    many, calm = beside_preuploads(100)
    few, slow = beside_preuploads(100 if CONTROL else 1 << 20)
    return (
        slow < max(0.5, 5 * calm),
        f"another user's download of 5 bytes took {calm:.2f} s beside {many} preuploads of a small file, and then {slow:.2f} s beside {few} of {'the same' if CONTROL else 'weights'}",
    )


main(test, Cluster(*SMALL))
