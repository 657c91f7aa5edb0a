"""A client of TetherFS that needs no mount. docs/python.md is its manual."""

from tetherfs.attributes import Attributes, Handle
from tetherfs.client import Client
from tetherfs.errors import OutcomeUnknownError, StaleHandleError
from tetherfs.publication import Publication

__all__ = [
    "Attributes",
    "Client",
    "Handle",
    "OutcomeUnknownError",
    "Publication",
    "StaleHandleError",
]
