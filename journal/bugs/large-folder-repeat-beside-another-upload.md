# A repeat of `upload_large_folder` lands beside another upload of its path

**Open: no answer completes both histories below, and refusing both was tried and failed.** It is what is left of [the rule for repeats](large-folder-repeat-undoes-a-commit.md).
The script is `test/known/clients/large_folder_repeat_beside_another_upload.py`.

Two folders have the same file. In both histories, run A commits it, run B asks about it and is killed, and the user uploads a newer file.

| History | Then | The last commit |
|---|---|---|
| A is killed before its answer arrives | A is resumed | Is a repeat, so it must not undo the newer file |
| A gets its answer | B is resumed | Has never landed, so it must land |

A proxy recorded each request's method, URL, headers and body. Apart from the repository's name, the host, the token, trace ids, the number in `seen=`, and the ids and values of cookies,
the two histories were equal: 17 requests with 1.32, and 14 with 0.36. The hub lands both. To leave both out would have an upload exit 0 without its file.
A 412 in place of leaving a file out [was tried](resume-after-a-twin-upload.md) on a plain repeat: 0.36 keeps trying, and the group's new files never land.

**What this does not show.** Some cases could be told apart, the script's among them. There the abandoned preupload names another size, and the repeat comes from the process that still has its first cookies.
A rule that used either would narrow the bug. It needs more in the catalog's rows and commands, and was not built.
