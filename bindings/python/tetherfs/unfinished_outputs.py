"""Reports the fsspec outputs that a program neither closes nor discards.

A finalizer can neither raise nor tell a complete file from a partial one. So each output is
registered from its `open` until its writer learns the result, and fails the process meanwhile.
"""

import ctypes
import errno
import itertools
import multiprocessing
import os
import posixpath
import sys
import threading
import warnings
from types import FrameType
from typing import Any, NoReturn

from tetherfs._library import UNFINISHED_OUTPUT_STATUS, call_function
from tetherfs.call_stack import find_pool_worker_frame, is_running_task

# Finalizers change it at any point of any thread, so each use is a single operation.
_registrations: dict["OutputRegistration", bool] = {}
os.register_at_fork(after_in_child=_registrations.clear)
_losses_of_other_threads: list["OutputRegistration"] = []
_sequence_numbers = itertools.count()
_exit_immediately = os._exit


def show_warning(message: str) -> None:
    """Unlike warnings.warn, it is not subject to the warning filters."""
    warnings.showwarning(RuntimeWarning(message), RuntimeWarning, __file__, 0, line="")


def show_discard_warning(subject: str, error: BaseException) -> None:
    show_warning(f"{subject} was ended during {error!r} and may be partial, so it is not published")


def allocate_sequence_number() -> int:
    return next(_sequence_numbers)


class OutputRegistration:
    """While it exists, the process exits with UNFINISHED_OUTPUT_STATUS instead of 0."""

    def __init__(self, config: str, path: str, final_path: str) -> None:
        """`final_path` is the name to which the writer may rename `path`, or else `path`."""
        self.config, self.path = config, posixpath.normpath(path)
        self.final_path = posixpath.normpath(final_path)
        self.is_lost = False
        self._sequence_number = allocate_sequence_number()
        self._worker_frame = find_pool_worker_frame()
        self._task_instruction = self._worker_frame and self._worker_frame.f_lasti
        if multiprocessing.parent_process() is not None:
            # A forked worker ends through os._exit, which runs no handler.
            os._exit = _exit_worker
        _registrations[self] = True
        call_function("add_unfinished_outputs", 1, path=path)

    def remove(self) -> None:
        if _registrations.pop(self, False):
            call_function("add_unfinished_outputs", -1, path=self.path)

    def remove_with_predecessors(self) -> None:
        remove_registrations(self.config, self.path, self._sequence_number)

    def report_discard(self, error: BaseException) -> None:
        """Records a discard that `error` does not report, since it may end a successful writer."""
        if self in _registrations:  # A forked child has none of its parent's.
            self.mark_lost()
            show_discard_warning(repr(self.path), error)

    def mark_lost(self) -> None:
        """Also fails the running task of a pool, which ignores the exit status of its workers."""
        self.is_lost = True
        frame, self._worker_frame = self._worker_frame, None
        if (frame is not None and frame is find_pool_worker_frame()
                and frame.f_lasti == self._task_instruction):
            self._fail_task(frame)
        elif (multiprocessing.parent_process() is not None
              and threading.current_thread() is not threading.main_thread()):
            # The main thread runs the task, and only a thread itself can set its trace function.
            _losses_of_other_threads.append(self)
            ctypes.pythonapi.Py_AddPendingCall(_fail_task_of_main_thread, None)

    def _fail_task(self, frame: FrameType) -> None:
        self._worker_frame = frame
        frame.f_trace, frame.f_trace_opcodes = _check_task_end, True
        sys.settrace(sys.gettrace() or (lambda *_: None))

    def make_error(self) -> OSError:
        return OSError(errno.EIO, "the output was not closed successfully, so it is not published; "
                       "write it again, or remove its path with rm", self.path)


@ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p)  # type: ignore[misc]
def _fail_task_of_main_thread(argument: None) -> int:
    frame = find_pool_worker_frame()
    while _losses_of_other_threads:
        registration = _losses_of_other_threads.pop()
        if frame is not None and is_running_task(sys._getframe(1), frame):
            registration._fail_task(frame)
    return 0


def _check_task_end(frame: FrameType, event: str, argument: Any) -> None:
    """The trace function of a worker's loop. Its first event is the task's return or exception."""
    frame.f_trace, frame.f_trace_opcodes = None, False
    losses = [registration for registration in list(_registrations)
              if registration.is_lost and registration._worker_frame is frame]
    for registration in losses:
        registration.remove()
    if losses and event != "exception":
        raise losses[0].make_error()


def _exit_worker(status: int) -> NoReturn:
    if status == 0 and (paths := [registration.path for registration in list(_registrations)]):
        print(f"tetherfs: these outputs are not published: {paths}", file=sys.stderr, flush=True)
        status = UNFINISHED_OUTPUT_STATUS
    _exit_immediately(status)


def _list_lost_outputs(config: str, path: str) -> list[OutputRegistration]:
    """Returns those at or below `path`."""
    prefix = posixpath.normpath(path).rstrip("/") + "/"
    return [registration for registration in list(_registrations)
            if registration.is_lost and registration.config == config
            and f"{registration.path}/".startswith(prefix)]


def remove_registrations(config: str, path: str, last_sequence_number: int) -> None:
    """An output is published at `path`, so the earlier attempts to write it are obsolete."""
    path = posixpath.normpath(path)
    for registration in list(_registrations):
        if (registration.path == path and registration.config == config
                and registration._sequence_number <= last_sequence_number):
            registration.remove()


def check_no_lost_output(config: str, path: str) -> None:
    for registration in _list_lost_outputs(config, path):
        raise registration.make_error()


def forget_outputs(config: str, path: str) -> bool:
    """The program removes or replaces `path`. Returns whether that ends a loss."""
    registrations = _list_lost_outputs(config, path) + [
        registration for registration in _list_lost_outputs(config, "/")
        if registration.final_path == posixpath.normpath(path)]
    for registration in registrations:
        registration.remove()
    return bool(registrations)
