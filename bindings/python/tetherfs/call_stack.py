"""What the call stack tells about a writer. fsspec's files get no signal of success or failure.

It reads only the calling thread's frames. Python 3.11 can free those of others during a traversal.
"""

import sys
import threading
from types import FrameType
from typing import Iterator


def _iterate_frames(frame: FrameType | None) -> Iterator[FrameType]:
    while frame is not None:
        yield frame
        frame = frame.f_back


def _get_package(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__", "")).partition(".")[0]


class Opener:
    """The application's call that is opening a file. A native thread has none.

    It keeps no reference to the frame, which would keep the file alive.
    """

    def __init__(self) -> None:
        self.adapter_packages: set[str] = set()  # Those that open the file on its behalf.
        self._thread_id = threading.get_ident()
        self._call: object = None
        self._instruction = -1
        for frame in _iterate_frames(sys._getframe(1)):
            package = _get_package(frame)
            if package in ("fsspec", "pyarrow"):
                self.adapter_packages.add(package)
            elif package != "tetherfs":
                self._call, self._instruction = (id(frame), frame.f_code), frame.f_lasti
                break

    def is_running(self) -> bool:
        return self._call is None or self._is_native_worker() or self._find_instruction() >= 0

    def is_in_opening_call(self) -> bool:
        """Returns whether the library function that has opened the file is still running."""
        return (self._call is None or self._find_instruction() == self._instruction
                or not self.adapter_packages and self._is_native_worker())

    def _is_native_worker(self) -> bool:
        """Returns whether the caller is a thread of a library, which works for the opener."""
        return threading.get_ident() != self._thread_id and all(
            _get_package(frame) == "tetherfs" for frame in _iterate_frames(sys._getframe(1)))

    def _find_instruction(self) -> int:
        """Returns -1 if the call is not on the calling thread's stack."""
        for frame in _iterate_frames(sys._getframe(1)):
            if (id(frame), frame.f_code) == self._call:
                return frame.f_lasti
        return -1


def is_leaving_with_block(error: BaseException) -> bool:
    """Returns whether a running __exit__ method has received `error`."""
    for frame in _iterate_frames(sys._getframe(1)):
        if frame.f_code.co_name == "__exit__":
            for value in frame.f_locals.values():
                if any(item is error for item in (value if type(value) is tuple else (value,))):
                    return True
    return False
