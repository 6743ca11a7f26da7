# A bootstrap file switched off the guard for three lost folders

Found by a tester, which is a model. [A control folder of another history won an election](a-folder-of-another-history-wins.md) has how it showed, the
cause, the fix and its cost. `TestRollCallAmongTwoHistories` shows it.
