# A repeat undid a later commit after lost cookies, or beside another thread

**Found by** reasoning in [earlier work](../repeated-commits.md), and shown by a tester, which is a model, with 2.9 and 1.32.

**How it showed.** An answer was lost, a colleague committed, and the repeat landed. It also took one of these: an upload that only deleted, and a refused connection;
only small files, and a refused connection before the first try; or another thread's preupload of the same path.

**Cause.** A request was doubted only if its first try had shown a preupload, and any later preupload cleared it.

**Fix.** Under [the rule for repeats](repeat-undoes-a-colleagues-commit.md), a preupload does not clear a process that has missed its own commit's answer. A first try with no preupload is doubted too,
if it has `upload_folder`'s default message or writes a file. The copy of a small file looks the same, but the client looks up its paths first, and that sets a cookie.

**Cost.** A new process that commits only small files, which other processes have preuploaded, gets a 412 for a day if it repeats an earlier commit's files and message, unless it names its parent.

**Tests.** `TestARepeatUndoesNothingWithoutItsPreupload`, `TestARepeatUndoesNothingWhileAnotherThreadUploadsItsPath`.
