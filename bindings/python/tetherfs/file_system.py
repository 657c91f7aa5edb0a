"""The fsspec file system of tetherfs:// URLs. fsspec defines the names of its methods."""

import contextlib
import datetime
import errno
import fnmatch
import io
import operator
import os
import posixpath
import re
import shutil
import time
from glob import has_magic
from typing import Any, Callable, Iterator

from fsspec import AbstractFileSystem
from fsspec.config import apply_config
from fsspec.core import get_compression

from tetherfs.attributes import Attributes, convert_attributes
from tetherfs.call_stack import find_error_of_file_block, may_be_called_by_copy_files
from tetherfs.client import Client, resolve_config_path
from tetherfs.errors import StaleHandleError
from tetherfs.fsspec_duckdb import DuckdbFiles, check_duckdb_path, get_final_path, is_duckdb_call
from tetherfs.fsspec_files import (CompressedAppendFile, CompressingFile, InputFile,
                                   PyarrowOutputFile, ReadWriteOutputFile, TextOutputFile,
                                   WriteOnlyOutputFile)
from tetherfs.fsspec_moves import check_moves, is_pattern, plan_moves
from tetherfs.fsspec_output import Output, OutputTransaction
from tetherfs.publication import may_end_successful_writer
from tetherfs.raw_file import parse_mode
from tetherfs.unfinished_outputs import check_no_lost_output, forget_outputs

# The errors which show that a path names nothing. fsspec's own methods assume that of any error,
# and would report a file as absent during an outage.
_ABSENCE_ERRORS = (errno.ENOENT, errno.ENOTDIR, errno.ELOOP)


class _InstanceCache(type(AbstractFileSystem)):  # type: ignore[misc]
    """fsspec reuses an instance for equal arguments. A client also depends on the process."""

    def __call__(cls, *arguments: Any, **kwargs: Any) -> Any:
        kwargs = apply_config(cls, kwargs)
        if arguments:
            kwargs["config"] = arguments[0]
            kwargs.update(zip(("timeout", "auto_mkdir"), arguments[1:]))
        with open("/proc/self/status", "rb") as status:
            # os.umask can read the mask only by changing it.
            cache_key: list[object] = [line for line in status if line.startswith(b"Umask:")]
        cache_key += [os.geteuid(), os.getegid(), os.getgroups()]
        if "config" in kwargs:
            kwargs["config"] = resolve_config_path(kwargs["config"])
            with contextlib.suppress(OSError):  # The client reports it.
                config_status = os.stat(kwargs["config"])
                cache_key += [config_status.st_ino, config_status.st_mtime_ns]
        instance = super().__call__(**kwargs, client_cache_key=repr(cache_key))
        instance.storage_options.pop("client_cache_key", None)
        return instance


class TetherFileSystem(AbstractFileSystem, metaclass=_InstanceCache):  # type: ignore[misc]
    """A file that is opened with "w" or "x" appears atomically when it is closed."""

    protocol = "tetherfs"
    root_marker = "/"

    def __init__(self, config: str | os.PathLike[str], timeout: float | None = 30,
                 auto_mkdir: bool = False, **kwargs: Any) -> None:
        """With `auto_mkdir`, opening a file for writing creates its missing ancestors."""
        super().__init__(**kwargs)
        # fsspec passes the values of FSSPEC_TETHERFS_* variables as text.
        self.client = Client(config, None if timeout is None else float(timeout))
        self.auto_mkdir = auto_mkdir
        self._duckdb_files = DuckdbFiles()

    @property
    def _intrans(self) -> bool:
        """fsspec's flag. A forked child leaves its parent's transaction, which it cannot end."""
        return self._transaction_process_id == os.getpid()

    @_intrans.setter
    def _intrans(self, is_in_transaction: bool) -> None:
        self._transaction_process_id = os.getpid() if is_in_transaction else None

    @property
    def transaction(self) -> OutputTransaction:
        if not self._intrans:
            self._transaction = OutputTransaction(self)
        return self._transaction

    def start_transaction(self) -> OutputTransaction:
        transaction = self.transaction
        transaction.start()
        return transaction

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        if isinstance(path, list):
            return [cls._strip_protocol(item) for item in path]
        return "/" + super()._strip_protocol(path).lstrip("/")

    def info(self, path: str, **kwargs: Any) -> dict[str, Any]:
        path = self._strip_protocol(path)
        attributes = self.client.stat(path, follow_symlinks=False)
        is_link = attributes.is_symlink()
        return _describe_object(path, self.client.stat(path) if is_link else attributes, is_link)

    def ls(self, path: str, detail: bool = True, **kwargs: Any) -> list[Any]:
        """DuckDB gets base names, because it appends each name to `path`."""
        if detail and is_duckdb_call(path):
            return [{**entry, "name": posixpath.basename(entry["name"])}
                    for entry in self.ls(self._strip_protocol(path))]
        path = self._strip_protocol(path)
        while self.client.stat(path).is_directory():
            # A stale directory was removed or replaced after its lookup.
            with contextlib.suppress(StaleHandleError):
                if detail:
                    return sorted((entry for entry in self._describe_entries(path)
                                   if not _is_temporary_path(entry["name"])),
                                  key=operator.itemgetter("name"))
                return [posixpath.join(path, name) for name in sorted(self.client.listdir(path))
                        if not _is_temporary_path(name)]
        return [self.info(path) if detail else path]

    def walk(self, path: str, maxdepth: int | None = None, topdown: bool = True,
             on_error: str | Callable[[OSError], None] | None = None, detail: bool = False,
             **kwargs: Any) -> Iterator[Any]:
        """By default it skips only absent directories. `on_error` never hides an outage."""
        if maxdepth is not None and maxdepth < 1:
            raise ValueError(f"maxdepth {maxdepth} is less than 1")
        path = self._strip_protocol(path)
        try:
            entries = self.ls(path)
        except OSError as error:
            skipped_errors = _ABSENCE_ERRORS if on_error is None else (*_ABSENCE_ERRORS,
                                                                       errno.EACCES)
            if on_error == "raise" or error.errno not in skipped_errors:
                raise
            if callable(on_error):
                on_error(error)
            return
        directories: Any = {}
        files: Any = {}
        for entry in entries:
            name = "" if entry["name"] == path else posixpath.basename(entry["name"])
            (directories if name and entry["type"] == "directory" else files)[name] = entry
        if not detail:
            directories, files = list(directories), list(files)
        if topdown:
            yield path, directories, files
        if maxdepth != 1:
            for name in directories:
                yield from self.walk(posixpath.join(path, name), maxdepth and maxdepth - 1, topdown,
                                     on_error, detail)
        if not topdown:
            yield path, directories, files

    def find(self, path: str, maxdepth: int | None = None, withdirs: bool = False,
             detail: bool = False, is_glob: bool = False, **kwargs: Any) -> Any:
        """With `withdirs` and `detail`, it raises for a link whose content it cannot describe.

        pyarrow lists a data set so, and skips every entry of the type "other".
        """
        entries = super().find(path, maxdepth=maxdepth, withdirs=withdirs, detail=detail, **kwargs)
        if is_glob or not (withdirs and detail):
            return entries
        for name, entry in entries.items():
            if entry.get("islink") and entry["type"] == "other" and self.isdir(name):
                if posixpath.relpath(name, self._strip_protocol(path)).count("/") + 1 != maxdepth:
                    raise OSError(errno.ENOTSUP, "find does not enter a symbolic link to a "
                                  "directory, so its result would be incomplete", name)
                entries[name] = self.info(name)
        return entries

    def glob(self, path: str, *arguments: Any, **kwargs: Any) -> Any:
        """Raises for an unreadable directory, unless no path below it can match."""
        def check_error(error: OSError) -> None:
            if error.errno == errno.EACCES and _can_match_below(self._strip_protocol(path),
                                                                error.filename):
                raise error

        return super().glob(path, *arguments, **{"on_error": check_error, **kwargs}, is_glob=True)

    def cat(self, path: Any, recursive: bool = False, on_error: str = "raise",
            **kwargs: Any) -> Any:
        """`on_error` covers only paths that name no file. zarr takes any omitted file for zeros."""
        paths = self.expand_path(path, recursive=recursive)
        if not isinstance(path, list) and paths == [self._strip_protocol(path)]:
            return self.cat_file(paths[0], **kwargs)
        contents: dict[str, bytes | OSError] = {}
        for name in paths:
            try:
                contents[name] = self.cat_file(name, **kwargs)
            except OSError as error:
                if on_error == "raise" or error.errno not in (*_ABSENCE_ERRORS, errno.EISDIR):
                    raise
                if on_error == "return":
                    contents[name] = error
        return contents

    def exists(self, path: str, **kwargs: Any) -> bool:
        return self._find_attributes(path) is not None

    def lexists(self, path: str, **kwargs: Any) -> bool:
        return self._find_attributes(path, follow_symlinks=False) is not None

    def isfile(self, path: str) -> bool:
        attributes = self._find_attributes(path)
        return attributes is not None and attributes.is_file()

    def isdir(self, path: str) -> bool:
        attributes = self._find_attributes(path)
        return attributes is not None and attributes.is_directory()

    def size(self, path: str) -> int:
        """DuckDB asks for the size of an open file by its path."""
        if is_duckdb_call(path):
            size = self._duckdb_files.find_size(self._strip_protocol(path))
            if size is not None:
                return size
        return int(self.info(path)["size"])

    def modified(self, path: str) -> datetime.datetime:
        seconds = None
        if is_duckdb_call(path):
            seconds = self._duckdb_files.find_modification_time(self._strip_protocol(path))
        if seconds is None:
            seconds = self.info(path)["mtime"]
        return datetime.datetime.fromtimestamp(seconds, datetime.timezone.utc)

    def open(self, path: str, mode: str = "rb", block_size: int | None = None,
             cache_options: Any = None, compression: str | None = None, **kwargs: Any) -> Any:
        """The returned file owns all its layers, whereas fsspec's compressors close nothing."""
        is_duckdb = mode in ("rb", "wb") and is_duckdb_call(path)
        if mode[0] == "r":
            file = super().open(path, mode, compression=compression, **kwargs)
            if is_duckdb and isinstance(file, InputFile):
                self._duckdb_files.add_input(file)
            return file
        path = self._strip_protocol(path)
        text_options: Any = {key: kwargs.get(key) for key in ("encoding", "errors", "newline")}
        parse_mode(mode, text_options["encoding"] or "utf-8")
        file = self._open(path, mode.replace("t", "").replace("b", "") + "b",
                          kwargs.get("autocommit", None if self._intrans else True),
                          get_compression(path, compression), is_duckdb)
        if "b" in mode:
            return file
        try:
            if mode[0] == "a":
                return io.TextIOWrapper(file, write_through=True, **text_options)
            return TextOutputFile(file, **text_options)
        except BaseException:
            with file:
                raise

    def _open(self, path: str, mode: str = "rb", autocommit: bool | None = True,
              output_compression: str | None = None, is_duckdb: bool = False, **kwargs: Any) -> Any:
        """If `autocommit` is None, `close` publishes unless the output joins a transaction."""
        if self.auto_mkdir and mode[0] != "r":
            self.makedirs(self._parent(path), exist_ok=True)
        if mode[0] in "wx":
            return self._open_output(path, mode, autocommit, output_compression, is_duckdb)
        if mode != "rb" and not autocommit:
            raise ValueError(f"a transaction cannot undo the changes of mode {mode!r}")
        file: Any = self.client.open(path, mode)
        if output_compression is not None:
            return CompressedAppendFile(CompressingFile(file, output_compression))
        return InputFile(file.detach()) if mode == "rb" else file

    def _open_output(self, path: str, mode: str, autocommit: bool | None, compression: str | None,
                     is_duckdb: bool) -> Any:
        if is_duckdb:
            check_duckdb_path(path)
        block_error = find_error_of_file_block()
        if block_error is not None and not may_end_successful_writer(block_error):
            raise block_error  # A cache of fsspec is uploading the file of a failed block.
        if mode[0] == "x" and self.lexists(path):
            raise FileExistsError(errno.EEXIST, "name exists", path)
        publication = self.client.publish(path, mode)
        stream: Any = publication.file
        if compression is None:
            raw = publication.file = stream.detach()
        else:
            raw = CompressingFile(stream, compression)
        output = Output(self.client, publication, path, bool(autocommit),
                        get_final_path(path) if is_duckdb else path, block_error)
        # Another thread can end the transaction at any point.
        if not autocommit and self._intrans and (transaction := self._transaction) is not None:
            transaction.add_output(output)
        if autocommit is None:
            output.autocommit = not output.is_in_transaction
        if raw.readable():
            return ReadWriteOutputFile(raw, output)
        if is_duckdb:
            return self._duckdb_files.open_output(raw, output)
        if compression is None and may_be_called_by_copy_files():
            return PyarrowOutputFile(raw, output)
        return WriteOnlyOutputFile(raw, output)

    def pipe_file(self, path: str, value: bytes, mode: str = "overwrite", **kwargs: Any) -> None:
        with self.open(path, "xb" if mode == "create" else "wb", **kwargs) as file:
            file.write(value)

    def touch(self, path: str, truncate: bool = True, **kwargs: Any) -> None:
        with self.open(path, "wb" if truncate else "ab", **kwargs):
            if not truncate:
                self.client.set_modification_time(self._strip_protocol(path))

    def mkdir(self, path: str, create_parents: bool = True, **kwargs: Any) -> None:
        if create_parents:
            self.makedirs(path)
        else:
            self.client.mkdir(self._strip_protocol(path))

    def makedirs(self, path: str, exist_ok: bool = False) -> None:
        self.client.makedirs(self._strip_protocol(path), exist_ok=exist_ok)

    def chmod(self, path: str, mode: int) -> None:
        self.client.chmod(self._strip_protocol(path), mode)

    def cp_file(self, path1: str, path2: str, **kwargs: Any) -> None:
        if self.isdir(path1):
            check_no_lost_output(self.client._config, self._strip_protocol(path1))
            self.makedirs(path2, exist_ok=True)
            return
        with self.open(path1) as source:
            self.makedirs(self._parent(path2), exist_ok=True)
            with self.open(path2, "wb") as target:
                shutil.copyfileobj(source, target, self.blocksize)

    def mv(self, path1: Any, path2: Any, recursive: bool = True, maxdepth: int | None = None,
           **kwargs: Any) -> None:
        """Renames each source atomically. A target directory receives the sources."""
        _refuse_depth_limit(maxdepth)
        start_time = time.clock_gettime(time.CLOCK_BOOTTIME)
        moves = plan_moves(self, path1, path2)
        check_moves(self, moves)
        for source, _ in moves:
            check_no_lost_output(self.client._config, source)
        for source, target in moves:
            # This host may have been evicted while an earlier step waited.
            wait_seconds = time.clock_gettime(time.CLOCK_BOOTTIME) - start_time
            self.client._rename_path(source, target, flags=0, wait_ms=int(1000 * wait_seconds))
            forget_outputs(self.client._config, target)

    def rm_file(self, path: str) -> None:
        forget_outputs(self.client._config, self._strip_protocol(path))
        self.client.unlink(self._strip_protocol(path))

    def rmdir(self, path: str) -> None:
        self.client.rmdir(self._strip_protocol(path))

    def rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None) -> None:
        """Removes a symbolic link, and never what it points to."""
        _refuse_depth_limit(maxdepth)
        # After an error, DuckDB removes its outputs. Their names still have the earlier files.
        if is_duckdb_call(path) and self._duckdb_files.discard_output(self._strip_protocol(path)):
            return
        # The path of a lost output may never have existed.
        names = self._strip_protocol(path if isinstance(path, list) else [path])
        absent_names = [name for name in names
                        if forget_outputs(self.client._config, name) and not self.lexists(name)]
        if absent_names:
            path = [name for name in names if name not in absent_names]
        for match in self.expand_patterns(path):
            forget_outputs(self.client._config, match)
            directory, name = posixpath.split(match)
            if name in ("", ".", ".."):
                raise ValueError(f"path {match!r} does not end in a name, so it cannot be removed")
            if recursive and self.client.stat(match, follow_symlinks=False).is_directory():
                real_directory = self.client.resolve_handle(self.client.get_handle(directory))
                self._remove_tree(posixpath.join(real_directory, name))
            else:
                self.client.unlink(match)

    def _remove_tree(self, path: str) -> None:
        """A symbolic link that replaces a directory of `path` meanwhile gives ELOOP."""
        try:
            self.client._call_function("remove_without_following", path)
        except OSError as error:
            if error.errno != errno.ENOTEMPTY:
                raise
        else:
            return
        for name in self.client.listdir(path):
            with contextlib.suppress(FileNotFoundError):
                self._remove_tree(posixpath.join(path, name))
        self.client._call_function("remove_without_following", path)

    def expand_patterns(self, operand: Any) -> list[str]:
        """Returns the paths of an `operand` of `rm` or `mv`. A directory follows its descendants.

        Whether it is a pattern never depends on what exists, so a repeated call means the same.
        """
        path = self._strip_protocol(operand)
        if isinstance(path, list) or not is_pattern(path):
            names = path if isinstance(path, list) else [path]
            for name in names:
                if not self.lexists(name):
                    hint = "; only a single path with * is a pattern" if has_magic(name) else ""
                    raise FileNotFoundError(errno.ENOENT, f"no such file or directory{hint}", name)
            return sorted(set(names), reverse=True)
        if self.lexists(path):
            raise ValueError(f"path {path!r} is a pattern and also an existing name; pass a list "
                             "of names")
        # "directory/**" matches the directory itself only in some versions of fsspec.
        matches = set(self.glob(path)) - {path.removesuffix("/**") or "/"}
        if not matches:
            raise FileNotFoundError(errno.ENOENT, "no such file or directory", path)
        return sorted(matches, reverse=True)

    def _find_attributes(self, path: str, follow_symlinks: bool = True) -> Attributes | None:
        try:
            return self.client.stat(self._strip_protocol(path), follow_symlinks=follow_symlinks)
        except OSError as error:
            if error.errno in _ABSENCE_ERRORS:
                return None
            raise

    def _describe_entries(self, directory: str) -> list[dict[str, Any]]:
        """An entry of another project has only a name and a type. Opening it gives EACCES."""
        with contextlib.suppress(PermissionError):
            return [self._describe_entry(posixpath.join(directory, name), attributes)
                    for name, attributes in self.client.scandir(directory)]
        entries = []
        for entry in self.client._read_entries(directory, reads_attributes=False):
            path = posixpath.join(directory, os.fsdecode(entry.name))
            try:
                attributes = self.client.stat(path, follow_symlinks=False)
                entries.append(self._describe_entry(path, attributes))
            except FileNotFoundError:
                continue
            except PermissionError:
                attributes = convert_attributes(entry.attributes)
                entries.append({"name": path, "type": _get_type_name(attributes), "size": None,
                                "islink": attributes.is_symlink()})
        return entries

    def _describe_entry(self, path: str, attributes: Attributes) -> dict[str, Any]:
        """A link to a file is a file. Any other link is "other", so that no walk follows it."""
        is_link = attributes.is_symlink()
        if is_link:
            try:
                target = self._find_attributes(path)
                attributes = target if target is not None and target.is_file() else attributes
            except OSError as error:
                if error.errno not in (errno.EXDEV, errno.EACCES):
                    raise
        return _describe_object(path, attributes, is_link)


def _is_temporary_path(path: str) -> bool:
    """An output has such a name during its commit, when a reader would count its rows twice."""
    return re.fullmatch(r"\.tetherfs-[0-9a-f]{24}\.tmp", posixpath.basename(path)) is not None


def _get_type_name(attributes: Attributes) -> str:
    return "directory" if attributes.is_directory() else "file" if attributes.is_file() else "other"


def _can_match_below(pattern: str, directory: str) -> bool:
    for pattern_part, name in zip(pattern.split("/"), directory.rstrip("/").split("/")):
        if "**" in pattern_part:
            return True
        if not fnmatch.fnmatchcase(name, pattern_part):
            return False
    return True


def _describe_object(path: str, attributes: Attributes, is_link: bool) -> dict[str, Any]:
    return {
        "name": path,
        "type": _get_type_name(attributes),
        "size": 0 if attributes.is_directory() else attributes.size,
        "islink": is_link,
        "mode": attributes.mode,
        "uid": attributes.uid,
        "gid": attributes.gid,
        "mtime": attributes.modification_time_ns / 1e9,
        "ino": attributes.id,
        "nlink": attributes.link_count,
        "handle": attributes.handle,
    }


def _refuse_depth_limit(maxdepth: int | None) -> None:
    if maxdepth is not None:
        raise ValueError(f"maxdepth {maxdepth} is not supported: it must be None")
