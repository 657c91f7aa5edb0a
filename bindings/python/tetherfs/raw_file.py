"""Open files, as streams of the io module."""

import ctypes
import errno
import functools
import io
import os
import threading
from pathlib import PurePosixPath
from typing import IO, Any

from tetherfs._library import (AnyPath, NativeAttributes, OwnedPointer, call_function, check_range,
                               finalize_after)
from tetherfs.attributes import Attributes, convert_attributes
from tetherfs.failure_latch import FailureLatch

# Each call of the library passes to its thread and back, so io's default of 8 KiB is too small.
BUFFER_BYTES = 256 * 1024

_CREATION_FLAGS = {
    "r": 0,
    "w": os.O_CREAT | os.O_TRUNC,
    "x": os.O_CREAT | os.O_EXCL,
    "a": os.O_CREAT | os.O_APPEND,
}


def parse_mode(mode: str, encoding: str) -> int:
    """Returns the flags of open(2) for a mode of the built-in open. Also validates `encoding`."""
    flags = _CREATION_FLAGS.get(mode[:1])
    if flags is None or "".join(sorted(mode[1:])) not in ("", "b", "t", "+", "+b", "+t"):
        raise ValueError(f"invalid mode {mode!r}")
    "".encode(encoding)
    if "+" in mode:
        return flags | os.O_RDWR
    return flags | (os.O_RDONLY if mode[0] == "r" else os.O_WRONLY)


class RawFile(io.RawIOBase):
    """Owns a TetherfsFile. `close` makes the writes durable, and raises if any was lost.

    A write that has raised may have been applied, and a buffered stream would send its bytes again,
    so all later writes fail. A buffered stream drops the bytes that it has collected for a read
    that raises, so reads and writes then fail until a seek sets the position.
    """

    def __init__(self, pointer: OwnedPointer, name: AnyPath, mode: str) -> None:
        self.path = os.fspath(name)
        self.mode = f"{mode[0]}b{'+' if '+' in mode else ''}"
        # pandas writes Parquet to the local file of a writer's name, if that is str or bytes.
        self.name = PurePosixPath(os.fsdecode(self.path)) if self.writable() else self.path
        self._pointer = pointer
        self._reads = FailureLatch("read", self.path)
        self._writes = FailureLatch("write", self.path)
        vars(self).update(readinto=functools.partial(self._reads.call, self._read_into),
                          readall=functools.partial(self._reads.call, self._read_all),
                          write=functools.partial(self._writes.call, self._write_buffer))
        self._lock = threading.RLock()  # Guards the position, and keeps `close` from other calls.
        # None means the end of the file, which is fetched only when it is needed.
        self._position = None if self.mode[0] == "a" else 0

    def readable(self) -> bool:
        return self.mode[0] == "r" or "+" in self.mode

    def writable(self) -> bool:
        return self.mode != "rb"

    def seekable(self) -> bool:
        return True

    def has_failed_write(self) -> bool:
        return self._writes.has_failed()

    def _read_into(self, buffer: Any) -> int:
        length = memoryview(buffer).nbytes
        read_bytes = ctypes.c_size_t()
        with self._lock:
            offset = self.tell()
            self._call_function("read_file", offset, (ctypes.c_char * length).from_buffer(buffer),
                                length, ctypes.byref(read_bytes))
            self._position = offset + read_bytes.value
        return read_bytes.value

    def _read_all(self) -> bytes:
        parts = []
        length = BUFFER_BYTES // 4
        while True:
            buffer = bytearray(length)
            parts.append(memoryview(buffer)[:self._read_into(buffer)])
            if len(parts[-1]) < length:
                return b"".join(parts)
            length = min(4 * length, 64 * BUFFER_BYTES)

    def _write_buffer(self, buffer: Any) -> int:
        self._reads.check()
        data = bytes(memoryview(buffer))
        length, appends = len(data), self.mode[0] == "a"
        with self._lock:
            offset = 0 if appends else self.tell()
            self._call_function("write_file", offset, data, length)
            self._position = None if appends else offset + length
        return length

    def tell(self) -> int:
        with self._lock:
            if self._position is None:
                self._position = self.get_attributes().size
            return self._position

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        with self._lock:
            if whence == os.SEEK_CUR:
                offset += self.tell()
            elif whence == os.SEEK_END:
                offset += self.get_attributes().size
            elif whence != os.SEEK_SET:
                raise ValueError(f"unsupported whence {whence}")
            if offset < 0:
                raise OSError(errno.EINVAL, f"position {offset} is negative", self.path)
            self._position = check_range("position", offset)
            if whence != os.SEEK_CUR:
                self._reads.reset()
            return self._position

    def truncate(self, size: int | None = None) -> int:
        size = self.tell() if size is None else check_range("size", size)
        self._call_function("truncate_file", size)
        return size

    def sync(self) -> None:
        """Makes the writes that have reached this object durable and visible, as fsync does."""
        self._call_function("sync_file")

    def get_attributes(self) -> Attributes:
        attributes = NativeAttributes()
        self._call_function("get_file_attributes", ctypes.byref(attributes))
        return convert_attributes(attributes)

    def close(self) -> None:
        with self._lock:
            if not self.closed:
                super().close()
                self._pointer.close(self.path)

    def _call_function(self, name: str, *arguments: Any) -> None:
        with self._lock:
            if self.closed:
                raise ValueError("I/O operation on closed file")
            call_function(name, self._pointer, *arguments, path=self.path)


def open_stream(raw: RawFile, mode: str, encoding: str, newline: str | None) -> IO[Any]:
    """Adds buffering to `raw`, and in a text mode also decoding."""
    stream: IO[bytes]
    if not raw.writable():
        stream = io.BufferedReader(raw, BUFFER_BYTES)
    elif not raw.readable():
        stream = io.BufferedWriter(raw, BUFFER_BYTES)
    else:
        stream = io.BufferedRandom(raw, BUFFER_BYTES)
    finalize_after(stream, raw)
    if "b" in mode:
        return stream
    # Without write_through, a write that raises also drops the text of earlier writes.
    return io.TextIOWrapper(stream, encoding, newline=newline, write_through=True)
