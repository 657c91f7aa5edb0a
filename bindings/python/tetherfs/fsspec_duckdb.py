"""The outputs of DuckDB, which closes a file only after a success, but not every kind of file.

It releases a gzip or zstd stream and an export's scripts in the same way after a success and after
a failure, when no error can reach it any more. So those are refused while one still can.
"""

import contextlib
import errno
import io
import posixpath
import weakref
from typing import Any

from tetherfs.attributes import Attributes
from tetherfs.call_stack import is_called_by_duckdb
from tetherfs.fsspec_files import InputFile, WriteOnlyOutputFile
from tetherfs.fsspec_output import Output

_COMPRESSED_PREFIXES = (b"\x1f\x8b", b"\x28\xb5\x2f\xfd")
_EXPORT_SCRIPT_NAMES = ("schema.sql", "load.sql")
# DuckDB uses no cached bytes of a file whose modification time is in the future.
_UNCACHEABLE_TIME_SECONDS = 253_370_764_800  # 9999-01-01


def _make_refusal(subject: str, path: str) -> OSError:
    return OSError(errno.ENOTSUP, f"DuckDB does not close {subject}, so a partial one could not be "
                   "told from a complete one; write it to a path on a TetherFS mount", path)


def is_duckdb_call(path: Any) -> bool:
    """DuckDB passes a URL. Python code that it calls is on its stack too."""
    return str(path).startswith("tetherfs://") and is_called_by_duckdb()


def check_duckdb_path(path: str) -> None:
    if posixpath.basename(path) in _EXPORT_SCRIPT_NAMES:
        raise _make_refusal("a script of EXPORT DATABASE", path)


def get_final_path(path: str) -> str:
    """DuckDB writes the replacement of an existing file under its name with a prefix."""
    directory, name = posixpath.split(path)
    return posixpath.join(directory, name.removeprefix("tmp_") or name)


class DuckdbOutputFile(WriteOnlyOutputFile):
    """Refuses a compressed stream by its first bytes, since an option can compress any name."""

    def write(self, buffer: Any) -> int:
        if self.tell() == 0 and bytes(buffer[:4]).startswith(_COMPRESSED_PREFIXES):
            self.discard()
            raise _make_refusal("a gzip or zstd file", self.path)
        return super().write(buffer)

    def close(self) -> None:
        """Ignores the exception that the thread is handling, which is older than the query."""
        if self._output.is_open:
            self.__exit__(None, None, None)
        else:
            self._output.check_stored()


class DuckdbFiles:
    """The open files of one file system. DuckDB names them by their paths in each call."""

    def __init__(self) -> None:
        self._outputs: weakref.WeakValueDictionary[str, DuckdbOutputFile] = (
            weakref.WeakValueDictionary())
        self._inputs: weakref.WeakValueDictionary[int, InputFile] = weakref.WeakValueDictionary()
        # The first version for which find_modification_time has returned a path's second.
        self._versions: dict[tuple[str, int], tuple[int, int, int]] = {}

    def open_output(self, raw: io.RawIOBase, output: Output) -> DuckdbOutputFile:
        file = self._outputs[output.path] = DuckdbOutputFile(raw, output)
        return file

    def add_input(self, file: InputFile) -> None:
        self._inputs[id(file)] = file

    def discard_output(self, path: str) -> bool:
        """Returns whether DuckDB still held an unpublished output to `path`, open or failed."""
        file = self._outputs.pop(path, None)
        if file is None or file._output.is_published:
            return False
        file.discard()
        return True

    def _list_input_attributes(self, path: str) -> list[Attributes]:
        attributes = []
        for reference in self._inputs.valuerefs():
            if (file := reference()) is not None and file.path == path:
                with contextlib.suppress(ValueError):  # It is closed.
                    attributes.append(file.get_attributes())
        return attributes

    def find_modification_time(self, path: str) -> int | None:
        """Returns that of the open inputs with `path`, in seconds, unless it is ambiguous.

        DuckDB takes a path and a whole second for the identity of the bytes in its cache.
        """
        versions = {(attributes.modification_time_ns, attributes.id, attributes.size)
                    for attributes in self._list_input_attributes(path)}
        if not versions:
            return None
        version = versions.pop()
        seconds = version[0] // 10**9
        if versions or self._versions.setdefault((path, seconds), version) != version:
            return _UNCACHEABLE_TIME_SECONDS
        return seconds

    def find_size(self, path: str) -> int | None:
        """Returns that of the open inputs with `path`, or else of the open output to it.

        Another file may have replaced an input, and its size would cut the read short.
        """
        sizes = {attributes.size for attributes in self._list_input_attributes(path)}
        if len(sizes) > 1:
            raise OSError(errno.ESTALE, "DuckDB has opened the file before and after it was "
                          "replaced, so its size is ambiguous; close the cursors that read the "
                          "earlier file, and repeat the query", path)
        if sizes:
            return sizes.pop()
        output = self._outputs.get(path)
        return None if output is None or output.closed else output.tell()
