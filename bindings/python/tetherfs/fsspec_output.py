"""Decides whether and when an fsspec output is published."""

import contextlib
import ctypes
import errno
import os
import sys
import warnings
from typing import Any, Callable

from fsspec.transaction import Transaction

from tetherfs.call_stack import Opener
from tetherfs.client import Client
from tetherfs.publication import Publication

CloseFunction = Callable[[], None]

# Python's own exit status if it cannot flush its standard streams.
_LOST_OUTPUT_EXIT_STATUS = 120

# After a success, DuckDB closes all files except gzip and zstd streams and an export's scripts.
_COMPRESSED_PREFIXES = (b"\x1f\x8b", b"\x28\xb5\x2f\xfd")
_EXPORT_SCRIPT_NAMES = ("schema.sql", "load.sql")


def _fail_process_at_exit() -> None:
    """Calls exit(3) again after Python's finalization. glibc then runs the remaining handlers."""
    libc = ctypes.CDLL(None)
    libc["__cxa_atexit"](libc.exit, ctypes.c_void_p(_LOST_OUTPUT_EXIT_STATUS), None)


class Output:
    """The publication behind one file. It outlives the file in a transaction.

    Each method that ends the writing takes the function that closes the file's streams.
    """

    def __init__(self, client: Client, publication: Publication, path: str,
                 autocommit: bool) -> None:
        self.path = path
        self.autocommit = autocommit
        self.is_open = True
        self.has_ended = False  # It was published or discarded.
        self._is_stored = False
        self._client = client
        self._publication = publication
        self._process_id = os.getpid()
        self._opener = Opener()
        self._opening_error = sys.exc_info()[1]

    def get_new_error(self) -> BaseException | None:
        """Returns the exception that is being handled, unless the file was opened during it."""
        error = sys.exc_info()[1]
        return None if error is self._opening_error else error

    def is_opened_by_pyarrow(self) -> bool:
        return "pyarrow" in self._opener.adapter_packages

    def is_owned_by_native_call(self) -> bool:
        """Returns whether a running native function, such as a query of DuckDB, has opened it."""
        return (self.is_open and not self._opener.adapter_packages
                and self._opener.is_in_opening_call())

    def close(self, close_streams: CloseFunction) -> None:
        if self.is_open:
            self._store(close_streams)
            if self.autocommit:
                self.commit()

    def abort(self, close_streams: CloseFunction, error: BaseException) -> None:
        """Ends the writing after `error`."""
        if not self.is_open:
            return
        # Nobody reports these two, so the program may take the output for complete.
        if isinstance(error, GeneratorExit) or isinstance(error, SystemExit) and not error.code:
            self._store(close_streams)
            self._keep_unpublished(f"was closed during {error!r}")
        else:
            self.discard(close_streams)

    def release(self, close_streams: CloseFunction, is_in_cycle: bool) -> None:
        """Ends the writing when the last reference to an open file is dropped.

        DuckDB and pyarrow end complete files so, and an exception ends partial ones so.
        journal/python-client.md gives the reason for each case.
        """
        if not self.is_open or self._process_id != os.getpid():
            return
        if self._publication.has_failed_write() or (
                self.is_opened_by_pyarrow() and self._opener.is_in_opening_call()):
            self.abandon(close_streams)
        elif (is_in_cycle or sys.is_finalizing() or self.get_new_error() is not None
              or not self._opener.is_running()):
            self._store(close_streams)
            self._keep_unpublished("was not closed")
        elif not self.autocommit:
            self._store(close_streams)
        else:
            try:
                self._publish_released_file(close_streams)
            except OSError:
                _fail_process_at_exit()  # A finalizer's exception is only printed.
                raise

    def check_stored(self) -> None:
        """Raises unless a commit has only the rename left to do."""
        if self.is_open:
            raise ValueError(f"{self.path!r} is still open, so its content may be incomplete")
        if not self._is_stored:
            raise OSError(errno.EIO, "the file was not closed successfully", self.path)

    def commit(self) -> None:
        self.check_stored()
        self.has_ended = True
        self._publication.commit()

    def discard(self, close_streams: CloseFunction = lambda: None) -> None:
        self.is_open, self.has_ended = False, True
        with contextlib.suppress(OSError, ValueError):
            close_streams()
        self._publication.discard()

    def abandon(self, close_streams: CloseFunction) -> None:
        """Discards the file after an error of its writer, which a transaction must report too."""
        self.discard(close_streams)
        self.has_ended = False

    def _store(self, close_streams: CloseFunction) -> None:
        self.is_open = False
        try:
            close_streams()
            self._publication.close_file()
        except BaseException:
            self._publication.discard()
            raise
        self._is_stored = True

    def _publish_released_file(self, close_streams: CloseFunction) -> None:
        is_native, name = self.is_owned_by_native_call(), os.path.basename(self.path)
        self._store(close_streams)
        if is_native and name in _EXPORT_SCRIPT_NAMES:
            self.commit()  # Each has a single write, so it cannot be partial.
        elif is_native and not self._is_compressed():
            self._keep_unpublished("was not closed")
        else:
            try:
                self._rename_file(lambda temporary_name: name)
            except FileExistsError:
                if is_native:
                    _fail_process_at_exit()  # Its user has no file to close.
                self._keep_unpublished("was not closed and its name exists")

    def _is_compressed(self) -> bool:
        with self._client.open_handle(self._publication.handle) as file:
            return bool(file.read(4).startswith(_COMPRESSED_PREFIXES))

    def _keep_unpublished(self, reason: str) -> None:
        self._is_stored = False
        path = self._rename_file(lambda name: f"{name.removesuffix('.tmp')}.unpublished")
        warnings.warn(f"{self.path!r} {reason}, so it is not published; its content is in {path!r}",
                      RuntimeWarning)

    def _rename_file(self, get_new_name: Callable[[str], str]) -> str:
        """Gives the stored file a name that is unused in its directory. Returns its path."""
        temporary_path = self._client.resolve_handle(self._publication.handle)
        directory, name = os.path.split(temporary_path)
        path = os.path.join(directory, get_new_name(name))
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
        self._block_start_indexes: list[int] = []

    def start(self) -> None:
        self.fs._intrans, self.fs._transaction = True, self

    def complete(self, commit: bool = True) -> None:
        outputs = [output for output in self.files if not output.has_ended]
        self.files = []
        self.fs._intrans = False
        with contextlib.ExitStack() as cleanup:
            for output in outputs:
                cleanup.callback(output.discard)
            if commit:
                for output in outputs:
                    output.check_stored()
                for output in outputs:
                    output.commit()

    def __enter__(self) -> "OutputTransaction":
        self.start()
        self._block_start_indexes.append(len(self.files))
        return self

    def __exit__(self, error_type: type[BaseException] | None, *error_details: object) -> None:
        start_index = self._block_start_indexes.pop()
        if not self._block_start_indexes:
            self.complete(commit=error_type is None)
        elif error_type is not None:
            for output in self.files[start_index:]:
                output.discard()
