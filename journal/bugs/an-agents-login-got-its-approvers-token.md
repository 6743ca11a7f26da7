# `hf auth login --agent` gave a bot its approver's own token

**Found by** a model that read the changes in `huggingface_hub` 2.10.

**How it showed.** An operator approved the login of `--agent night-bot`. The page never named the agent, and the program could then run `granary user list`.

**Cause.** The client names the agent in the form's `login_hint`, and the hub did not read the form.

**Fix.** Such a login gets a 501 before any code is given out, which says how to make a service account and its token. Honouring the hint would need accounts that belong to a person.

**Test.** `TestALoginAsAnAgentIsRefused`.
