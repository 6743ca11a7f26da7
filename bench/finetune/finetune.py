"""Fine-tune a small public model and save bf16 checkpoints, to measure patches on real weights.

    python finetune.py distilbert/distilgpt2 OUT docs/*.md

It needs torch and transformers. Master weights are fp32, and the optimiser is AdamW at a constant rate.
"""

import argparse
import importlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

# The project's own environments have neither package, so the type checker must not look for them.
torch: Any = importlib.import_module("torch")
transformers: Any = importlib.import_module("transformers")
safetensors: Any = importlib.import_module("safetensors.torch")

BATCH, LENGTH, LORA_RANK = 4, 64, 16


class LowRank(torch.nn.Module):  # type: ignore[misc]
    """Adds a trained product of two thin matrices to a frozen weight."""

    def __init__(self, rows: int, columns: int) -> None:
        super().__init__()
        self.a = torch.nn.Parameter(torch.randn(LORA_RANK, columns) / columns**0.5)
        self.b = torch.nn.Parameter(torch.zeros(rows, LORA_RANK))

    def forward(self, weight: Any) -> Any:
        return weight + self.b @ self.a


class Trainer:
    def __init__(self, name: str, text: str, out: Path) -> None:
        self.name, self.out = name, out
        self.tokenizer = transformers.AutoTokenizer.from_pretrained(name)
        self.tokens = torch.tensor(self.tokenizer(text, verbose=False).input_ids)
        self.masked = self.tokenizer.mask_token_id is not None

    def load(self) -> Any:
        kind = transformers.AutoModelForMaskedLM if self.masked else transformers.AutoModelForCausalLM
        return kind.from_pretrained(self.name).float().train()

    def save(self, model: Any, label: str) -> None:
        weights = {name: p.detach().bfloat16().contiguous() for name, p in model.named_parameters()}
        safetensors.save_file(weights, self.out / f"{label}.safetensors")

    def train(self, model: Any, rate: float, steps: int) -> Iterator[int]:
        optimiser = torch.optim.AdamW([p for p in model.parameters() if p.requires_grad], lr=rate, fused=True)
        for step in range(1, steps + 1):
            starts = torch.randint(len(self.tokens) - LENGTH, (BATCH, 1))
            inputs = labels = self.tokens[starts + torch.arange(LENGTH)]
            if self.masked:
                hidden = torch.rand(inputs.shape) < 0.15
                inputs, labels = inputs.masked_fill(hidden, self.tokenizer.mask_token_id), labels.masked_fill(~hidden, -100)
            loss = model(input_ids=inputs, labels=labels).loss
            loss.backward()
            torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
            optimiser.step()
            optimiser.zero_grad()
            print(f"step {step} loss {loss.item():.3f}", flush=True)
            yield step

    def full(self, rate: float) -> None:
        model = self.load()
        self.save(model, "base")
        for step in self.train(model, rate, 1000):
            if step in (10, 100, 900, 1000):
                self.save(model, f"full-{step}")

    def last_layers(self, rate: float) -> None:
        model = self.load().requires_grad_(False)
        layers = next(m for m in model.modules() if isinstance(m, torch.nn.ModuleList))
        layers[-2:].requires_grad_(True)
        list(self.train(model, rate, 100))
        self.save(model, "last-layers-100")

    def lora(self, rate: float) -> None:
        model = self.load().requires_grad_(False)
        layers = next(m for m in model.modules() if isinstance(m, torch.nn.ModuleList))
        adapted = [m for m in layers.modules() if hasattr(m, "weight") and m.weight.dim() == 2]
        for m in adapted:
            torch.nn.utils.parametrize.register_parametrization(m, "weight", LowRank(*m.weight.shape))
        list(self.train(model, 10 * rate, 100))
        for m in adapted:
            torch.nn.utils.parametrize.remove_parametrizations(m, "weight")
        self.save(model, "lora-100")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model")
    parser.add_argument("out", type=Path)
    parser.add_argument("texts", type=Path, nargs="+")
    parser.add_argument("--rate", type=float, default=2e-5, help="LoRA takes ten times as much")
    parser.add_argument("--runs", nargs="+", choices=["full", "last_layers", "lora"], default=["full", "last_layers", "lora"])
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)
    torch.manual_seed(0)
    trainer = Trainer(args.model, "\n".join(p.read_text(errors="replace") for p in args.texts), args.out)
    for run in args.runs:
        getattr(trainer, run)(args.rate)


if __name__ == "__main__":
    main()
