# A commit landed twice if only the head of its answer arrived

**Found by** a tester, which is a model, with 2.9 and 1.32.

**How it showed.** The connection broke between the answer's headers and its body. `hf upload` sent the commit again, undid a colleague's, and exited 0.

**Cause.** The client keeps cookies as soon as it has the headers, so the cookie that says "heard" came with the repeat.

**Fix.** That cookie counts only if the process has gone on: it has asked about the path again, or heard a later commit of it. Otherwise the request gets the head or one 412.
It does not get the first answer, because a program that preuploads once and commits twice sends the same request and means it.

**Cost.** That program gets one 412, if somebody else changed the file in between. A commit with no preupload, such as a deletion, is still believed.

**Test.** `TestARepeatUndoesNothingIfOnlyTheAnswersHeadArrived`.
