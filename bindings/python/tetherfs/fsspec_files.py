"""Streams with the attributes that fsspec expects of a file."""

import contextlib
import io
import warnings
from types import TracebackType
from typing import IO, Any, cast

from fsspec.compression import compr

from tetherfs.publication import Publication
from tetherfs.raw_file import BUFFER_BYTES, RawFile


class InputFile(io.BufferedReader):
    """Reads the file that it has opened, even if another file replaces its name."""

    def __init__(self, raw: RawFile) -> None:
        super().__init__(raw, BUFFER_BYTES)
        self.path = raw.name
        self._get_attributes = raw.get_attributes

    @property
    def size(self) -> int:
        return self._get_attributes().size


class OutputFile(io.BufferedIOBase):
    """Publishes its bytes in `close` if `autocommit` is set, and otherwise in `commit`."""

    mode = "wb"

    def __init__(self, publication: Publication, path: str, autocommit: bool,
                 compression: str | None) -> None:
        self.path = self.name = path
        self.autocommit = autocommit
        self._publication = publication
        self._stream: IO[bytes] = compr[compression](publication.file, mode="w")

    def writable(self) -> bool:
        return True

    def readable(self) -> bool:
        return self._stream.readable()

    def seekable(self) -> bool:
        return self._stream.seekable()

    def write(self, buffer: Any) -> int:
        return self._stream.write(buffer)

    def read(self, size: int | None = -1) -> bytes:
        return bytes(self._stream.read(-1 if size is None else size))

    read1 = read

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        return self._stream.seek(offset, whence)

    def tell(self) -> int:
        return self._stream.tell()

    def truncate(self, size: int | None = None) -> int:
        return self._stream.truncate(size)

    def close(self) -> None:
        if self.closed:
            return
        if self.autocommit:
            self.commit()
        else:
            super().close()
            self._stream.close()

    def commit(self) -> None:
        super().close()
        self._stream.close()
        self._publication.commit()

    def discard(self) -> None:
        super().close()
        with contextlib.suppress(OSError):
            self._stream.close()
        self._publication.discard()

    def __del__(self) -> None:
        """IOBase would close the file, and so publish it after an uncaught exception."""
        if not self.closed and self.autocommit:
            self.discard()
            warnings.warn(f"{self.path!r} was not closed, so it is not published", RuntimeWarning)

    def __exit__(self, error_type: type[BaseException] | None, error: BaseException | None,
                 traceback: TracebackType | None) -> None:
        if error_type is None:
            self.close()
        else:
            self.discard()


class TextOutputFile(io.TextIOWrapper):
    """Discards its output in the same cases as an OutputFile."""

    def __init__(self, output: OutputFile, **text_options: Any) -> None:
        self._output = output
        super().__init__(cast(IO[bytes], output), **text_options)

    def __del__(self) -> None:
        self._output.__del__()

    def __exit__(self, error_type: type[BaseException] | None, error: BaseException | None,
                 traceback: TracebackType | None) -> None:
        if error_type is None:
            self.close()
        else:
            self._output.discard()
