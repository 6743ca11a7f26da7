# Ranges with no cookies joined two versions after 15 minutes

A tester, which is a model, read half of a file with `curl -r`, and the other half 16 minutes after it was replaced. The refusal had lapsed by then.

It no longer lapses. A range of a file that has replaced another needs an opening of this version. [The rule's page](parts-of-two-versions.md) has what was tried, and the cost.

A range at the start of the file, or one counted from its end, is itself an opening after 15 minutes. So a program that reads the start last, and that late, still mixes. It sends
what a new reader of a header sends, and that one must be served.

Test: `TestARangeWithNoCookiesNeedsAnOpeningOfItsVersion` in `internal/gateway/pinning`. Three older tests expected the bare range to be served, and now expect a refusal or open the file.
