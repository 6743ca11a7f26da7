# One lost answer made `hf auth login` wait in vain

**Found by** a tester, which is a model.

**How it showed.** The connection dropped on the poll that carried the token. Every later poll got `authorization_pending`, while the page said that the device was signed in.

**Cause.** The first claim deleted the approval, and a missing approval means one that has not come yet. A lost denial had the same effect.

**Fix.** An approval stays until it expires, and every poll gets the same token. The gateway derives two things from the device's code: the token, and the secret that
goes into the catalog's log. If the token has been revoked, the device is denied.

The first fix gave the token a new secret at each poll, because I had taken the device's code itself to be needed in the log. A second tester, also a model, held up one poll until
the device had signed in with the next. The late one then ended the token that the device had saved.

## Cost

Version 5: three fields. The device's code is now as secret as its token. A login that begins [before the version rises](device-login-across-releases.md) can still lose its answer.

## Tests

`TestADeviceThatLostItsAnswerGetsTheSameToken`. `TestDeviceLogin` expected the endless `authorization_pending`. It now checks that
a second poll leaves the token as it is, and that a revoked token does not come back.
