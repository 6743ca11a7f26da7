# `load_dataset` gives a bucket's old rows: no fix on the hub

An independent tester, which is a model, replaced a file in a bucket. `load_dataset` in a new process gave the old rows.

## Why no answer prevents it

This is from reading `datasets` 5.2.0 and `huggingface_hub` 2.10.0.

`datasets` does notice the new time of the file, and builds the dataset again. But it takes the file from its cache of downloads, where the key is the path and the `ETag` or `etag` entry of `HfFileSystem.info`.
That method builds its dictionary from fixed names, and neither is among them. So the key is the path alone, whatever the hub answers. Folders' times play no part.

Up to that lookup, a load with an empty cache sends the same requests as one with the old file. So the only answer that prevents the old rows is to refuse `datasets` every path that has had another file, for good. That would refuse plain use.

## What was done

`docs/buckets.md` says how to avoid it. The script in `test/known` used to pass on such a warning, and now passes only on the right rows.
