# One page of a listing was taken for all of it

**Found by** a tester, which is a model. Behind a proxy that added a `Link` header, an import brought 10,000 of 10,201 files and exited 0. A pull lists by the same code.

**Cause.** Only the first `Link` header was read, and only the exact text `rel="next"`.

**Fix.** All of them are read, and the relation may have no quotes, any case, or others beside it.

**Test.** `TestTheNextPageIsFoundAmongOtherLinks`.

**Cost.** None.
