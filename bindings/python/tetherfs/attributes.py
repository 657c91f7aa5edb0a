"""The attributes of a file, directory or symbolic link."""

import stat
from typing import NamedTuple, NewType

from tetherfs._library import NativeAttributes

# Text that names one object in any process, across renames and failovers, until it is deleted.
Handle = NewType("Handle", str)


class Attributes(NamedTuple):
    id: int  # st_ino
    size: int  # For a directory, its entry count.
    allocated_bytes: int
    modification_time_ns: int
    change_time_ns: int
    mode: int  # st_mode, with the file type.
    uid: int
    gid: int
    link_count: int
    handle: Handle

    def is_file(self) -> bool:
        return stat.S_ISREG(self.mode)

    def is_directory(self) -> bool:
        return stat.S_ISDIR(self.mode)

    def is_symlink(self) -> bool:
        return stat.S_ISLNK(self.mode)


def convert_attributes(native: NativeAttributes) -> Attributes:
    return Attributes(
        native.id, native.size, native.allocated_bytes, native.modification_time_ns,
        native.change_time_ns, native.mode, native.uid, native.gid, native.link_count,
        Handle(native.handle.decode()))
