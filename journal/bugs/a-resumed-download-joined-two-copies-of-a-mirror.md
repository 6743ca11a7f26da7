# A resumed download joined two versions of a mirror's file

**Found by** a model, as an independent tester.

**How it showed.** A mirror was deleted and imported again, with newer weights, between the two halves of a `curl -C -`. The file was half old and half new.

**Cause.** The gateway asked when the upstream's name had last been freed, but the catalog notes the stored name.

**Fix.** It asks about the stored name.

## Cost

After such a deletion a resume by branch is refused with 412, as in any repository that was made again.

## Tests

`TestAResumedDownloadNeverJoinsTwoCopiesOfAMirror`.
