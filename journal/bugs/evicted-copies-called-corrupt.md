# Healthy stagers logged "bundle data is corrupt"

**Found by** a tester, which is a model, in the logs of a run under load. No script shows it.

**Cause.** From the code: a leg surveys a stager's copies, waits for the state before it, and only then reads them. Pages that are evicted meanwhile read as zeros, and fail their check.
The leg then fetched the bytes, so no sum was wrong.

**Fix.** After a failure the leg looks for a hole. A copy that is gone or has one gives no warning. `granary_check_bad_copies_total` still counts it, as its description says.
Keeping the file open from the survey on would not have helped, since holes are punched in place.

## Cost

None.

## Tests

`TestACopyThatIsEvictedWhileOpenIsMissingAndNotCorrupt`.
