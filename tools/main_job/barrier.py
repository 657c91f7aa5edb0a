"""Keeps the hosts of a run in step. The first host gathers a value from each, and returns all."""

import json
import socket
import time
from typing import Any, TextIO

BARRIER_PORT = 7699
CONNECT_TIMEOUT_SECONDS = 120
# Covers the delivery to all hosts, and the start of their threads.
START_DELAY_SECONDS = 1.5


def send_line(stream: TextIO, line: str) -> None:
    stream.write(line + "\n")
    stream.flush()


def receive_value(stream: TextIO) -> Any:
    line = stream.readline()
    if not line:
        raise SystemExit("another host has left the run; see its output")
    return json.loads(line)


def connect_with_retries(address: tuple[str, int]) -> socket.socket:
    deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
    while True:
        try:
            return socket.create_connection(address)
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


class Barrier:
    def __init__(self, first_host: str, host_index: int, host_count: int) -> None:
        self.host_index = host_index
        address = (first_host, BARRIER_PORT)
        if host_index == 0:
            with socket.create_server(address, backlog=host_count) as listener:
                listener.settimeout(CONNECT_TIMEOUT_SECONDS)
                sockets = [listener.accept()[0] for _ in range(host_count - 1)]
        else:
            sockets = [connect_with_retries(address)]
        self.streams = [connection.makefile("rw") for connection in sockets]

    def gather_values(self, value: Any = None) -> tuple[float, list[Any]]:
        """Returns a start time and each host's `value`, once all hosts have called this."""
        if self.host_index == 0:
            pairs = [[0, value], *map(receive_value, self.streams)]
            values = [value for _, value in sorted(pairs)]
            start_time = time.time() + START_DELAY_SECONDS
            line = json.dumps([start_time, values], separators=(",", ":"))
            for stream in self.streams:
                send_line(stream, line)
        else:
            send_line(self.streams[0], json.dumps([self.host_index, value]))
            start_time, values = receive_value(self.streams[0])
        return start_time, values


def sleep_until(end_time: float) -> None:
    time.sleep(max(0, end_time - time.time()))
