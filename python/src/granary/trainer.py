"""Publishes from transformers' Trainer. It is a module of its own, since only it needs transformers."""

import copy
import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
from transformers import PreTrainedModel, TrainerCallback, TrainerControl, TrainerState, TrainingArguments

from ._publisher import Pending, Publisher


class PublishCallback(TrainerCallback):
    """Publishes the model with its configuration and tokenizer, every so many steps and at the end. Training goes on during each push.

    The other arguments are those of Publisher and its `publish`. `last` is the newest step that has been published.
    """

    def __init__(
        self, repo: str, revision: str = "main", *, every: int = 1, dtype: torch.dtype | None = None, files: Mapping[str, str | bytes] | None = None
    ) -> None:
        if every < 1:
            raise ValueError("every must be at least 1")
        self._repo, self._revision, self._every, self._dtype, self._files = repo, revision, every, dtype, dict(files or {})
        self.last: Pending | None = None

    def on_train_begin(self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any) -> None:
        model = kwargs["model"]
        # The state_dict of these has placeholders, or names that from_pretrained does not know.
        if not isinstance(model, PreTrainedModel) or any(hasattr(p, "ds_id") or hasattr(p, "_fsdp_flattened") for p in model.parameters()):
            raise TypeError("PublishCallback takes a PreTrainedModel that is whole, or sharded by FSDP2. For any other, give a Publisher its tensors.")
        self._all_files = {**self._describe(model, kwargs.get("processing_class")), **self._files}
        self._publisher = Publisher(self._repo, self._revision, dist.group.WORLD if dist.is_initialized() else None, dtype=self._dtype)

    def on_step_end(self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any) -> None:
        if state.global_step % self._every == 0:
            self._publish(kwargs["model"], state.global_step)

    def on_train_end(self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any) -> None:
        with self._publisher:
            if state.global_step % self._every or args.load_best_model_at_end:
                self._publish(kwargs["model"], state.global_step)

    def _publish(self, model: PreTrainedModel, step: int) -> None:
        self.last = self._publisher.publish(model.state_dict(), step, self._all_files)

    def _describe(self, model: PreTrainedModel, tokenizer: Any) -> dict[str, bytes]:
        """Returns the files that save_pretrained would put beside the weights."""
        config = copy.deepcopy(model.config)
        config.architectures, config.dtype = [type(model).__name__.removeprefix("FSDP")], self._dtype or model.dtype
        with tempfile.TemporaryDirectory() as folder:
            for part in [config, model.generation_config if model.can_generate() else None, tokenizer]:
                if part is not None:
                    part.save_pretrained(folder)
            return {path.relative_to(folder).as_posix(): path.read_bytes() for path in Path(folder).rglob("*") if path.is_file()}
