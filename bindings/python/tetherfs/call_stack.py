"""Identifies the library that is calling, for which fsspec's interface has no parameter.

It reads only the calling thread's frames. Python 3.11 can free those of others during a traversal.
"""

import ctypes
import inspect
import itertools
import opcode
import os
import sys
import traceback
from types import FrameType
from typing import Iterator

_MAX_NATIVE_FRAME_COUNT = 64
_libc = ctypes.PyDLL(None)
_ARROW_DESTRUCTOR_SYMBOL = b"_ZN5arrow2io8internal19CloseFromDestructorEPNS0_13FileInterfaceE"
_POOL_WORKER_FUNCTIONS = (("multiprocessing.pool", "worker"),
                          ("concurrent.futures.process", "_process_worker"),
                          ("joblib.externals.loky.process_executor", "_process_worker"))
_CLICK_PACKAGES = ("click", "rich_click", "typer")


class _SymbolInfo(ctypes.Structure):
    """Dl_info of dladdr(3)."""

    _fields_ = [("library_path", ctypes.c_char_p), ("library_address", ctypes.c_void_p),
                ("name", ctypes.c_char_p), ("address", ctypes.c_void_p)]


def _iterate_native_symbols() -> Iterator[_SymbolInfo]:
    addresses = (ctypes.c_void_p * _MAX_NATIVE_FRAME_COUNT)()
    for address in addresses[:_libc.backtrace(addresses, len(addresses))]:
        symbol = _SymbolInfo()
        if _libc.dladdr(ctypes.c_void_p(address), ctypes.byref(symbol)):
            yield symbol


def _iterate_frames(frame: FrameType | None) -> Iterator[FrameType]:
    while frame is not None:
        yield frame
        frame = frame.f_back


def _get_package(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__", "")).partition(".")[0]


def is_called_by_duckdb() -> bool:
    """Returns whether DuckDB's extension module is on the native stack. It has no Python frames."""
    return any(os.path.basename(symbol.library_path).startswith((b"duckdb.", b"_duckdb."))
               for symbol in _iterate_native_symbols())


def is_called_by_pyarrow_finalizer() -> bool:
    """Returns whether the caller is a __del__ method of pyarrow, or a destructor of Arrow."""
    # The interpreter empties sys.modules before its last finalizers.
    return (sys.is_finalizing() or "pyarrow" in sys.modules) and (
        any(frame.f_code.co_name == "__del__" and _get_package(frame) == "pyarrow"
            for frame in _iterate_frames(sys._getframe(1)))
        or any(symbol.name == _ARROW_DESTRUCTOR_SYMBOL for symbol in _iterate_native_symbols()))


def find_pool_worker_frame() -> FrameType | None:
    """Returns the frame of the loop that runs this thread's tasks, if it belongs to a pool."""
    for frame in _iterate_frames(sys._getframe(1)):
        if frame.f_code.co_name == "_bootstrap":
            break  # The outer frames are those of the process that has forked this one.
        if (frame.f_globals.get("__name__"), frame.f_code.co_name) in _POOL_WORKER_FUNCTIONS:
            return frame
    return None


def is_running_task(frame: FrameType, worker_frame: FrameType) -> bool:
    """Returns whether `frame` is in a task, and not in the loop's own work between two tasks."""
    return any(ancestor.f_back is worker_frame
               and ancestor.f_code.co_name not in ("get", "put", "_sendback_result")
               for ancestor in _iterate_frames(frame))


def may_be_called_by_copy_files() -> bool:
    """Returns whether the caller is pyarrow.fs.copy_files, or any worker thread of pyarrow."""
    frames = [frame for frame in _iterate_frames(sys._getframe(1))
              if _get_package(frame) not in ("tetherfs", "fsspec")]
    pyarrow_functions = [frame.f_code.co_name for frame in frames
                         if _get_package(frame) == "pyarrow"]
    return "copy_files" in pyarrow_functions or 0 < len(pyarrow_functions) == len(frames)


def _find_exit_frame() -> FrameType | None:
    """Returns the innermost __exit__ call, unless a generator in it could catch its exception."""
    for frame in _iterate_frames(sys._getframe(1)):
        if frame.f_code.co_flags & inspect.CO_GENERATOR:
            break
        if frame.f_code.co_name == "__exit__":
            return frame
    return None


def _get_exit_error(frame: FrameType | None) -> BaseException | None:
    """Returns the exception that the __exit__ call in `frame` passes on."""
    if frame is None:
        return None
    arguments = inspect.getargvalues(frame)
    values = [arguments.locals.get(name) for name in arguments.args]
    if isinstance(variable_arguments := arguments.locals.get(arguments.varargs or ""), tuple):
        values.extend(variable_arguments)
    # An ExitStack updates its argument after each callback, and from Python 3.13 this variable.
    if _get_package(frame) == "contextlib" and "exc" in arguments.locals:
        values = [arguments.locals["exc"]]
    return next((value for value in values if isinstance(value, BaseException)), None)


def _is_command_return(error: BaseException) -> bool:
    """Returns whether `error` is the Exit that click 8.1 raises once a command has returned."""
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__)]
    return (all(_get_package(frame) in _CLICK_PACKAGES for frame in frames)
            and {frame.f_code.co_name.lstrip("_") for frame in frames} == {"main", "exit"})


def is_raised_by_argument_parser(error: BaseException) -> bool:
    return any(_get_package(frame) in _CLICK_PACKAGES and frame.f_code.co_name == "parse_args"
               for frame, _ in traceback.walk_tb(error.__traceback__))


def list_current_errors() -> list[BaseException]:
    """Returns the exception of the innermost __exit__ call, and the one that is being handled.

    Each can be missing after a failure: ExitStack.close passes None, and an ExitStack does not
    handle the exception of one callback during the next.
    """
    errors = (_get_exit_error(_find_exit_frame()), sys.exc_info()[1])
    return [error for error in errors if error is not None and not _is_command_return(error)]


def find_new_error(opening_errors: list[BaseException]) -> BaseException | None:
    """Returns the exception that is in progress, unless it is one of `opening_errors`."""
    return next((error for error in list_current_errors()
                 if not any(error is earlier for earlier in opening_errors)), None)


def list_closing_exit_stacks() -> list[object]:
    """Returns the exit stacks whose `close` or `aclose` is running."""
    return [frame.f_locals.get("self") for frame in _iterate_frames(sys._getframe(1))
            if _get_package(frame) == "contextlib" and frame.f_code.co_name in ("close", "aclose")]


def is_called_by_exit_stack_close(opening_stacks: list[object]) -> bool:
    """Returns whether ExitStack.close is running. It passes None to __exit__ in a failure too.

    `opening_stacks` do not count: they were already closing when a callback opened the output.
    """
    return any(stack not in opening_stacks for stack in list_closing_exit_stacks())


def is_leaving_with_block(error: BaseException) -> bool:
    """Returns whether the innermost __exit__ call has received `error`."""
    return _get_exit_error(_find_exit_frame()) is error


def find_error_of_file_block() -> BaseException | None:
    """Returns the exception of the `with` block whose end is closing a file of fsspec."""
    exit_frame = _find_exit_frame()
    if exit_frame and _get_package(exit_frame) in ("fsspec", "pandas", "pyarrow"):
        return _get_exit_error(exit_frame)
    *_, entry_frame = itertools.takewhile(
        lambda frame: _get_package(frame) in ("tetherfs", "fsspec"),
        _iterate_frames(sys._getframe(1)))
    caller = entry_frame.f_back
    if caller is None or entry_frame.f_code.co_name != "close":
        return None
    # The __exit__ of io's wrappers has no frame, so its caller shows how the block has ended.
    if opcode.opname[caller.f_code.co_code[caller.f_lasti]] == "WITH_EXCEPT_START":
        return sys.exc_info()[1]
    is_contextlib = caller is exit_frame and _get_package(caller) == "contextlib"
    return _get_exit_error(caller) if is_contextlib else None
