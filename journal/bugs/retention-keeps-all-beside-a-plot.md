# Retention keeps every checkpoint of a Trainer job with a changing picture (open)

`test/known/known/retention_keeps_all_beside_a_plot.py` shows it. Nothing is lost, and `gc` names the branch.

**Cause.** Trainer's two commits count as one upload only if the second copies all the new large files of the first. It does not copy the picture, so they look like two pieces of a checkpoint.

**Why it stays.** The rule could leave small files out of that comparison. But a size does not tell a picture from a small head, and [that guess has cost a checkpoint before](tags-took-a-small-last-piece.md).
A job that commits weights and a head, and later a copy of its best weights, leaves the same history. If such uploads counted, that job would be open to the loss that
`retention_trusts_a_first_piece.py` shows, where today it keeps everything. This is from reading the code: no rule was tried.
