import torch
from steps import assert_same


def test_the_callback_publishes_a_model_that_loads(cluster, repo, tmp_path):
    from tokenizers import Tokenizer, models
    from transformers import AutoModelForCausalLM, AutoTokenizer, LlamaConfig, LlamaForCausalLM, PreTrainedTokenizerFast, Trainer, TrainingArguments

    from granary.trainer import PublishCallback

    model = LlamaForCausalLM(LlamaConfig(vocab_size=99, hidden_size=64, intermediate_size=128, num_hidden_layers=2, num_attention_heads=4))
    tokenizer = PreTrainedTokenizerFast(tokenizer_object=Tokenizer(models.WordLevel({"a": 0, "b": 1}, "a")), pad_token="a")
    rows = [{"input_ids": row, "labels": row} for row in torch.randint(99, (10, 8)).tolist()]
    args = TrainingArguments(tmp_path, max_steps=5, per_device_train_batch_size=2, save_strategy="no", report_to=[], use_cpu=True)
    callback = PublishCallback(repo, every=2, dtype=torch.bfloat16, files={"README.md": "A run"})
    Trainer(model, args, train_dataset=rows, processing_class=tokenizer, callbacks=[callback]).train()

    commits = cluster.api(f"/models/{repo}/commits/main")
    assert ([commit["title"] for commit in commits[:3]], commits[0]["id"]) == (["Step 5", "Step 4", "Step 2"], callback.last.result())
    assert_same(AutoModelForCausalLM.from_pretrained(repo).state_dict(), model.bfloat16().state_dict())
    assert (AutoTokenizer.from_pretrained(repo)("b").input_ids, cluster.get(f"/{repo}/resolve/main/README.md")) == ([1], b"A run")
