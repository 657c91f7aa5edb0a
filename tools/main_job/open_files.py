"""Holds published files open, in several processes, because each may have few descriptors."""

import multiprocessing
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from multiprocessing.connection import Connection, wait
from pathlib import Path
from typing import Any

from plan import Stage

MAX_FILES_PER_PROCESS = 15_000
THREADS_PER_PROCESS = 4


@dataclass(frozen=True)
class PublishedFiles:
    stage_name: str
    project_count: int
    file_counts: list[int]  # By worker.

    def choose_paths(self, count: int, seed: int) -> list[str]:
        """Returns `count` distinct paths, which are relative to a mount."""
        worker_count = len(self.file_counts)
        available_count = worker_count * min(self.file_counts)
        if count > available_count:
            raise SystemExit(
                f"stage {self.stage_name!r} has {available_count} files to open, not {count}"
            )
        paths = []
        for number in random.Random(seed).sample(range(available_count), count):
            file, worker = divmod(number, worker_count)
            project = worker % self.project_count
            paths.append(f"{self.stage_name}/project-{project}/output/{worker}-{file}")
        return paths


def hold_files(mount: Path, paths: list[str], start_time: float, parent: Connection) -> None:
    time.sleep(max(0, start_time - time.time()))
    try:
        with ThreadPoolExecutor(THREADS_PER_PROCESS) as executor:
            list(executor.map(lambda path: os.open(f"{mount}/{path}", os.O_RDONLY), paths))
    except OSError as error:
        parent.send(str(error))
    else:
        parent.send(None)
    parent.recv()


class OpenFiles:
    def __init__(self) -> None:
        self.holders: list[tuple[multiprocessing.Process, Connection, int]] = []

    def open_files(
        self, stage: Stage, files: PublishedFiles, mounts: list[Path], seed: int, start_time: float
    ) -> dict[str, Any]:
        for index, mount in enumerate(mounts):
            count = stage.large_open_files if index < stage.large_mounts else stage.open_files
            mount_seed = 0 if stage.opens_same_files else seed * len(mounts) + index
            paths = files.choose_paths(count, mount_seed)
            for first in range(0, count, MAX_FILES_PER_PROCESS):
                process_paths = paths[first:first + MAX_FILES_PER_PROCESS]
                connection, child_connection = multiprocessing.Pipe()
                process = multiprocessing.Process(
                    target=hold_files,
                    args=(mount, process_paths, start_time, child_connection),
                    daemon=True,
                )
                process.start()
                self.holders.append((process, connection, len(process_paths)))
        errors, open_count = [], 0
        for _, connection, count in self.holders:
            if not wait([connection], max(0, start_time + stage.timeout_seconds - time.time())):
                errors.append(f"a process did not open its {count} files before the timeout")
            elif error := connection.recv():
                errors.append(error)
            else:
                open_count += count
        return {"start_time": start_time, "open_count": open_count, "errors": errors}

    def close_files(self) -> None:
        for process, _, _ in self.holders:
            process.kill()
        self.holders.clear()
