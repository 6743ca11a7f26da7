# A pull deleted a job's only copy after `hf download` had looked at the folder

**Found by** a model, as an independent tester. A job uploaded its folder, `hf download` brought a README into it, and the hub's copy of the checkpoint was purged. The next pull deleted the original, and said nothing.

**Cause.** The stock client writes the same note for a file that it finds right as for one that it fetches. The pull took a note from an ancestor for proof of a download.

**Fix.** Only a pull's own record makes a file an older version that may go unasked. A file that is only noted is deleted if the hub can still give all of it, and is otherwise set aside.
The tester's cause was half of it: a pull that found a noted file right also listed it as its own, so one more pull before the purge would have brought the loss back.

**Test.** "Noted files that the hub has lost" and the cases after it in `TestWhatAPullMayRemoveOrReplace`. Its case "a reshard after a download" demanded the bug, since its hub had purged that commit. It now uses a commit that is served.

**Cost.** Two requests for each such file when it leaves. A folder that `hf download` filled may have one version set aside, if retention has dropped that. Later steps are the pull's own, and do not pile up.

**Left.** A noted original is still deleted while the hub has it, since nothing tells it from a download. A noted file that an earlier release's pull has listed as its own stays listed so.
