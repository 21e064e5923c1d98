#!/usr/bin/env python3
"""Prints this machine's cumulative CPU, network and disk counters once a second, as JSON lines.

summarize_time.py reads them. It needs only the standard library.
"""

import argparse
import contextlib
import json
import os
import time
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_rows(path: str) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def read_product_cpu_seconds() -> dict[str, float]:
    """Returns the CPU time of each spotps and etcd process, by PID."""
    seconds = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            fields = path.read_text().split()
            if fields[1] in ("(spotps)", "(etcd)"):
                seconds[fields[0]] = (int(fields[13]) + int(fields[14])) / TICKS_PER_SECOND
    return seconds


def read_counters(interface: str) -> dict[str, float]:
    ticks = read_rows("/proc/stat")[0][1:]
    tcp_names, tcp_values = (row for row in read_rows("/proc/net/snmp") if row[0] == "Tcp:")
    statistics = Path("/sys/class/net", interface, "statistics")
    return {
        "unix_seconds": round(time.time(), 3),
        **{state: int(count) / TICKS_PER_SECOND for state, count in zip(CPU_STATES, ticks)},
        "disk_seconds": max(int(row[12]) for row in read_rows("/proc/diskstats")) / 1000,
        "bytes": sum(int((statistics / name).read_text()) for name in ("rx_bytes", "tx_bytes")),
        "retransmissions": int(tcp_values[tcp_names.index("RetransSegs")])}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interface", required=True, help="the one that links the fleet")
    parser.add_argument("--seconds", type=int, default=1800)
    arguments = parser.parse_args()
    process_seconds: dict[str, float] = {}
    for _ in range(arguments.seconds):
        process_seconds |= read_product_cpu_seconds()
        counters = read_counters(arguments.interface)
        print(json.dumps(counters | {"spotps": round(sum(process_seconds.values()), 2)}),
              flush=True)
        time.sleep(1)


if __name__ == "__main__":
    main()
