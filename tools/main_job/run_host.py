#!/usr/bin/env python3
"""Runs one host's part of a plan. Start it on all hosts, as root, within two minutes.

The servers are the first hosts, in the order that prepare.py was given. The clocks must agree
within about 50 ms. The exit status is 1 if a call failed or timed out, or a file had wrong content.
"""

import argparse
import json
import resource
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from itertools import count, groupby
from pathlib import Path
from threading import Event
from typing import Any

from barrier import Barrier, sleep_until
from open_files import OpenFiles, PublishedFiles
from plan import FLOOR_VARIANT, Stage, load_plan
from processes import Processes
from sampler import Sampler

SERIAL_BITS = 48  # An inode number has the partition above them.

Report = dict[str, Any]


class Host:
    def __init__(self, options: argparse.Namespace) -> None:
        self.plan = load_plan(options.plan)
        self.index: int = options.host_index
        self.output_directory: Path = options.output_directory
        work_directory = options.work_directory.resolve()
        for directory in (work_directory, self.output_directory):
            directory.mkdir(parents=True, exist_ok=True)
        self.processes = Processes(
            options.bundle.resolve(), work_directory, self.output_directory / "log", self.index
        )
        self.server_count = len(self.processes.server_hosts)
        self.client_count = options.host_count - self.server_count
        self.is_server = self.index < self.server_count
        self.is_first_client = self.index == self.server_count
        self.mounts = [work_directory / f"m{index}" for index in range(self.plan.mounts_per_host)]
        self.barrier = Barrier(self.processes.server_hosts[0], self.index, options.host_count)
        self.load: subprocess.Popen[str] | None = None
        self.published_files: dict[str, PublishedFiles] = {}
        self.executor = ThreadPoolExecutor()
        self.has_failed = False

    def list_processes(self) -> list[tuple[str, int]]:
        pairs = [("daemon", daemon.pid) for daemon in self.processes.daemons.values()]
        for kind, process in (("server", self.processes.server), ("worker", self.load)):
            pairs += [(kind, process.pid)] if process else []
        return pairs

    def start_variant(self, name: str) -> None:
        if name == FLOOR_VARIANT:
            if self.is_server:
                self.processes.start_floor_server()
            return
        variant = self.plan.variants[name]
        self.processes.select_variant(variant)
        if self.is_server:
            self.processes.start_empty_server(variant)
        if self.is_first_client:
            self.processes.run_admin_command("status", "--wait").check_returncode()
        self.barrier.gather_values()
        if not self.is_server:
            self.processes.start_mounts(variant, self.mounts)

    def send_to_load(self, command: Report) -> None:
        assert self.load and self.load.stdin
        print(json.dumps(command), file=self.load.stdin, flush=True)

    def start_load(self, stage: Stage, project_count: int) -> None:
        self.load = subprocess.Popen(
            [self.processes.bundle / "tetherfs_publish_load"],
            env=self.processes.environment,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        floor_count = self.server_count if stage.variant == FLOOR_VARIANT else 0
        self.send_to_load(
            {
                **asdict(stage),
                "mounts": list(map(str, self.mounts)),
                "floor_addresses": list(map(self.processes.get_floor_address, range(floor_count))),
                "host_index": self.index - self.server_count,
                "host_count": self.client_count,
                "project_count": project_count,
            }
        )

    def run_workers(self, phase: str, start_time: float, **arguments: Any) -> Report:
        assert self.load and self.load.stdout
        self.send_to_load({"phase": phase, "start_time": start_time, **arguments})
        return dict(json.loads(self.load.stdout.readline()))

    def run_phase(self, stage: Stage, phase: str, run: Callable[[float], Report]) -> Report:
        """Calls `run` with the start time, and samples this host until all hosts have finished."""
        start_time, _ = self.barrier.gather_values()
        has_metrics = self.is_server and stage.variant != FLOOR_VARIANT
        url = f"http://{self.processes.get_metrics_address()}/metrics" if has_metrics else None

        def start_sampler() -> Sampler:
            sleep_until(start_time - 0.3)
            return Sampler(self.list_processes, url)

        sampler = self.executor.submit(start_sampler)
        report = run(start_time)
        report["seconds"] = time.time() - start_time
        self.barrier.gather_values()
        report.update(
            stage=asdict(stage),
            phase=phase,
            start_time=start_time,
            mount_count=0 if self.is_server else len(self.mounts),
            samples=sampler.result().stop_sampling(),
        )
        with (self.output_directory / "phases.jsonl").open("a") as output:
            print(json.dumps(report, separators=(",", ":")), file=output)
        self.has_failed |= bool(report.get("errors"))
        if self.is_first_client:
            print(f"{stage.name}: {phase} took {time.time() - start_time:.1f} s", flush=True)
        return report

    def run_client_phase(self, stage: Stage, phase: str, run: Callable[[float], Report]) -> None:
        self.run_phase(stage, phase, (lambda _: {}) if self.is_server else run)

    def find_victim(self, stage: Stage) -> int:
        """Returns the id of the server that gets the stage's fault, or 0."""
        victim = 0
        if stage.fault and self.is_first_client:
            if stage.fault_target in ("root", "top"):
                path = self.mounts[0] / (stage.name if stage.fault_target == "top" else "")
                status = json.loads(self.processes.run_admin_command("status", "--json").stdout)
                leaders = {group["id"]: group["leader"] for group in status["groups"]}
                victim = leaders[path.stat().st_ino >> SERIAL_BITS]
            else:
                victim = int(stage.fault_target)
        return int(self.barrier.gather_values(victim)[1][self.server_count])

    def inject_fault(self, stage: Stage, start_time: float) -> Report:
        server, server_id = self.processes.server, str(self.index + 1)
        assert server
        sleep_until(start_time + stage.fault_start_seconds)
        if stage.fault == "drain":
            self.processes.run_admin_command("drain", server_id).check_returncode()
        else:
            server.send_signal(signal.SIGKILL if stage.fault == "kill" else signal.SIGSTOP)
        sleep_until(start_time + stage.fault_start_seconds + stage.fault_seconds)
        if stage.fault == "drain":
            self.processes.run_admin_command("undrain", server_id).check_returncode()
        elif stage.fault == "pause":
            server.send_signal(signal.SIGCONT)
        else:
            server.wait()
            self.processes.start_server()
        return {"is_victim": True}

    def make_directories(self, stage: Stage, start_time: float, is_finished: Event) -> None:
        if not (stage.mkdir_interval_seconds and self.is_first_client):
            return
        for index in count(1):
            if is_finished.wait(start_time + index * stage.mkdir_interval_seconds - time.time()):
                return
            (self.mounts[0] / stage.name / f"extra-{index}").mkdir()

    def run_stage_command(self, stage: Stage, start_time: float) -> None:
        command = stage.server_command if self.is_server else stage.client_command
        if not command:
            return
        variables = {
            "STAGE": stage.name,
            "START_TIME": int(start_time),
            "ROLE_INDEX": self.index - (0 if self.is_server else self.server_count),
            "BUNDLE": self.processes.bundle,
            "TETHERFS": self.processes.binary,
            "MOUNTS": " ".join(map(str, self.mounts)),
        }
        sleep_until(start_time)
        with (self.output_directory / f"{stage.name}.out").open("w") as output:
            subprocess.run(
                ["sh", "-c", command],
                cwd=self.output_directory,
                env=self.processes.environment | {k: str(v) for k, v in variables.items()},
                stdout=output,
                stderr=self.processes.log,
                timeout=stage.seconds + stage.timeout_seconds,
                check=True,
            )

    def publish_beside_command(self, stage: Stage, victim: int, start_time: float) -> Report:
        command = self.executor.submit(self.run_stage_command, stage, start_time)
        report = self.publish_files(stage, victim, start_time)
        if error := command.exception():
            report.setdefault("errors", []).append(str(error))
        return report

    def publish_files(self, stage: Stage, victim: int, start_time: float) -> Report:
        if self.is_server:
            return self.inject_fault(stage, start_time) if victim == self.index + 1 else {}
        is_finished = Event()
        mkdir_loop = self.executor.submit(self.make_directories, stage, start_time, is_finished)
        report = self.run_workers("publish", start_time)
        is_finished.set()
        if error := mkdir_loop.exception():
            report["errors"].append(str(error))
        sleep_until(start_time + (0 if stage.files else stage.seconds))
        return report

    def gather_file_counts(self, stage: Stage, report: Report) -> list[int]:
        worker_count = 0 if self.is_server else len(self.mounts) * stage.workers
        first_worker = (self.index - self.server_count) * worker_count
        counts = dict(report.get("file_counts_by_worker", []))
        own_counts = [counts.get(first_worker + index, 0) for index in range(worker_count)]
        return sum(self.barrier.gather_values(own_counts)[1], [])

    def run_stages_with_open_files(self, stages: list[Stage]) -> None:
        first = stages[0]
        open_files = OpenFiles()
        if first.open_from:
            files = self.published_files[first.open_from]
            self.run_client_phase(
                first,
                "open",
                lambda start: open_files.open_files(first, files, self.mounts, self.index, start),
            )
        for stage in stages:
            self.run_stage(stage)
        open_files.close_files()

    def run_stage(self, stage: Stage) -> None:
        project_count = stage.count_projects(self.client_count * len(self.mounts))
        if not self.is_server:
            self.start_load(stage, project_count)
        self.run_client_phase(stage, "prepare", lambda start: self.run_workers("prepare", start))
        victim = self.find_victim(stage)
        time.sleep(stage.idle_seconds)
        report = self.run_phase(
            stage, "publish", lambda start: self.publish_beside_command(stage, victim, start)
        )
        counts = self.gather_file_counts(stage, report)
        self.published_files[stage.name] = PublishedFiles(stage.name, project_count, counts)
        if stage.variant != FLOOR_VARIANT and counts:
            self.run_client_phase(
                stage, "verify", lambda start: self.run_workers("verify", start, file_counts=counts)
            )
        if self.load:
            self.load.kill()

    def run_plan(self) -> None:
        for variant, stages in groupby(self.plan.stages, lambda stage: stage.variant):
            try:
                self.start_variant(variant)
                for _, group in groupby(stages, Stage.get_open_selection):
                    self.run_stages_with_open_files(list(group))
                self.barrier.gather_values()
            finally:
                self.processes.stop_processes()
            self.barrier.gather_values()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bundle", type=Path, help="a copy of the directory of prepare.py")
    parser.add_argument("plan", type=Path)
    parser.add_argument("--host-index", type=int, required=True, help="from 0")
    parser.add_argument("--host-count", type=int, required=True, help="servers and client hosts")
    parser.add_argument(
        "--work-directory", type=Path, required=True, help="for the server's data, or the mounts"
    )
    parser.add_argument("--output-directory", type=Path, required=True, help="for summarize.py")
    max_descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptors, max_descriptors))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    host = Host(parser.parse_args())
    host.run_plan()
    return int(host.has_failed)


if __name__ == "__main__":
    sys.exit(main())
