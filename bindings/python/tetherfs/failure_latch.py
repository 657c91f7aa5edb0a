"""Remembers that a call of a stream has raised."""

import errno
import functools
from typing import Any, Callable


class FailureLatch:
    """`call(function, *arguments)` fails with EIO once any earlier call has not returned.

    A signal handler can raise on entry to a Python function, before its first `try`. So the calls
    are counted in C, as the misses of an empty lru_cache, and `call` must be invoked from C too.
    The caller serializes the calls, as the buffered streams of the io module do.
    """

    def __init__(self, operation: str, path: str | bytes) -> None:
        self.call = functools.lru_cache(maxsize=0)(self._call_function)
        self._returned_call_count = 0
        self._message = f"an earlier {operation} has failed or was interrupted"
        self._path = path

    def has_failed(self, running_call_count: int = 0) -> bool:
        return self.call.cache_info().misses != self._returned_call_count + running_call_count

    def check(self, running_call_count: int = 0) -> None:
        if self.has_failed(running_call_count):
            raise OSError(errno.EIO, self._message, self._path)

    def reset(self) -> None:
        self._returned_call_count = self.call.cache_info().misses

    def _call_function(self, function: Callable[..., Any], *arguments: Any) -> Any:
        self.check(running_call_count=1)
        result = function(*arguments)
        self._returned_call_count += 1
        return result  # A call here could run a signal handler.
