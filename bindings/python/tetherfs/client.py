"""The client. Methods that have a counterpart in the os module have its name."""

import os
from ctypes import POINTER, byref, c_int64, c_size_t
from typing import IO, Any, Iterator

from tetherfs._library import (EXCHANGE, NO_FOLLOW, NO_REPLACE, AnyPath, NativeAttributes,
                               NativeEntry, OwnedPointer, call_function, check_permissions,
                               check_range, encode_path, read_string)
from tetherfs.attributes import Attributes, Handle, convert_attributes
from tetherfs.publication import Publication
from tetherfs.raw_file import RawFile, open_stream, parse_mode


def resolve_config_path(config: AnyPath) -> str:
    """Returns a path that does not depend on the working directory or on a link to a directory."""
    directory, name = os.path.split(os.fsdecode(config))
    return os.path.join(os.path.realpath(directory), name)


class Client:
    """A connection to one file system. Paths start at its root.

    It is thread-safe, and connects again in a forked child and after unpickling.
    """

    def __init__(self, config: AnyPath, timeout: float | None = 30) -> None:
        """Each request is retried for `timeout` seconds, or without limit if that is None."""
        if timeout is not None and not 0 < timeout < 1e9:
            raise ValueError(f"timeout {timeout} is not between 0 and 1e9 seconds")
        self._config = resolve_config_path(config)
        self._timeout = timeout
        self._pointer: OwnedPointer | None = self._open_client()
        self._process_id = os.getpid()

    def close(self) -> None:
        """Open files and publications stay usable."""
        self._pointer = None

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *error_details: object) -> None:
        self.close()

    def __reduce__(self) -> tuple[Any, ...]:
        return Client, (self._config, self._timeout)

    def open(self, path: AnyPath, mode: str = "rb", *, permissions: int = 0o666,
             encoding: str = "utf-8", newline: str | None = None) -> IO[Any]:
        """Opens a file as the built-in open does. Others can see a partly written file."""
        file = OwnedPointer("close_file")
        self._call_function("open_file", path, parse_mode(mode, encoding),
                            check_permissions(permissions), file.output_parameter)
        return open_stream(RawFile(file, path, mode), mode, encoding, newline)

    def publish(self, path: AnyPath, mode: str = "wb", *, permissions: int = 0o666,
                encoding: str = "utf-8", newline: str | None = None) -> Publication:
        """Starts a file that appears at `path` whole or not at all.

        With a mode that starts with "x", the commit fails if `path` exists by then.
        """
        if not parse_mode(mode, encoding) & (os.O_TRUNC | os.O_EXCL):
            raise ValueError(f"mode {mode!r} does not start with 'w' or 'x'")
        publication, file = OwnedPointer("close_publication"), OwnedPointer("close_file")
        self._call_function("begin_publication", path, check_permissions(permissions),
                            publication.output_parameter, file.output_parameter)
        raw = RawFile(file, path, mode)
        return Publication(publication, raw, open_stream(raw, mode, encoding, newline),
                           replace=mode[0] == "w", config=self._config)

    def get_handle(self, path: AnyPath) -> Handle:
        return self.stat(path).handle

    def open_handle(self, handle: str, mode: str = "rb", *, encoding: str = "utf-8",
                    newline: str | None = None) -> IO[Any]:
        """Opens exactly the file of `handle`, or raises StaleHandleError."""
        file = OwnedPointer("close_file")
        self._call_function("open_handle", handle, parse_mode(mode, encoding) & ~os.O_CREAT,
                            file.output_parameter)
        return open_stream(RawFile(file, handle, mode), mode, encoding, newline)

    def resolve_handle(self, handle: str) -> str:
        """Returns a current path of the object of `handle`, or raises StaleHandleError."""
        return read_string("resolve_handle", self._get_pointer(), encode_path(handle), path=handle)

    def stat(self, path: AnyPath, *, follow_symlinks: bool = True) -> Attributes:
        attributes = NativeAttributes()
        self._call_function("get_attributes", path, 0 if follow_symlinks else NO_FOLLOW,
                            byref(attributes))
        return convert_attributes(attributes)

    def listdir(self, path: AnyPath) -> list[str]:
        """Returns the names that the directory had at one instant, in no particular order."""
        return [os.fsdecode(entry.name) for entry in self._read_entries(path, False)]

    def scandir(self, path: AnyPath) -> Iterator[tuple[str, Attributes]]:
        """Yields the names of listdir with their attributes, except some that are removed since."""
        for entry in self._read_entries(path, True):
            yield os.fsdecode(entry.name), convert_attributes(entry.attributes)

    def mkdir(self, path: AnyPath, permissions: int = 0o777) -> None:
        self._call_function("create_directory", path, check_permissions(permissions))

    def makedirs(self, path: AnyPath, *, exist_ok: bool = False) -> None:
        """Creates `path` and its missing ancestors. Other clients may do the same concurrently."""
        encoded_path = encode_path(path)
        try:
            if self.stat(path).is_directory() and exist_ok:
                return
        except FileNotFoundError:
            self.makedirs(os.path.dirname(encoded_path.rstrip(b"/")) or b"/", exist_ok=True)
        try:
            self.mkdir(path)
        except FileExistsError:
            if not exist_ok or not self.stat(path).is_directory():
                raise

    def rmdir(self, path: AnyPath) -> None:
        self._call_function("remove_directory", path)

    def unlink(self, path: AnyPath) -> None:
        self._call_function("unlink", path)

    def rename(self, source: AnyPath, target: AnyPath, *, replace: bool = True) -> None:
        self._rename_path(source, target, 0 if replace else NO_REPLACE)

    def exchange_names(self, first_path: AnyPath, second_path: AnyPath) -> None:
        self._rename_path(first_path, second_path, EXCHANGE)

    def symlink(self, target: AnyPath, path: AnyPath) -> None:
        call_function("create_symlink", self._get_pointer(), encode_path(target),
                      encode_path(path), path=path)

    def readlink(self, path: AnyPath) -> str:
        return read_string("read_symlink", self._get_pointer(), encode_path(path), path=path)

    def chmod(self, path: AnyPath, permissions: int) -> None:
        self._call_function("set_mode", path, check_permissions(permissions))

    def set_modification_time(self, path: AnyPath, time_ns: int | None = None) -> None:
        """None means the server's time."""
        self._call_function("set_modification_time", path, None if time_ns is None else byref(
            c_int64(check_range("time_ns", time_ns, minimum=-2**63))))

    def _open_client(self) -> OwnedPointer:
        pointer = OwnedPointer("close_client")
        timeout_ms = -1 if self._timeout is None else round(1000 * self._timeout)
        call_function("open_client", encode_path(self._config), timeout_ms,
                      pointer.output_parameter, path=self._config)
        return pointer

    def _get_pointer(self) -> OwnedPointer:
        is_inherited = self._process_id != os.getpid()
        pointer = self._pointer
        if pointer is None:
            raise ValueError("the client is closed")
        if is_inherited:
            original, pointer = pointer, OwnedPointer("close_client")
            call_function("reopen_client", original, pointer.output_parameter, path=self._config)
            self._pointer = pointer
            self._process_id = os.getpid()
        return pointer

    def _call_function(self, name: str, path: AnyPath, *arguments: Any) -> None:
        call_function(name, self._get_pointer(), encode_path(path), *arguments, path=path)

    def _rename_path(self, source: AnyPath, target: AnyPath, flags: int, wait_ms: int = 0) -> None:
        call_function("rename_after_wait", self._get_pointer(), encode_path(source),
                      encode_path(target), flags, wait_ms, path=source, target=target)

    def _read_entries(self, path: AnyPath, reads_attributes: bool) -> Iterator[NativeEntry]:
        """Each entry is valid until the next is requested."""
        directory = OwnedPointer("close_directory")
        self._call_function("open_directory", path, reads_attributes, directory.output_parameter)
        entries, entry_count = POINTER(NativeEntry)(), c_size_t(1)
        while entry_count.value > 0:
            call_function("read_directory", directory, byref(entries), byref(entry_count),
                          path=path)
            yield from entries[:entry_count.value]
