# `control remove` exited 1 and took effect

**Found by** a tester, which is a model, once. Its message was not kept, so these two causes come from reading the code.

1. The leader lost the lead during a try that it had logged. The command took a follower's old list of members to mean that nothing had happened, and the next leader
   refused it with "is not a control node". That refusal now counts as success after such a try, if the node was a member then. Before, a mistyped name could
   also exit 0 if the first try got no answer.
2. The leader checked the change again at each applied entry, even after proposing it. A voter that had just fallen silent then gave a refusal of what was already in the log.
   It no longer checks a change that it has under way.

If no leader answers after a try, the command cannot know, and now says that the change may have been made. None of this costs anything.

**Tests.** `TestARemovalThatAnEarlierTryMadeSucceeds` and `TestAProposedRemovalIsNotRefused`.
