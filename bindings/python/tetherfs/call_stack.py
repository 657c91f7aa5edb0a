"""What the call stack tells about a writer. fsspec's files get no signal of success or failure."""

import sys
import threading
from types import FrameType
from typing import Iterator


def _iterate_frames(frame: FrameType | None) -> Iterator[FrameType]:
    while frame is not None:
        yield frame
        frame = frame.f_back


def _iterate_running_frames() -> Iterator[FrameType]:
    top_frames = sys._current_frames()
    # A reference to this frame would be a cycle, which would delay the release of files.
    top_frames[threading.get_ident()] = sys._getframe(2)
    for top_frame in top_frames.values():
        yield from _iterate_frames(top_frame)


class Opener:
    """The application's call that is opening a file. A native thread has none.

    It keeps no reference to the frame, which would keep the file alive.
    """

    def __init__(self) -> None:
        self.adapter_packages: set[str] = set()  # Those that open the file on its behalf.
        self._call: object = None
        self._instruction = -1
        for frame in _iterate_frames(sys._getframe(1)):
            package = frame.f_globals.get("__name__", "").partition(".")[0]
            if package in ("fsspec", "pyarrow"):
                self.adapter_packages.add(package)
            elif package != "tetherfs":
                self._call, self._instruction = (id(frame), frame.f_code), frame.f_lasti
                break

    def is_running(self) -> bool:
        return self._call is None or self._find_instruction() is not None

    def is_in_opening_call(self) -> bool:
        """Returns whether the library function that has opened the file is still running."""
        return self._call is None or self._find_instruction() == self._instruction

    def _find_instruction(self) -> int | None:
        return next((frame.f_lasti for frame in _iterate_running_frames()
                     if (id(frame), frame.f_code) == self._call), None)


def is_function_running(module_name: str, function_name: str) -> bool:
    return any(frame.f_code.co_name == function_name
               and frame.f_globals.get("__name__") == module_name
               for frame in _iterate_running_frames())


def is_leaving_with_block(error: BaseException) -> bool:
    """Returns whether a running __exit__ method has received `error`."""
    for frame in _iterate_frames(sys._getframe(1)):
        if frame.f_code.co_name == "__exit__":
            for value in frame.f_locals.values():
                if any(item is error for item in (value if type(value) is tuple else (value,))):
                    return True
    return False
