"""Chooses the target of each source of an fsspec `mv`."""

import os
import posixpath
from typing import Any

Move = tuple[str, str]


def is_pattern(path: str) -> bool:
    """Only "*" makes a pattern of a path that is removed or moved: names have "[" and "?"."""
    return "*" in path


def remove_descendants(paths: list[str]) -> list[str]:
    """Returns the `paths` that have no ancestor among them."""
    path_set = set(paths)

    def has_listed_ancestor(path: str) -> bool:
        parent = posixpath.dirname(path)
        return parent != path and (parent in path_set or has_listed_ancestor(parent))

    return [path for path in paths if not has_listed_ancestor(path)]


def plan_moves(file_system: Any, path1: Any, path2: Any) -> list[Move]:
    """Returns the renames of `file_system.mv(path1, path2)`, and creates their directories."""
    if isinstance(path2, list):
        return [move for source, target in list(zip(path1, path2, strict=True))
                for move in _plan_moves_to_target(file_system, source, target,
                                                  file_system.expand_patterns([source]))]
    return _plan_moves_to_target(file_system, path1, path2, file_system.expand_patterns(path1))


def _plan_moves_to_target(file_system: Any, path1: Any, path2: Any,
                          sources: list[str]) -> list[Move]:
    target = file_system._strip_protocol(path2)
    if sources == [target]:
        return [(target, target)]
    # As with mv(1), "directory/" is a new name for a directory.
    if len(sources) == 1 and not file_system.isdir(target) and (
            not os.fspath(path2).endswith("/")
            or not isinstance(path1, list) and sources == [file_system._strip_protocol(path1)]
            and file_system.isdir(sources[0])):
        if file_system.auto_mkdir:
            file_system.makedirs(posixpath.dirname(target), exist_ok=True)
        return [(sources[0], target)]
    # As with fsspec's `copy`, a list is flattened, and the matches of a pattern are not.
    if isinstance(path1, list):
        names = [posixpath.basename(source) for source in sources]
    else:
        sources = remove_descendants(sources)
        base_directory = posixpath.commonpath([posixpath.dirname(source) for source in sources])
        names = [posixpath.relpath(source, base_directory) for source in sources]
    targets = [posixpath.join(target, name) for name in names]
    for directory in sorted({posixpath.dirname(path) for path in targets}):
        file_system.makedirs(directory, exist_ok=True)
    return list(zip(sources, targets))


def check_moves(file_system: Any, moves: list[Move]) -> None:
    """Raises ValueError if one of `moves` would replace the source of another."""
    def identify_name(path: str) -> tuple[int, str]:
        directory, name = posixpath.split(path)
        return file_system.client.stat(directory).id, name

    source_of_name = {identify_name(source): source for source, _ in moves}
    for source, target in moves:
        source_of_name.pop(identify_name(source), None)
        target_name = identify_name(target)
        if target_name in source_of_name:
            raise ValueError(f"moving {source!r} to {target!r} would replace the source "
                             f"{source_of_name[target_name]!r}, so nothing is moved")
        source_of_name[target_name] = source
