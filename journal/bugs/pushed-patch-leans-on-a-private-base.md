# A pushed patch leaned on a base that its sender could not read

It was never released.

Anybody can come to have a patched bundle, by uploading the same bytes. If they then sent the next version with `granary push`, the stager coded it against
that bundle's base, and recorded the base as being of their own repository. `inspect` then showed them a private bundle's hash and hosts, and how much any bytes differ from it.

The leader checks this for a stock push, but a pushed patch never passes the leader. The stager now takes one only if all the previous version's carriers are of the same repository.
Any other is staged plain, and the leader decides after the commit. `TestAPushedPatchLeansOnNoBaseThatItsSenderCannotRead` fails without that.
