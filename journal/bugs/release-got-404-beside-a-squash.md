# A release of a branch got a 404 beside a squash

A model found this as an independent tester, in records of a cluster under load. `granary release REPO prod main` failed with `RevisionNotFound` for a commit that the user never named.

The hub resolved the name once, and a squash took that commit away while it was being checked. Now the hub begins again if the commit has gone, and gives a 503 after three tries.
It costs a release one more call to the leader. `TestAReleaseOfABranchOutlastsItsSquash` shows it.

The first try at a fix changed nothing: it asked through the cache, which answers as of the request's arrival.

The tester's script used 9,000 zero bytes as a safetensors file, which a release now refuses as cut short. With a valid header it fails on the sixth release, and passes with the fix.
