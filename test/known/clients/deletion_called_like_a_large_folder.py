"""A script gives its commits the message of upload_large_folder, and deletes one path twice in a day. The second deletion succeeds
and does nothing. --control uses another message."""

from rig import CONTROL, Cluster, main


def test():
    message = "Tidy up" if CONTROL else "Add files using upload-large-folder tool"
    with Cluster() as c:
        code = f"""
            api.create_repo("admin/m")
            for _ in range(2):
                api.upload_file(repo_id="admin/m", path_in_repo="w", path_or_fileobj=b"x")
                api.delete_file("w", "admin/m", commit_message={message!r})"""
        c.python(code, check=True)
        status = c.http("/admin/m/raw/main/w")[0]
        return status == 404, f"the deleted file gets {status}"


if __name__ == "__main__":
    main(test)
