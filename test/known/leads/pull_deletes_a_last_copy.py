"""A pull into a folder deletes files that an earlier pull brought, which are no older versions and which the hub cannot give.

First a tag on another branch is pulled and then purged, and the folder goes back to a release. Then the same is done with a
branch whose file has lost its later bundle. Right: the bytes are still on the disk. --control purges and loses nothing, and downloads them again.
"""

import glob
import os

import rig


def is_kept(c, folder, data, url):
    names = glob.glob(folder + "/**", recursive=True, include_hidden=True)
    return any(os.path.isfile(n) and open(n, "rb").read() == data for n in names) or c.get(*url, timeout=10) == (200, data)


def between_tags(c):
    folder, tuned = c.path("tags"), {"model.safetensors": os.urandom(2 << 20), "lora/adapter.safetensors": os.urandom(2 << 20)}
    c.push("admin/m", "model.safetensors")
    c.python("api.create_tag('admin/m', tag='v1'); api.create_branch('admin/m', branch='tuned')")
    for path, data in tuned.items():
        open(c.path("f"), "wb").write(data)
        c.hf("upload", "admin/m", c.path("f"), path, "--revision", "tuned")
    c.python("api.create_tag('admin/m', tag='try', revision='tuned')")
    c.run("pull", "admin/m", "--revision", "try", "--local-dir", folder)
    if not rig.CONTROL:
        c.python("api.delete_tag('admin/m', tag='try'); api.delete_branch('admin/m', branch='tuned')")
        c.run("forget-tags", "admin/m", "--tag", "try")
        c.python("""
release = api.get_paths_info('admin/m', 'model.safetensors')[0].lfs.sha256
api.permanently_delete_lfs_files('admin/m', [f for f in api.list_lfs_files('admin/m') if f.file_oid != release], rewrite_history=False)""")
    c.run("pull", "admin/m", "--revision", "v1", "--local-dir", folder)
    return [path for path, data in tuned.items() if not is_kept(c, folder, data, ("admin/m", path, "try"))]


def later_part(c):
    folder, start = c.path("parts"), os.urandom(8 << 20)
    c.push("admin/n", "base.bin", start)
    c.python("api.create_branch('admin/n', branch='plain')")
    grown = start + os.urandom(4 << 20)
    c.push("admin/n", "grown.bin", grown)
    c.placed()
    c.run("pull", "admin/n", "--local-dir", folder)
    first = c.bundles("admin/n", "base.bin")[0]["hosts"]
    later = [b["hosts"] for b in c.bundles("admin/n", "grown.bin") if set(b["hosts"]) != set(first)]
    if not later or len(c.bundles("admin/n", "grown.bin")) < 2:
        raise rig.RigError("the file has no later bundle on other hosts")
    c.drop_caches()
    if not rig.CONTROL:
        gone = sorted(later[0], key=first.__contains__)[:21]
        c.kill(*gone)
        rig.until("the hosts to be lost", lambda: list(c.states().values()).count("lost") == len(gone))
    c.run("pull", "admin/n", "--revision", "plain", "--local-dir", folder)
    return [] if is_kept(c, folder, grown, ("admin/n", "grown.bin")) else ["grown.bin"]


def scenario(c):
    c.setup()
    gone = between_tags(c) + later_part(c)
    return not gone, f"neither the folder nor the hub has {gone}" if gone else "every file is on the disk or on the hub"


rig.main(scenario, hosts=52, control_config={"host-lost-after": "5s"})
