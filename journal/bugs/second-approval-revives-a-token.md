# Approving a device's code again brought back a revoked token

**Found by** a model. It was on the list of known issues.

**How it showed.** A user revoked the token that a device login had given, and approved the same code again. At the device's next poll the revoked secret worked again, for anybody who had it.

**Cause.** The token was derived from the device's code alone, so that a poll whose answer was lost could be repeated.

**Fix.** It is derived from the number of the approving command too. A poll that read an earlier approval's number is told to ask again.

Refusing a second approval would not do: the hub forgets the first after 15 minutes, and a code does not say how old it is.

## Cost

Version 5: two fields and a query, which a device's last poll makes.

## Tests

`TestDeviceLogin`, `TestDeviceLoginDuringAnUpgrade` and `TestALateClaimCannotUseANewApproval`.
