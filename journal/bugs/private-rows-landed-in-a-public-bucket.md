# `push_to_hub(private=True)` published its rows in a public bucket

A model found this, as an independent tester. The `datasets` library says that it wants a private bucket only if `bucket_info` finds none.
The hub already made it say so for a public dataset. Buckets were added later, and their routes did not call that code. They now do.

`test/extra/rows.py` pushes to a public bucket with and without `private=True`.
