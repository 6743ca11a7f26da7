"""A pull exits 0, and says nothing, beside another model's tokenizer.json, which transformers prefers to the revision's tokenizer.model.

It should fail, move the file or name it, as it does for old weights. With --control the leftover is model.safetensors."""

import os

from rig import CONTROL, LEAST, Cluster, main
from rig.weights import one_tensor


def test(c):
    repo, leftover = c.api().create_repo("admin/m").repo_id, "model.safetensors" if CONTROL else "tokenizer.json"
    c.commit(
        repo,
        {
            "config.json": b"{}",
            "tokenizer_config.json": b'{"tokenizer_class": "LlamaTokenizer"}',
            "tokenizer.model": os.urandom(5000),
            **{f"model-0000{i}-of-00002.safetensors": one_tensor(os.urandom(1000)) for i in (1, 2)},
        },
    )
    folder = c.folder("model", {leftover: b'{"model": {"vocab": {"of another model": 0}}}'})
    r = c.granary("pull", repo, "--local-dir", folder, "--no-peers", check=False)
    silent = r.returncode == 0 and leftover not in r.out and os.path.exists(f"{folder}/{leftover}")
    return not silent, f"beside an old {leftover} the pull exited {r.returncode}, and said {r.stderr.strip()[-160:]!r}"


main(test, Cluster(*LEAST))
