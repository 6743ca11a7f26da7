# `upload_large_folder` undoes a commit if it runs across the upgrade

**Found by** a tester, which is a model. **It is still open.**

**How it showed.** A commit of the call landed at version 4, and its answer was lost. The cluster reached version 5, and a colleague replaced one of the files.
The call sent that file again, put the old bytes back, and exited 0. The colleague's commit stayed in the history.

**Cause.** The hub knows a repeat by a row for each file that the call has committed, and a count of later preuploads. Version 4 kept neither.

**Why it is not fixed.** The history does show the earlier commit, by its author and summary. But suppose that the user began a second run at version 4, to put the old bytes back on purpose.
Its preupload left no trace, so the catalog and the request are the same as for a repeat. One must land and the other must not.

| Considered, and not built | Problem |
|---|---|
| Take the commit in the history for the row | The second run's file is left out, and the call succeeds. That loses data, whereas the undone commit can be read back |
| Refuse such a commit | The call goes on through refusals and never asks again, so the second run could not land, even if resumed |

It can happen only to a run that committed before the cluster reached version 5. The manual now says so.

## Tests

`test/known/leads/large_folder_repeats_across_the_upgrade.py` shows it.
