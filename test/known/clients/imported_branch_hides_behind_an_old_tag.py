"""After `granary import --revision prod` has exited 0, prod must give the source's files.

The source had a tag prod at the first import. It has since replaced that by a branch prod with newer weights, as one would because
an import never moves a tag. With --control prod is a branch from the start."""

from rig import CONTROL, SMALL, Cluster, RigError, main


def test(c):
    def bring(**how):
        return c.granary("import", "admin/source", "--from", c.endpoint, "--to", "admin/copy", "--revision", "prod", GRANARY_SOURCE_TOKEN=c.token, **how)

    api = c.api()
    api.create_repo("admin/source")
    c.commit("admin/source", {"model.bin": b"old"})
    if CONTROL:
        api.create_branch("admin/source", branch="prod")
    else:
        api.create_tag("admin/source", tag="prod")
    bring()
    if not CONTROL:
        api.delete_tag("admin/source", tag="prod")
        api.create_branch("admin/source", branch="prod")
    c.commit("admin/source", {"model.bin": b"new"}, revision="prod")
    if (r := bring(check=CONTROL)).returncode:
        return True, "the import failed: " + r.out
    status, got = c.get("admin/copy", "model.bin", "prod")
    if status != 200:
        raise RigError(f"the download got {status}")
    return got == b"new", f"the import exited 0, and prod gives the {got.decode()} weights"


main(test, Cluster(*SMALL))
