# What the first fixes of version 7 broke

Models that had not written the fixes tried to break them. None of these reached a release.

| Find | Cause | Now |
|---|---|---|
| One user's jobs got a 412 for about a tenth of their equal writes to a bucket | The other job's batch had not been answered yet, so this one looked like its repeat | The gateway asks for it again, eight times in 1.6 s, before it refuses |
| A node whose default folder links to its `dir` was told to empty it | Names were compared, and not folders | `os.SameFile` |
| The refusal of an empty argument printed a webhook's secret | It quoted the argument before | It gives the position |
| An unchanged rank failed a new step after a squash | One part was refused as a rerun before the others had come | Only a complete step is refused |
| A tag took one of the last N checkpoints | It counted a complete upload again | `TestATagDoesNotCountACompleteSaveAgain` |
| An adapter that was cut short displaced the sound ones | Its size was ignored beside a base 100 times larger, as a plot's is | The size of weights always counts |
| An empty `.bin` file stopped a release | It passed for a cut archive | Only a file that starts as one can be |
| The release of a prepared commit waited for hosts | It read every header again | It is examined when it is prepared |

Their other finds are open, with scripts in `test/known`. Most are jobs of which retention now keeps everything, and waits for hosts while headers are read.
