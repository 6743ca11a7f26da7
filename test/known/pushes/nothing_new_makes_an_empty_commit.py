"""A push of exactly the files that the branch has makes a commit that changes nothing, if it has over 4 MiB of tiny files.

The folder was first sent with `hf upload`. --control first sends it with `granary push`."""

from rig import CONTROL, LEAST, Cluster, main, may_miss


def test(c):
    repo, out = "admin/results", c.folder("out", {f"samples/{i}.json": b"%04d" % i * 900 for i in range(3000)})
    c.granary("push", repo, out) if CONTROL else c.hf("upload", repo, out)
    head = c.api().repo_info(repo).sha
    printed = c.granary("push", repo, out).stdout.strip()
    return printed == head, f"the head was {head[:8]}, and a push of the same folder printed {printed[:8]}"


main(may_miss(test), Cluster(*LEAST))
