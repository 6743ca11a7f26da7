# A folder that --accept-loss gave up won an election

Found by a tester, which is a model. [A control folder of another history won an election](a-folder-of-another-history-wins.md) has how it showed, the
cause, the fix and its cost. `TestRollCallAmongTwoHistories` shows it.
