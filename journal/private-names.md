# Names that were private

`hf upload` and `push_to_hub` create the repository if there is none. After a private repository was renamed or deleted, a job's next upload made
a public one under the old name, and exited 0. `hf upload --private` to a public repository did the same.

## What clients send

Read in each client's source:

| Call | 2.9 and 1.32 | 0.36 | JavaScript |
|---|---|---|---|
| `hf upload` | nothing | `private: false` | |
| `create_repo`, `push_to_hub` | nothing | nothing | nothing |
| Asking for private | `visibility: private` | `private: true` | `visibility: private` |
| Asking for public | `visibility: public` | `private: false` | `visibility: public` |
| Refusals that `exist_ok` passes over | 401 to 403, 409 | 403, 409 | |

So `private: false` is no evidence of a wish, and only a 400 stops an upload. A reader's `--private --create-pr` got a 403 and went on as well.
`datasets` creates a repository only if it finds none, so its `private=True` never reaches the hub for an existing one.

## Options

| Option | Why not, or cost |
|---|---|
| Make every new repository private | It changes what all existing scripts get |
| Answer 409, so that the upload follows a rename | No help after a deletion. A repository that was renamed and then published would get the job's later checkpoints |
| Refuse the name | It stops a training run, and deleting and creating again is common |
| Take the visibility from the deleted repository | That row goes after the grace, and a monthly job outlives it |
| **Keep one row for each freed name** | The name and one byte, for good |

The first design looked only at where a name leads now. It missed the usual release: rename the private run, then publish it. So a name is judged
as it was when it was given up, and is also private for as long as it leads to a private repository.

A public repository that is moved, handed over or undeleted onto such a name would get the job's files too. Making it private would change a visibility unasked,
so those are refused, or take another name.

## Names that were freed before version 3

Copying them at the upgrade would read the whole audit trail in one command. Instead the trail is read when such a name is next wanted, up to 10,000 entries of
its last repository. If that does not show it to have been public, it counts as private. A name that no entry mentions and that leads nowhere has left no record.
That is so for deletions under version 1.

## Writes that do not create

All of the above judged a name only when a repository was created. `upload_folder` creates nothing, so after "rename, then publish" it followed the former name
into the public repository. And `hf upload` without `--repo-type` made a public model beside a private dataset. `test/e2e/formernames_test.go` showed both with all three clients.

| Option | Why not, or why |
|---|---|
| Refuse every write under a former name of a public repository | The shortest rule, but it stops jobs whose repository was always public, for no gain |
| Free the former names when a repository is published | It breaks the servers that read the old name, and a commit that is under way still lands |
| Check at the gateway alone | A commit's body can take minutes. The test that publishes meanwhile fails |
| A name in each command | Over a dozen commands, and the next one forgets it |
| **The name in the log entry, beside the token** | Chosen. One check runs before any command, and the gateway asks the same question first, so that no bytes are sent in vain |

We first thought that refusing writes was enough. But `push_to_hub` of `datasets` asks `repo_info` for the repository's id and uploads to that, so the hub itself
handed it the public name. Under a name that takes no writes, `repo_info` now answers with that name. While the repository is private it still gives the present name, as
the public Hub does. So a `push_to_hub` that began before the publication is an upload to the present name, and lands.

Uploading bytes through an LFS batch or a copy is not refused, since nobody else can read them before a commit.
