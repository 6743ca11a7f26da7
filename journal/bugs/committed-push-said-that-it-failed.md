# A push that was committed said that it had failed

A model found this, as an independent tester. The answer to the commit was lost, and the trainer had deleted the folder. The second try could not read the small files, and the push exited 1 with "changed during the push".

Only a timeout or a signal during the wait for other parts made a push ask the hub what had become of it. Now every failure after the first try at sending the part does, unless the hub has refused one of several parts.
The push withdraws its part, which returns the commit if there is one and otherwise prevents it. If the hub does not answer that either, the push says that it does not know.

`TestAPushWhoseSecondTryFailsSaysThatItsFirstWasCommitted` fails without the fix. A push that succeeds pays nothing. One that gives up on the hub takes up to 30 s longer to do so.
