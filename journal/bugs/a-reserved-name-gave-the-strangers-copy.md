# A newly reserved name still gave the stranger's cached copy

**Found by** a model, as an independent tester.

**How it showed.** A user had downloaded the upstream's `lab/model`. After `granary org add lab`, `hf download lab/model` exited 0 with those weights.

**Cause.** The stock client uses its cache after a plain "not found". The hub prevents that for a name that was readable lately, but knew the copy only by its stored name.

**Fix.** That check also looks at the stored name, while the copy exists and for as long after its deletion as for any repository.

## Cost

On a hub with an upstream, a download of a missing local name reads the token file and makes up to four more cached queries.

## Tests

`TestADownloadOfANewlyReservedNameCannotUseTheStrangersCopy`.
