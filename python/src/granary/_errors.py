"""The errors that the package raises."""


class GranaryError(Exception):
    """Publishing or following has failed. The message says why."""


class ProcessDied(GranaryError):
    """The granary process that did the work has ended. Make a new Publisher or Follower to go on."""


class TensorError(GranaryError, ValueError):
    """A tensor cannot be published, or does not fit the model. Nothing has been changed."""
