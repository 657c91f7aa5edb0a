"""Streams with the attributes that fsspec expects of a file."""

import errno
import functools
import io
import os
from types import TracebackType
from typing import IO, Any, cast

from fsspec.compression import compr

from tetherfs._library import finalize_after
from tetherfs.call_stack import (find_error_of_file_block, is_called_by_exit_stack_close,
                                 is_called_by_pyarrow_finalizer, is_leaving_with_block)
from tetherfs.failure_latch import FailureLatch
from tetherfs.fsspec_output import Output
from tetherfs.raw_file import BUFFER_BYTES, RawFile
from tetherfs.unfinished_outputs import show_discard_warning, show_warning


class InputFile(io.BufferedReader):
    """Reads the file that it has opened, even if another file replaces its name."""

    def __init__(self, raw: RawFile) -> None:
        super().__init__(raw, BUFFER_BYTES)
        self.path = raw.path
        self.get_attributes = raw.get_attributes

    @property
    def size(self) -> int:
        return self.get_attributes().size


class CompressingFile(io.RawIOBase):
    """Owns `file`. fsspec's compressors do not close theirs, which would hide its errors."""

    def __init__(self, file: IO[bytes], compression: str) -> None:
        self.name, self.mode = file.name, file.mode
        self._file = file
        self._compressor = compr[compression](file, mode=file.mode[0].replace("x", "w"))
        self._writes = FailureLatch("write", os.fspath(self.name))
        vars(self).update(write=functools.partial(self._writes.call, self._compressor.write))

    def writable(self) -> bool:
        return True

    def tell(self) -> int:
        return int(self._compressor.tell())

    def flush_compressor(self) -> None:
        self._compressor.flush()
        self._file.flush()

    def close(self) -> None:
        if not self.closed:
            super().close()
            with self._file:
                self._compressor.close()
            self._writes.check()


class CompressedAppendFile(io.BufferedWriter):
    def __init__(self, raw: CompressingFile) -> None:
        super().__init__(raw, BUFFER_BYTES)
        self._flush_compressor = raw.flush_compressor
        finalize_after(self, raw)

    def flush(self) -> None:
        super().flush()
        self._flush_compressor()


class OutputFile(io.BufferedIOBase):
    """Tells an Output how the writing has ended. A subclass adds a buffered stream of io."""

    def __init__(self, raw: io.RawIOBase, output: Output) -> None:
        self._output = output
        super().__init__(raw, BUFFER_BYTES)  # type: ignore[call-arg]
        self.path, self.autocommit = output.path, output.autocommit
        self._is_wrapper_finalizing = False
        finalize_after(self, raw)

    def close(self) -> None:
        """During an exception it discards the output, and lets that exception continue.

        The finalizer of a wrapper closes after a failure too, so its call does nothing.
        """
        if self._is_wrapper_finalizing or is_called_by_pyarrow_finalizer():
            self._is_wrapper_finalizing = False
            return
        error = self._output.get_new_error()
        if error is None or not self._output.is_open:
            self._output.close(super().close)
            return
        if message := self._output.abort(super().close, error):
            raise OSError(errno.ECANCELED, message)
        if error is not find_error_of_file_block():
            show_discard_warning(repr(self.path), error)
        if not is_leaving_with_block(error):
            # An `except` clause could otherwise continue as if the file were published.
            raise error

    def commit(self) -> None:
        self._output.close(super().close)
        if not self.autocommit:
            self._output.commit()

    def discard(self) -> None:
        self._output.discard(super().close)

    def _dealloc_warn(self, wrapper: object) -> None:
        """The finalizers of io's wrappers call this before `close`, which then does nothing."""
        self._is_wrapper_finalizing = True

    def __del__(self) -> None:
        self._output.release(super().close)

    def __exit__(self, error_type: type[BaseException] | None, error: BaseException | None,
                 traceback: TracebackType | None) -> None:
        if error is None and is_called_by_exit_stack_close(self._output.opening_stacks):
            self.close()
        elif error is None:
            self._output.close(super().close)
        elif message := self._output.abort(super().close, error):
            show_warning(message)


class WriteOnlyOutputFile(OutputFile, io.BufferedWriter):  # type: ignore[misc]
    pass


class ReadWriteOutputFile(OutputFile, io.BufferedRandom):  # type: ignore[misc]
    pass


class PyarrowOutputFile(WriteOnlyOutputFile):
    """Stores each write before it returns, as long as all earlier ones had the same length.

    pyarrow.fs.copy_files writes so, and ignores the error of `close`.
    """

    def __init__(self, raw: RawFile, output: Output) -> None:
        super().__init__(raw, output)
        output.may_ignore_close_error = True
        self._write_lengths: set[int] = set()

    def write(self, buffer: Any) -> int:
        length = super().write(buffer)
        if len(self._write_lengths) <= 1:
            self._write_lengths.add(length)
            try:
                self.flush()
                cast(RawFile, self.raw).sync()
            except BaseException:
                self._output.abandon(super().close)
                raise
        return length


class TextOutputFile(io.TextIOWrapper):
    """Keeps no text of its own, so that its OutputFile alone decides about the publication."""

    def __init__(self, file: OutputFile, **text_options: Any) -> None:
        super().__init__(cast(IO[bytes], file), write_through=True, **text_options)

    def __exit__(self, error_type: type[BaseException] | None, error: BaseException | None,
                 traceback: TracebackType | None) -> None:
        self.buffer.__exit__(error_type, error, traceback)
