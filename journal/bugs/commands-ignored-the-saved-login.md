# `retain`, `undo` and `space` ignored `hf auth login`

A model found this, as an independent tester, by following docs/push.md: `push` and `release` worked, and `retain` found no token.

The operator's commands read only `HF_TOKEN`. With none, they now ask the function that `push` and `pull` use. `TestTheSavedLoginServesIfNoTokenIsGiven` shows it.
