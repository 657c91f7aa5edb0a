"""Identifies the library that is calling, for which fsspec's interface has no parameter.

It reads only the calling thread's frames. Python 3.11 can free those of others during a traversal.
"""

import ctypes
import os
import sys
from types import FrameType
from typing import Iterator

_MAX_NATIVE_FRAME_COUNT = 64
_libc = ctypes.PyDLL(None)


class _SymbolInfo(ctypes.Structure):
    """Dl_info of dladdr(3)."""

    _fields_ = [("library_path", ctypes.c_char_p), ("other_fields", ctypes.c_void_p * 3)]


def _iterate_frames(frame: FrameType | None) -> Iterator[FrameType]:
    while frame is not None:
        yield frame
        frame = frame.f_back


def _get_package(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__", "")).partition(".")[0]


def is_called_by_duckdb() -> bool:
    """Returns whether DuckDB's extension module is on the native stack. It has no Python frames."""
    addresses, symbol = (ctypes.c_void_p * _MAX_NATIVE_FRAME_COUNT)(), _SymbolInfo()
    return any(_libc.dladdr(ctypes.c_void_p(address), ctypes.byref(symbol))
               and os.path.basename(symbol.library_path).startswith((b"duckdb.", b"_duckdb."))
               for address in addresses[:_libc.backtrace(addresses, len(addresses))])


def may_be_called_by_copy_files() -> bool:
    """Returns whether the caller is pyarrow.fs.copy_files, or any worker thread of pyarrow."""
    frames = [frame for frame in _iterate_frames(sys._getframe(1))
              if _get_package(frame) not in ("tetherfs", "fsspec")]
    pyarrow_functions = [frame.f_code.co_name for frame in frames
                         if _get_package(frame) == "pyarrow"]
    return "copy_files" in pyarrow_functions or 0 < len(pyarrow_functions) == len(frames)


def is_leaving_with_block(error: BaseException) -> bool:
    """Returns whether a running __exit__ method has received `error`."""
    for frame in _iterate_frames(sys._getframe(1)):
        if frame.f_code.co_name == "__exit__":
            for value in frame.f_locals.values():
                if any(item is error for item in (value if type(value) is tuple else (value,))):
                    return True
    return False
