"""The plan of a run: a TOML file with variants of the system, and the stages that load them."""

import math
import tomllib
from dataclasses import dataclass, field
from pathlib import Path

FLOOR_VARIANT = "floor"
FAULTS = ("", "kill", "pause", "drain")


@dataclass(frozen=True)
class Variant:
    binary: str  # A name that prepare.py was given.
    mount_options: list[str] = field(default_factory=list)
    server_settings: str = ""  # Lines for server.toml.


@dataclass(frozen=True)
class Stage:
    """Consecutive stages of one variant share a cluster, which starts empty."""

    name: str
    variant: str  # Or "floor", for the bare commit.
    workers: int = 1  # Per mount. With 0, the stage measures idle mounts.
    project_size: int = 50  # Workers that share an output directory.
    rate: float = 0  # Files per second of all hosts. 0 is a closed loop.
    seconds: float = 10
    files: int = 0  # Per worker. If not 0, this ends the stage instead of `seconds`.
    content_bytes: int = 4096
    timeout_seconds: float = 45  # Of each phase, beyond `seconds`.
    idle_seconds: float = 0  # Before the publication starts.
    mkdir_interval_seconds: float = 0  # One host creates directories in the job's top directory.
    fault: str = ""
    fault_target: str = "top"  # The leader of the "root" or the "top" directory, or a server id.
    fault_start_seconds: float = 3
    fault_seconds: float = 4
    open_from: str = ""  # An earlier stage, whose files the mounts hold open throughout.
    open_files: int = 0  # Per mount.
    opens_same_files: bool = False
    large_mounts: int = 0  # This many mounts of each host hold `large_open_files` instead.
    large_open_files: int = 50_000
    server_command: str = ""  # For `sh`, beside the publication, on each server.
    client_command: str = ""  # The same on each client host.

    def get_open_selection(self) -> tuple[object, ...]:
        """Consecutive stages with an equal result keep the same files open."""
        return (
            self.open_from,
            self.open_files,
            self.opens_same_files,
            self.large_mounts,
            self.large_open_files,
        )

    def count_projects(self, mount_count: int) -> int:
        return max(1, math.ceil(mount_count * self.workers / self.project_size))


@dataclass(frozen=True)
class Plan:
    mounts_per_host: int
    variants: dict[str, Variant]
    stages: list[Stage]


def validate_stages(plan: Plan) -> None:
    cluster_stages: list[Stage] = []
    for stage in plan.stages:
        if cluster_stages and cluster_stages[-1].variant != stage.variant:
            cluster_stages.clear()
        if sum(other.name == stage.name for other in plan.stages) > 1:
            raise ValueError(f"several stages are named {stage.name!r}")
        if stage.variant not in (*plan.variants, FLOOR_VARIANT):
            raise ValueError(f"stage {stage.name!r} has the unknown variant {stage.variant!r}")
        if stage.fault not in FAULTS:
            raise ValueError(f"stage {stage.name!r} has the unknown fault {stage.fault!r}")
        if stage.variant == FLOOR_VARIANT and (stage.fault or stage.mkdir_interval_seconds):
            raise ValueError(f"stage {stage.name!r}: the floor has no faults and no directories")
        opens_files = stage.open_from or stage.open_files or stage.large_mounts
        if opens_files and stage.open_from not in (other.name for other in cluster_stages):
            raise ValueError(f"open_from of {stage.name!r} is no earlier stage of its cluster")
        cluster_stages.append(stage)


def load_plan(path: Path) -> Plan:
    try:
        table = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        variants = {name: Variant(**fields) for name, fields in table.pop("variants", {}).items()}
        stages = [Stage(**fields) for fields in table.pop("stages", [])]
        plan = Plan(variants=variants, stages=stages, **table)
        validate_stages(plan)
    except (OSError, TypeError, ValueError) as error:
        raise SystemExit(f"{path}: {error}")
    return plan
