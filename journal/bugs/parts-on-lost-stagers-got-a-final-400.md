# An upload in parts got a final 400 while the stagers were down

A model found this, as an independent tester, by stopping all stagers for 30 s before an upload without Xet was completed. The catalog's search for the parts leaves out files that cannot be read, and the gateway took that for "not uploaded".

The answer now says which it is, and an unreadable part gets a 503. `TestAPartOnLostStagersGetsARetryableErrorAndAnUnknownOneDoesNot` shows it. Client 0.36 does not repeat that request, so its user must.
