"""The declarations of include/tetherfs/tetherfs.h. Each call releases the interpreter lock."""

import ctypes
import os
import weakref
from ctypes import c_char, c_char_p, c_int, c_int64, c_size_t, c_uint32, c_uint64, c_void_p
from typing import Any

from tetherfs.errors import ERROR_TYPES

AnyPath = str | bytes | os.PathLike[str]

HANDLE_SIZE = 51
NO_FOLLOW = 1
NO_REPLACE = 1
TEMPORARY_NAME = 4
EXCHANGE = 2
UNFINISHED_OUTPUT_STATUS = 120


class NativeAttributes(ctypes.Structure):
    _fields_ = [
        ("id", c_uint64),
        ("size", c_uint64),
        ("allocated_bytes", c_uint64),
        ("modification_time_ns", c_int64),
        ("change_time_ns", c_int64),
        ("mode", c_uint32),
        ("uid", c_uint32),
        ("gid", c_uint32),
        ("link_count", c_uint32),
        ("handle", c_char * HANDLE_SIZE),
    ]


class NativeEntry(ctypes.Structure):
    _fields_ = [("name", c_char_p), ("attributes", NativeAttributes)]


_PARAMETER_TYPES: dict[str, list[Any]] = {
    "get_error_message": [],
    "open_client": [c_char_p, c_int64, c_void_p],
    "reopen_client": [c_void_p, c_void_p],
    "close_client": [c_void_p],
    "get_attributes": [c_void_p, c_char_p, c_int, c_void_p],
    "set_mode": [c_void_p, c_char_p, c_uint32],
    "set_modification_time": [c_void_p, c_char_p, c_void_p],
    "create_directory": [c_void_p, c_char_p, c_uint32],
    "remove_directory": [c_void_p, c_char_p],
    "unlink": [c_void_p, c_char_p],
    "remove_without_following": [c_void_p, c_char_p],
    "rename_after_wait": [c_void_p, c_char_p, c_char_p, c_int, c_uint32],
    "create_symlink": [c_void_p, c_char_p, c_char_p],
    "read_symlink": [c_void_p, c_char_p, c_void_p],
    "resolve_handle": [c_void_p, c_char_p, c_void_p],
    "free_string": [c_void_p],
    "open_directory": [c_void_p, c_char_p, c_int, c_void_p],
    "read_directory": [c_void_p, c_void_p, c_void_p],
    "close_directory": [c_void_p],
    "open_file": [c_void_p, c_char_p, c_int, c_uint32, c_void_p],
    "open_handle": [c_void_p, c_char_p, c_int, c_void_p],
    "read_file": [c_void_p, c_uint64, c_void_p, c_size_t, c_void_p],
    "write_file": [c_void_p, c_uint64, c_void_p, c_size_t],
    "truncate_file": [c_void_p, c_uint64],
    "get_file_attributes": [c_void_p, c_void_p],
    "sync_file": [c_void_p],
    "close_file": [c_void_p],
    "begin_publication": [c_void_p, c_char_p, c_uint32, c_void_p, c_void_p],
    "commit_publication": [c_void_p, c_int],
    "close_publication": [c_void_p],
    "add_unfinished_outputs": [c_int],
}
_RESULT_TYPES: dict[str, Any] = {
    "get_error_message": c_char_p,
    "close_client": None,
    "close_directory": None,
    "free_string": None,
    "add_unfinished_outputs": None,
}

_library = ctypes.CDLL("libtetherfs.so.0")
_functions: dict[str, Any] = {
    name: ctypes.CFUNCTYPE(_RESULT_TYPES.get(name, c_int), *types)((f"tetherfs_{name}", _library))
    for name, types in _PARAMETER_TYPES.items()
}


def call_function(name: str, *arguments: Any, path: AnyPath, target: AnyPath | None = None) -> None:
    """Calls tetherfs_`name`. A failure raises an OSError that names `path` and `target`."""
    if error_number := _functions[name](*arguments):
        message = os.fsdecode(_functions["get_error_message"]())
        error_type = ERROR_TYPES.get(error_number, OSError)
        raise error_type(error_number, message, os.fspath(path), None, target and os.fspath(target))


def read_string(name: str, *arguments: Any, path: AnyPath) -> str:
    """Calls a function whose last parameter receives an allocated string."""
    text = c_void_p()
    call_function(name, *arguments, ctypes.byref(text), path=path)
    result = ctypes.string_at(text)
    _functions["free_string"](text)
    return os.fsdecode(result)


def encode_path(path: AnyPath) -> bytes:
    encoded_path = os.fsencode(path)
    if b"\0" in encoded_path:
        raise ValueError(f"{path!r} contains a null byte")
    return encoded_path


def check_range(name: str, value: int, minimum: int = 0, maximum: int = 2**63 - 1) -> int:
    """Returns `value`. ctypes would silently truncate one that does not fit its parameter."""
    if not minimum <= value <= maximum:
        raise ValueError(f"{name} {value} is not between {minimum} and {maximum}")
    return value


def check_permissions(permissions: int) -> int:
    return check_range("permissions", permissions, maximum=0o7777)


_dependencies: dict["weakref.ref[Any]", object] = {}
# Keeps the dictionary reachable in the interpreter's last garbage collection too.
ctypes.pythonapi.Py_IncRef(ctypes.py_object(_dependencies))


def finalize_after(owner: object, dependency: object) -> None:
    """Finalizes `dependency`, to which `owner` refers, after all other objects of a cycle.

    The garbage collector calls finalizers in any order, but only those of unreachable objects.
    `dependency` must not refer to `owner`.
    """
    _dependencies[weakref.ref(owner, _dependencies.pop)] = dependency


class _Allocation:
    """Loses `_as_parameter_` with its object, so that ctypes refuses it afterwards."""

    def __init__(self, close_function: str) -> None:
        self._as_parameter_ = c_void_p()
        # The module's variables may be gone when __del__ runs at exit.
        self._free = _functions[close_function]

    def take_address(self) -> object:
        return self.__dict__.pop("_as_parameter_", None)

    def __del__(self) -> None:
        self._free(self.take_address())


class OwnedPointer:
    """Owns an object of the C API. A call in progress holds a reference, which delays freeing."""

    def __init__(self, close_function: str) -> None:
        self._as_parameter_ = allocation = _Allocation(close_function)
        self.output_parameter = ctypes.byref(allocation._as_parameter_)
        self._close_function = close_function
        finalize_after(self, allocation)

    def close(self, path: AnyPath) -> None:
        """Frees the object and reports errors. No other call on it may be in progress."""
        call_function(self._close_function, self._as_parameter_.take_address(), path=path)
