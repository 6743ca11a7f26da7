# A push past the quota did not raise `StorageLimitError`

`huggingface_hub` 2.10 raises that only for `X-Error-Code: StorageLimitReached`, and the hub gave codes only to 404s. Every refusal for a quota now has it: `TestARefusalTellsTheQuotaOnlyToWriters`.
