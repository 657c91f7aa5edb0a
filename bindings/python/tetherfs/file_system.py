"""The fsspec file system of tetherfs:// URLs. fsspec defines the names of its methods."""

import datetime
import errno
import os
import posixpath
import shutil
from typing import Any, Iterator

from fsspec import AbstractFileSystem
from fsspec.core import get_compression

from tetherfs.attributes import Attributes
from tetherfs.client import Client
from tetherfs.fsspec_files import InputFile, OutputFile, TextOutputFile

# The errors which show that a path names nothing. fsspec's own methods assume that of any error,
# and would report a file as absent during an outage.
_ABSENCE_ERRORS = (errno.ENOENT, errno.ENOTDIR, errno.ELOOP)


class _WalkError(Exception):
    """Carries an OSError through AbstractFileSystem.walk, which would skip the directory."""


class TetherFileSystem(AbstractFileSystem):  # type: ignore[misc]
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

    def ls(self, path: str, detail: bool = True, is_walk: bool = False, **kwargs: Any) -> list[Any]:
        path = self._strip_protocol(path)
        try:
            if not self.client.stat(path).is_directory():
                return [self.info(path) if detail else path]
            if not detail:
                return [posixpath.join(path, name) for name in sorted(self.client.listdir(path))]
            return [self._describe_entry(posixpath.join(path, name), attributes)
                    for name, attributes in sorted(self.client.scandir(path))]
        except OSError as error:
            if is_walk and error.errno not in (*_ABSENCE_ERRORS, errno.EACCES):
                raise _WalkError(error)
            raise

    def walk(self, path: str, *arguments: Any, **kwargs: Any) -> Iterator[Any]:
        try:
            yield from super().walk(path, *arguments, **{**kwargs, "is_walk": True})
        except _WalkError as error:
            raise error.args[0] from None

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

    def modified(self, path: str) -> datetime.datetime:
        return datetime.datetime.fromtimestamp(self.info(path)["mtime"], datetime.timezone.utc)

    def open(self, path: str, mode: str = "rb", block_size: int | None = None,
             cache_options: Any = None, compression: str | None = None, **kwargs: Any) -> Any:
        """The returned output owns its publication, whereas fsspec's compressors close nothing."""
        if mode[0] not in "wx":
            return super().open(path, mode, compression=compression, **kwargs)
        output = super().open(path, mode.replace("t", "").replace("b", "") + "b",
                              output_compression=get_compression(os.fspath(path), compression),
                              **kwargs)
        text_options = {name: kwargs.get(name) for name in ("encoding", "errors", "newline")}
        return output if "b" in mode else TextOutputFile(output, **text_options)

    def _open(self, path: str, mode: str = "rb", autocommit: bool = True,
              output_compression: str | None = None, **kwargs: Any) -> Any:
        if self.auto_mkdir and mode[0] != "r":
            self.makedirs(self._parent(path), exist_ok=True)
        if mode[0] == "x" and self.lexists(path):
            raise FileExistsError(errno.EEXIST, "name exists", path)
        if mode[0] in "wx":
            return OutputFile(self.client.publish(path, mode), path, autocommit, output_compression)
        if mode != "rb" and not autocommit:
            raise ValueError(f"a transaction cannot undo the changes of mode {mode!r}")
        file: Any = self.client.open(path, mode)
        return InputFile(file.detach()) if mode == "rb" else file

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
            self.makedirs(path2, exist_ok=True)
            return
        with self.open(path1) as source:
            self.makedirs(self._parent(path2), exist_ok=True)
            with self.open(path2, "wb") as target:
                shutil.copyfileobj(source, target, self.blocksize)

    def mv(self, path1: Any, path2: Any, recursive: bool = True, maxdepth: int | None = None,
           **kwargs: Any) -> None:
        """Renames each source atomically. As with mv(1), a target directory receives them."""
        _refuse_depth_limit(maxdepth)
        if isinstance(path2, list):
            for source, target in list(zip(path1, path2, strict=True)):
                self.mv(source, target)
            return
        sources, target = self._expand_patterns(path1), self._strip_protocol(path2)
        if len(sources) > 1 or os.fspath(path2).endswith("/"):
            self.makedirs(target, exist_ok=True)
        elif self.auto_mkdir:
            self.makedirs(self._parent(target), exist_ok=True)
        moves_into_target = sources != [target] and self.isdir(target)
        for source in sources:
            self.client.rename(source, posixpath.join(target, posixpath.basename(source))
                               if moves_into_target else target)

    def rm_file(self, path: str) -> None:
        self.client.unlink(self._strip_protocol(path))

    def rmdir(self, path: str) -> None:
        self.client.rmdir(self._strip_protocol(path))

    def rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None) -> None:
        """Removes a symbolic link, and never what it points to."""
        _refuse_depth_limit(maxdepth)
        for match in self._expand_patterns(path):
            if posixpath.basename(match) in ("", ".", ".."):
                raise ValueError(f"path {match!r} does not end in a name, so it cannot be removed")
            if recursive and self.client.stat(match, follow_symlinks=False).is_directory():
                self._remove_tree(match)
            else:
                self.client.unlink(match)

    def _remove_tree(self, path: str) -> None:
        for name, attributes in self.client.scandir(path):
            remove_entry = self._remove_tree if attributes.is_directory() else self.rm_file
            remove_entry(posixpath.join(path, name))
        self.client.rmdir(path)

    def _expand_patterns(self, patterns: Any) -> list[str]:
        """An existing name is not a pattern, even if it has wildcard characters."""
        paths: list[str] = []
        for pattern in self._strip_protocol(patterns if isinstance(patterns, list) else [patterns]):
            matches = [pattern] if self.lexists(pattern) else self.glob(pattern)
            if not matches:
                raise FileNotFoundError(errno.ENOENT, "no such file or directory", pattern)
            paths.extend(matches)
        # A directory follows its descendants.
        return sorted(set(paths), reverse=True)

    def _find_attributes(self, path: str, follow_symlinks: bool = True) -> Attributes | None:
        try:
            return self.client.stat(self._strip_protocol(path), follow_symlinks=follow_symlinks)
        except OSError as error:
            if error.errno in _ABSENCE_ERRORS:
                return None
            raise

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


def _describe_object(path: str, attributes: Attributes, is_link: bool) -> dict[str, Any]:
    is_directory = attributes.is_directory()
    return {
        "name": path,
        "type": "directory" if is_directory else "file" if attributes.is_file() else "other",
        "size": 0 if is_directory else attributes.size,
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
