# The first `imported/` tag of an id is believed (open)

Known since imports were built. A writer can tag any commit as `imported/ID` before the real import, and a download by that id then gives the writer's files.
A later import of that commit fails and says so, deleting the tag ends the wrong answer, and other owners are not affected.

## No rule can end it and keep imports as documented

The manual promises that a writer can import from any hub with Hugging Face's API, and that the source's ids then work here. Take an id X, and a source that lists the files F under it.

1. If X really has F, the import must succeed, and X must give F.
2. If X really has other files, X must not give F.

The source's answers are the same in both cases, and so is all that the importer and the hub see. X is the hash of a commit object, which has e-mail addresses, time zones and, through its tree, file modes.
The API gives none of those, so X cannot be recomputed. Any rule therefore treats both cases alike, and is wrong in one.

`test/known/catalog/first_imported_tag_is_believed.py` shows the second case with an unchanged `granary import`, and with `--control` the first. It also makes the tag by hand.

## What was considered

Each way leaves the bug, or gives up a part of that promise. None was built.

| Way | Problem |
|---|---|
| Only the importer's own requests may make such tags | A writer runs the importer against a source of their own, as the script does |
| Only admins may make such tags | The tag is still only a claim, and writers could no longer import |
| The id answers only for the user who imported it | A team's pinned ids stop working, which is what they are kept for |
| The record binds one repository, not its owner | The id still gives the wrong files there, and could give two trees under one owner |
| The hub asks the source | The writer names the source. With an operator's list of sources, other hubs and private repositories cannot be imported |
| The importer fetches the commit and tree objects by git's protocol, and the hub checks their hashes | This is a real proof, but only if ids without one are refused. That ends the ids of every source that has only the API, of a Granary's own imported ids, and of all imports so far |

The last is the one to build if that promise may be narrowed. It could not be tried against the public Hub here.
