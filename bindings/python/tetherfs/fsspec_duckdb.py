"""The outputs of DuckDB, which closes a file only after a success, but not every kind of file.

It releases a gzip or zstd stream and an export's scripts in the same way after a success and after
a failure, when no error can reach it any more. So those are refused while one still can.
"""

import errno
import posixpath
from typing import Any

from tetherfs.fsspec_files import WriteOnlyOutputFile

_COMPRESSED_PREFIXES = (b"\x1f\x8b", b"\x28\xb5\x2f\xfd")
_EXPORT_SCRIPT_NAMES = ("schema.sql", "load.sql")


def _make_refusal(subject: str, path: str) -> OSError:
    return OSError(errno.ENOTSUP, f"DuckDB does not close {subject}, so a partial one could not be "
                   "told from a complete one; write it to a path on a TetherFS mount", path)


def check_duckdb_path(path: str) -> None:
    if posixpath.basename(path) in _EXPORT_SCRIPT_NAMES:
        raise _make_refusal("a script of EXPORT DATABASE", path)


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
