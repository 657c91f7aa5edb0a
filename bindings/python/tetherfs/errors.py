"""The errors for which Python has no built-in subclass of OSError."""

import errno


class StaleHandleError(OSError):
    """The object was deleted. Its handle never names another object."""


class OutcomeUnknownError(OSError):
    """The timeout ended during a mutation, which is applied once or not at all."""


ERROR_TYPES: dict[int, type[OSError]] = {
    errno.ESTALE: StaleHandleError,
    errno.EINPROGRESS: OutcomeUnknownError,
}
