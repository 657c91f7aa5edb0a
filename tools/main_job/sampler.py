"""Samples a host's cumulative use of processors, disk and network, and its server's metrics."""

import re
import threading
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = 100
METRIC_PATTERN = re.compile(
    r"^tetherfs_server_(shard_busy_seconds_total|request_duration_seconds_(?:sum|count)"
    r'|events_total|request_errors_total)\{\w+="(.*)"\} (\S+)$',
    re.MULTILINE,
)

Counters = dict[str, float]


def read_host_counters() -> Counters:
    counters: Counters = {"time": time.time()}
    for state, ticks in zip(CPU_STATES, Path("/proc/stat").read_text().split()[1:]):
        counters[f"cpu/{state}"] = int(ticks) / TICKS_PER_SECOND
    names, values = re.findall(r"^Tcp: (.*)", Path("/proc/net/snmp").read_text(), re.MULTILINE)
    tcp_counters = dict(zip(names.split(), map(int, values.split())))
    counters["tcp/segments"] = tcp_counters["OutSegs"]
    counters["tcp/retransmissions"] = tcp_counters["RetransSegs"]
    counters["connection_count"] = tcp_counters["CurrEstab"]
    return counters


def add_process_counters(counters: Counters, kind: str, pid: int) -> None:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    counters[f"process/{kind}"] += sum(map(int, fields[11:13])) / TICKS_PER_SECOND


def add_thread_counters(counters: Counters, kind: str, pid: int) -> None:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        name = kind + ":" + re.sub(r"[-:\d]+$", "", (thread / "comm").read_text().strip())
        run_time, queue_time, run_count = map(int, (thread / "schedstat").read_text().split())
        counters[f"thread_run_seconds/{name}"] += run_time / 1e9
        counters[f"thread_queue_seconds/{name}"] += queue_time / 1e9
        counters[f"thread_switches/{name}"] += run_count


class Sampler:
    """Samples once a second. Threads and metrics cost more, so only the ends of a phase have them.

    `list_processes` returns pairs of a kind and a process id.
    """

    def __init__(
        self, list_processes: Callable[[], list[tuple[str, int]]], metrics_url: str | None
    ) -> None:
        self.list_processes = list_processes
        self.metrics_url = metrics_url
        self.samples = [self.read_counters(is_detailed=True)]
        self.is_stopped = threading.Event()
        self.thread = threading.Thread(target=self.run_sampling_loop, daemon=True)
        self.thread.start()

    def read_counters(self, is_detailed: bool) -> Counters:
        counters: Counters = defaultdict(float, read_host_counters())
        for kind, pid in self.list_processes():
            with suppress(FileNotFoundError, ProcessLookupError):
                add_process_counters(counters, kind, pid)
                if is_detailed and kind != "worker":  # Its threads end with the phase.
                    add_thread_counters(counters, kind, pid)
        if is_detailed and self.metrics_url:
            # A killed server has no metrics.
            with suppress(OSError), urllib.request.urlopen(self.metrics_url, timeout=4) as response:
                for name, label, value in METRIC_PATTERN.findall(response.read().decode()):
                    counters[f"{name}/{label}"] = float(value)
        return {name: round(value, 4) for name, value in counters.items() if value}

    def run_sampling_loop(self) -> None:
        while not self.is_stopped.wait(1):
            self.samples.append(self.read_counters(is_detailed=False))

    def stop_sampling(self) -> list[Counters]:
        self.is_stopped.set()
        self.thread.join()
        return [*self.samples, self.read_counters(is_detailed=True)]
