# A device login failed across two releases, and could revive a revoked token

**Found by** a tester, which is a model, while it upgraded a cluster node by node from version 4.

**How it showed.** A login that began on a gateway of one release got `authorization_pending` from those of the other until its code expired. That was a known cost of [an earlier fix](device-login-loses-its-answer.md).
And until the version rose, a new gateway still [brought back a revoked token](second-approval-revives-a-token.md), which no gateway of version 4 does.

**Cause.** New gateways derived the secret and the token from the device's code at once, though the catalog could not yet number approvals, and old gateways take the code itself for the secret.

**Fix.** Until version 5 a gateway gives out the short codes of version 4. Any short code is treated as it was then, with a random token.

## Cost

A login that begins before the version rises fails if its answer is lost, as it does in version 4.

## Tests

`TestDeviceLoginBesideGatewaysOfVersion4`.
