"""Decides whether and when an fsspec output is published."""

import contextlib
import errno
import os
import threading
from typing import Any, Callable

from fsspec.transaction import Transaction

from tetherfs.call_stack import (find_new_error, is_called_by_exit_stack_close,
                                 list_closing_exit_stacks, list_current_errors)
from tetherfs.client import Client
from tetherfs.publication import Publication, may_end_successful_writer, raise_discard_error
from tetherfs.unfinished_outputs import OutputRegistration, show_warning

CloseFunction = Callable[[], None]


class Output:
    """The publication behind one file. It outlives the file in a transaction.

    Each method that ends the writing takes the function that closes the file's streams.
    """

    def __init__(self, client: Client, publication: Publication, path: str,
                 autocommit: bool, final_path: str, block_error: BaseException | None) -> None:
        """`block_error` has ended the block of the cached file that this output uploads."""
        self.path = path
        self.autocommit = autocommit
        self.is_open = True
        self.has_ended = False  # It was published or discarded.
        self.is_published = False
        self.is_in_transaction = False  # Its registration then lasts until the transaction ends.
        self.may_ignore_close_error = False  # Raising it then does not report the loss.
        self._is_stored = False
        self._client = client
        self._publication = publication
        self._process_id = os.getpid()
        self._block_error = block_error
        self._opening_errors = list_current_errors()
        self.opening_stacks = list_closing_exit_stacks()
        self._registration = OutputRegistration(client._config, path, final_path)

    def get_new_error(self) -> BaseException | None:
        """Returns the exception that is in progress, unless the file was opened during it."""
        return find_new_error(self._opening_errors)

    def close(self, close_streams: CloseFunction) -> None:
        if not self.is_open:
            return
        if self._block_error is not None:
            if message := self.abort(close_streams, self._block_error):
                show_warning(message)
            return
        try:
            self._store(close_streams)
            if self.autocommit:
                self.commit()
        except BaseException:
            if self.may_ignore_close_error:
                self._registration.mark_lost()
            else:
                self._registration.remove()
            raise
        if not self.is_in_transaction:
            self._registration.remove()

    def abort(self, close_streams: CloseFunction, error: BaseException) -> str | None:
        """Ends the writing after `error`. Returns a message for the user if it keeps the file."""
        if not self.is_open:
            return None
        if may_end_successful_writer(error):
            self._registration.mark_lost()
            self._store(close_streams)
            return (f"{self.path!r} was closed during {error!r} and may be partial, so it is not "
                    f"published; its content is in {self._keep_unpublished()!r}")
        if self._publication.has_failed_write():
            self.abandon(close_streams)
        else:
            self.discard(close_streams)
        return None

    def release(self, close_streams: CloseFunction) -> None:
        """Discards an open file whose last reference is dropped. Nothing shows it is complete."""
        if self.is_open and self._process_id == os.getpid():
            self._registration.mark_lost()
            self._remove_file(close_streams)
            show_warning(f"{self.path!r} was not closed, so it is not published")

    def check_stored(self) -> None:
        """Raises unless a commit has only the rename left to do."""
        if self.is_open:
            raise ValueError(f"{self.path!r} is still open, so its content may be incomplete")
        if not self._is_stored:
            raise OSError(errno.EIO, "the file was not closed successfully", self.path)

    def commit(self) -> None:
        self.check_stored()
        self.has_ended = True
        if self.is_in_transaction:
            self._registration.remove()  # The caller gets the error of the commit.
        self._publication.commit()
        self.is_published = True
        self._registration.remove_with_predecessors()

    def discard(self, close_streams: CloseFunction = lambda: None) -> None:
        self.has_ended = True
        self._registration.remove()
        self._remove_file(close_streams)

    def discard_as_lost(self, error: BaseException) -> None:
        """Keeps the registration, because the program may take `error` for a success."""
        self.has_ended = True
        self._remove_file(lambda: None)
        self._registration.report_discard(error)

    def abandon(self, close_streams: CloseFunction) -> None:
        """Discards the file after an error of its writer, which a transaction must report too."""
        self.discard(close_streams)
        self.has_ended = False

    def _remove_file(self, close_streams: CloseFunction) -> None:
        self.is_open = False
        with contextlib.suppress(OSError, ValueError):
            close_streams()
        self._publication.discard()

    def _store(self, close_streams: CloseFunction) -> None:
        self.is_open = False
        try:
            close_streams()
            self._publication.close_file()
        except BaseException:
            self._publication.discard()
            raise
        self._is_stored = True

    def _keep_unpublished(self) -> str:
        """Renames the stored file so that it outlives its publication. Returns its path."""
        self._is_stored = False
        self._publication._link_temporary_name()
        temporary_path = self._client.resolve_handle(self._publication.handle)
        path = f"{temporary_path.removesuffix('.tmp')}.unpublished"
        self._client.rename(temporary_path, path, replace=False)
        self._publication.discard()
        return path


class OutputTransaction(Transaction):  # type: ignore[misc]
    """Publishes nothing unless every file is stored, and ends even if a commit raises.

    A nested `with` block joins the outer one.
    """

    def __init__(self, file_system: Any) -> None:
        super().__init__(file_system)
        self.files: list[Output] = []
        # For each `with` block: the index of its first file, and the exceptions and the closing
        # exit stacks at its start.
        self._blocks: list[tuple[int, list[BaseException], list[object]]] = []
        self._is_active = False
        self._lock = threading.RLock()  # Orders add_output with the end of the transaction.

    def start(self) -> None:
        self._is_active = True
        self.fs._transaction, self.fs._intrans = self, True

    def add_output(self, output: Output) -> None:
        """Does nothing if the transaction has ended."""
        with self._lock:
            if self._is_active:
                output.is_in_transaction = True
                self.files.append(output)

    def complete(self, commit: bool = True) -> None:
        with self._lock:
            self._is_active = self.fs._intrans = False
        outputs = [output for output in self.files if not output.has_ended]
        self.files = []
        with contextlib.ExitStack() as cleanup:
            for output in outputs:
                cleanup.callback(output.discard)
                output._registration.remove()  # Each commit scans the remaining registrations.
            if commit:
                # A retry replaces an attempt that could not be stored.
                last_outputs = {output.path: output for output in outputs}
                outputs = [output for output in outputs if output.is_open or output._is_stored
                           or output is last_outputs[output.path]]
                for output in outputs:
                    output.check_stored()
                for output in outputs:
                    output.commit()

    def __enter__(self) -> "OutputTransaction":
        self.start()
        self._blocks.append((len(self.files), list_current_errors(), list_closing_exit_stacks()))
        return self

    def __exit__(self, error_type: type[BaseException] | None, error: BaseException | None,
                 traceback: object) -> None:
        start_index, opening_errors, opening_stacks = self._blocks.pop()
        unreported_error = None
        if error_type is None and is_called_by_exit_stack_close(opening_stacks):
            error = unreported_error = find_new_error(opening_errors)
        has_failed = error_type is not None or unreported_error is not None
        if error is not None and may_end_successful_writer(error):
            for output in self.files[start_index if self._blocks else 0:]:
                if not output.has_ended:
                    output.discard_as_lost(error)
        if not self._blocks:
            self.complete(commit=not has_failed)
        elif has_failed:
            for output in self.files[start_index:]:
                if not output.has_ended:
                    output.discard()
        if unreported_error is not None:
            raise_discard_error(unreported_error, "the transaction")
