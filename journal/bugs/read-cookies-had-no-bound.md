# The cookies of reads signed a browser out, and overfilled a request

A tester, which is a model, opened a card with 200 images, and Chromium dropped its login to make room. A review had found that each thread of `HfFileSystem` adds a cookie
until the load balancer answers 400.

Each file had a cookie with its own name. An answer could delete only those that its request had shown, so requests at the same time passed the limit together.
A file is now written into two of 96 fixed slots, and a browser that is signed in gets none. With 900 threads that each read a file, the client ended with 111 cookies and 8 kB, and
with a folder for each, with 142 and 9 kB. A listing still has a cookie of its own name until the process has 31.

The old limit also forgot the oldest file, which could then go on in another version. A file whose slots are both overwritten now counts as read.

## Cost

A process that has read many files gets one 412 for a file that was replaced since it first saw the revision, even if it had not read that one. Its stream of a file that
ever replaced another is not resumed once both slots are overwritten, which has a chance of about 8% after 16 other files and 54% after 64. Before, it was none up to 64, and then certain.

Tests: `TestAnyNumberOfThreadsLeaveFewCookies`, `TestABrowserGetsNoCookieForAnImage` and `TestAnOpenFileIsNotForgottenAmongManyOthers` in `internal/gateway/pinning`.
