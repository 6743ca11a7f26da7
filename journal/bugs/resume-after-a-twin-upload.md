# A resumed `upload_large_folder` exits 0 without a file that another run had committed

**Open: no answer completes both histories below, and refusing both was tried and failed.** It is what is left of [an earlier bug](resumed-large-folder-was-dropped.md), which a tester, a model, found.
The script is `test/known/clients/resumed_large_folder_passes_for_a_repeat.py`.

Two folders have the same file. In both histories, run A asks about it and is killed, run B commits it, and the user deletes it.

| History | Then | The last commit |
|---|---|---|
| B gets its answer | A is resumed | Has never landed, so it must land |
| B is killed before its answer arrives | B is resumed | Is a repeat, so it must not undo the deletion |

A proxy recorded each request's method, URL, headers and body. Apart from the repository's name, the host, the token, trace ids, the number in `seen=`, and the ids and values of cookies,
the two histories were equal: 17 requests with 1.32, and 14 with 0.36. The client keeps the difference in the folder's `.cache`, and sends nothing of it.

**The attempt.** A refusal is wrong for neither history, so the catalog was made to answer 412 where it now leaves a file out. A run was resumed after a lost answer, with one new file in its folder.
1.32 gave up after 8 commits. 0.36 had sent 459 and was still going after 40 s. With both, the new file never landed, while the unchanged hub took it in one commit. The change was not kept.
