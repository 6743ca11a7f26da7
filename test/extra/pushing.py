"""Runs the examples of docs/push.md. Run as: pushing.py trainer FOLDER, or under torchrun as: pushing.py ranks FOLDER."""

import re
import subprocess
import sys
from pathlib import Path

import huggingface_hub
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp


def example(name):
    manual = (Path(__file__).parent / "../../docs/push.md").read_text()
    blocks = re.findall(r"```python\n(.*?)```", manual, re.DOTALL)
    [code] = [block for block in blocks if f" {name}(" in block]
    defined: dict = {}
    exec(code, defined)  # noqa: S102
    return defined[name]


def trainer(folder):
    import transformers

    config = transformers.GPT2Config(vocab_size=300, n_positions=16, n_embd=32, n_layer=1, n_head=2)
    rows = [{"input_ids": ids, "labels": ids} for ids in torch.randint(300, (32, 16))]

    def train(name, callbacks=None, resume=None):
        model = transformers.GPT2LMHeadModel(config)
        args = transformers.TrainingArguments(f"{folder}/{name}", max_steps=4, save_steps=2, report_to=[], use_cpu=True)
        transformers.Trainer(model, args, train_dataset=rows, callbacks=callbacks).train(resume_from_checkpoint=resume)
        return model.state_dict()

    unbroken = train("first", [example("Push")("admin/trained"), example("Push")("admin/served", resumable=False)])
    commits = huggingface_hub.list_repo_commits("admin/trained")
    assert [c.title for c in commits][:-1] == ["Step 4", "Step 2"]
    for repo in "admin/trained", "admin/served":
        loaded = transformers.AutoModelForCausalLM.from_pretrained(repo)
        torch.testing.assert_close(loaded.state_dict(), unbroken, rtol=0, atol=0)
    assert not {"trainer_state.json", "optimizer.pt"} & set(huggingface_hub.list_repo_files("admin/served"))
    halfway = subprocess.check_output(["granary", "pull", "admin/trained", "--revision", commits[1].commit_id], text=True)
    torch.testing.assert_close(train("second", resume=halfway.strip()), unbroken, rtol=0, atol=0)


def ranks(folder):
    dist.init_process_group("gloo")
    rank = dist.get_rank()
    for step in (1.0, 2.0):
        example("save_and_push")({f"layer{rank}": torch.full((50_000,), step)}, f"{folder}/{step}", "admin/ranked")
    huggingface_hub.create_repo("admin/stock", exist_ok=True)
    own = [f"__{rank}_0.distcp"] + [".metadata"] * (rank == 0)
    example("upload_together")({name: f"{folder}/2.0/{name}" for name in own}, "admin/stock")
    dist.barrier()
    for repo, commits in {"admin/ranked": 3, "admin/stock": 2}.items():
        assert len(huggingface_hub.list_repo_commits(repo)) == commits
        state = {f"layer{i}": torch.zeros(50_000) for i in range(dist.get_world_size())}
        dcp.load(state, checkpoint_id=huggingface_hub.snapshot_download(repo))
        assert all((layer == 2).all() for layer in state.values())
    dist.destroy_process_group()


{"trainer": trainer, "ranks": ranks}[sys.argv[1]](sys.argv[2])
