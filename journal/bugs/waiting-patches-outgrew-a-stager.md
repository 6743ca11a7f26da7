# Waiting patches took a stager to twice its memory

**Found by** an independent tester, which is a model.

**How it showed.** 36 users pushed fine-tunes of one base that had to come from slow hosts. Its stager, with `--memory=512MiB`, reached 1,013 MiB.

**Cause.** The stager read each request whole before it reserved anything, and kept it while it waited.

**Fix.** It reserves a request's length before it reads a byte of it. Patches that wait for hosts may have half of that memory, and further ones are staged plain.
The tester's script then gave a peak of 234 MiB.

**Test.** `TestAPatchIsReadOnlyOnceThereIsMemoryForIt`.

**Cost.** Requests wait in the order in which they came, whoever sent them, since the user is named inside the body. A cold patch that is staged plain has the gateway read its base.
