#!/usr/bin/python3
"""Usage: summarize_failures.py BUILD_DIRECTORY

Prints the cause of each failure of `make test`, in about SUMMARY_LENGTH characters. The summary
is the end of the output, because other steps print for minutes after a failure.
"""
import re
import sys
from pathlib import Path
from typing import Iterator, NamedTuple
from xml.etree import ElementTree

SUMMARY_LENGTH = 1800
MIN_EXCERPT_LENGTH = 200
# The first line that explains a failure of GoogleTest, pytest, a sanitizer, a compiler or a linter.
CAUSE_PATTERN = re.compile(
    r"^.*(: Failure$|^E   |ERROR: \w+Sanitizer|WARNING: ThreadSanitizer|error: |fatal: "
    r"|terminate called|[Vv]iolation:|^FAIL)",
    re.MULTILINE,
)


class Failure(NamedTuple):
    name: str
    output: str


def find_failures(build_directory: Path) -> Iterator[Failure]:
    for path in sorted(build_directory.glob("*/results*.xml")):
        for test in ElementTree.parse(path).iterfind("testcase[@status='fail']"):
            name = f"{path.parent.name}: {test.get('name')} after {test.get('time')} s"
            yield Failure(name, test.findtext("system-out", ""))
    for path in sorted(build_directory.glob("*.failed.log")):
        yield Failure(path.name, path.read_text(errors="replace"))


def extract_cause(output: str, max_length: int) -> str:
    """Returns the text from the first match of CAUSE_PATTERN, or else the end of `output`."""
    output = re.sub(r"\S*/(tests|src)/|\d{4}-\d\d-\d\dT|\+00:00", "", output).strip()
    match = CAUSE_PATTERN.search(output)
    return output[match.start():][:max_length] if match else output[-max_length:]


def main() -> None:
    failures = list(find_failures(Path(sys.argv[1])))
    for failure in failures:
        max_length = max(SUMMARY_LENGTH // len(failures) - len(failure.name), MIN_EXCERPT_LENGTH)
        print(f"--- {failure.name}\n{extract_cause(failure.output, max_length)}")


if __name__ == "__main__":
    main()
