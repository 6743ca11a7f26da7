"""Ships training steps from a trainer's tensors into live models, through a Granary hub. The manual is docs/python.md."""

from ._errors import GranaryError, ProcessDied, TensorError
from ._follower import Follower
from ._publisher import Pending, Publisher
from ._update import Update

__all__ = [
    "Follower",
    "GranaryError",
    "Pending",
    "ProcessDied",
    "Publisher",
    "TensorError",
    "Update",
]
