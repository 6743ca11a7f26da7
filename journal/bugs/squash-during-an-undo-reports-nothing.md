# A squash during an undo reports that it freed nothing (open)

**Found by** a tester, which is a model. `test/known/catalog/squash_during_an_undo_reports_nothing.py` shows it.

**How it showed.** A squash answered with no freed files while another change to its repository was being undone. Its files were freed once the undo had ended.

**Cause.** Nothing is removed during an undo, and `Reclaim` then answers as if nothing were left to do.

A fix would have `Reclaim` say that it is held up, and the gateway wait. An interrupted undo can stay open for long, so the answer would also need a way to say that its figures are not final. It was not tried.
