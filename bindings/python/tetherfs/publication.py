"""Atomic publication of one file."""

import contextlib
import errno
import os
from types import TracebackType
from typing import IO, Any, NoReturn

from tetherfs._library import NO_REPLACE, TEMPORARY_NAME, OwnedPointer, call_function
from tetherfs.call_stack import (find_new_error, is_called_by_exit_stack_close,
                                 is_raised_by_argument_parser, list_closing_exit_stacks,
                                 list_current_errors)
from tetherfs.raw_file import RawFile
from tetherfs.unfinished_outputs import (OutputRegistration, allocate_sequence_number,
                                         remove_registrations, show_discard_warning)


def may_end_successful_writer(error: BaseException) -> bool:
    """Returns whether a program would not take `error` for a failure."""
    return (isinstance(error, (GeneratorExit, StopIteration))
            or isinstance(error, SystemExit) and not error.code
            # The Exit of click and typer. After --help, no command has run.
            or isinstance(error, RuntimeError) and getattr(error, "exit_code", None) == 0
            and not is_raised_by_argument_parser(error))


def raise_discard_error(error: BaseException, subject: str) -> NoReturn:
    """Reports that ExitStack.close has discarded an output during `error`."""
    if may_end_successful_writer(error):
        raise OSError(errno.ECANCELED, f"ExitStack.close ran during {error!r}, so the output may "
                      "be partial and is not published")
    show_discard_warning(subject, error)
    raise error


class Publication:
    """A file without a name, which `commit` puts at its path. Without a commit it is removed.

    As a context manager it gives `file`, and commits if the block ends without an exception.
    For one thread at a time.
    """

    def __init__(self, pointer: OwnedPointer, raw: RawFile, file: IO[Any], replace: bool,
                 config: str) -> None:
        self.file = file
        self.handle = raw.get_attributes().handle  # Valid from the commit on.
        self._pointer: OwnedPointer | None = pointer
        self.has_failed_write = raw.has_failed_write
        self._path = raw.path
        self._flags = 0 if replace else NO_REPLACE
        self._opening_errors = list_current_errors()
        self._opening_stacks = list_closing_exit_stacks()
        self._config = config
        self._absolute_path = "/" + os.fsdecode(raw.path).lstrip("/")
        self._process_id = os.getpid()
        self._sequence_number = allocate_sequence_number()
        self._loss: OutputRegistration | None = None

    def close_file(self) -> None:
        """Closes `file`. Raises unless all its writes are durable."""
        self.file.close()
        if self.has_failed_write():
            raise OSError(errno.EIO, "a write has failed or was interrupted, so the file is not "
                          "published", self._path)

    def commit(self) -> None:
        """Closes `file` and renames it. A failure discards it."""
        if self._pointer is None:
            raise ValueError(f"the publication of {self._path!r} has ended")
        try:
            self.close_file()
            call_function("commit_publication", self._pointer, self._flags, path=self._path)
        finally:
            self.discard()
        remove_registrations(self._config, self._absolute_path, self._sequence_number)

    def _link_temporary_name(self) -> None:
        """Makes `handle` valid without a commit. Requires close_file."""
        call_function("commit_publication", self._pointer, TEMPORARY_NAME, path=self._path)

    def discard(self) -> None:
        """Removes the file unless it was committed. During an outage the file can remain."""
        if self._loss is not None:
            self._loss.remove()
        pointer, self._pointer = self._pointer, None
        if pointer is not None:
            with contextlib.suppress(OSError):
                self.file.close()
            with contextlib.suppress(OSError):
                pointer.close(self._path)

    def _abort(self, error: BaseException) -> None:
        """Discards the file. That is a loss if the program may take `error` for a success."""
        self.discard()
        if may_end_successful_writer(error) and self._process_id == os.getpid():
            self._loss = OutputRegistration(self._config, self._absolute_path, self._absolute_path)
            self._loss.report_discard(error)

    def __enter__(self) -> IO[Any]:
        return self.file

    def __exit__(self, error_type: type[BaseException] | None, error: BaseException | None,
                 traceback: TracebackType | None) -> None:
        if self._pointer is None:
            return
        if error is not None:
            self._abort(error)
        elif error_type is not None:
            self.discard()
        elif (is_called_by_exit_stack_close(self._opening_stacks)
              and (error := find_new_error(self._opening_errors))):
            self._abort(error)
            raise_discard_error(error, repr(self._absolute_path))
        else:
            self.commit()
