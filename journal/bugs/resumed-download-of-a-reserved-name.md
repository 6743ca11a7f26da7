# A resumed download joined a mirror's file and a local one

This was a known issue, which a model had found by reading. A download of a mirrored model is cut off, an operator reserves the name, and somebody pushes to it. The download resumes with the local file.

## Cause

The catalog knows a mirror only by its stored name, so the local repository's name seemed never to have meant anything else.

## Fix

A name of which there is or was a mirror counts as reassigned when its local repository was made.

## Cost

On a hub with an upstream, a read that asks about names makes up to three more cached lookups. Such a repository's files cannot be resumed by branch without `If-Range`.

## Test

`TestAResumedDownloadNeverJoinsTwoCopiesOfAMirror` in `test/e2e`.
