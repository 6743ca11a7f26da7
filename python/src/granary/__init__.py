"""Ships training steps from a trainer's tensors into live models, through a Granary hub. The manual is docs/python.md."""

from ._errors import GranaryError, ProcessDied, TensorError
from ._publisher import Pending, Publisher

__all__ = [
    "GranaryError",
    "Pending",
    "ProcessDied",
    "Publisher",
    "TensorError",
]
