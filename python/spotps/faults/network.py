"""Drops packets between loopback addresses, inside a network namespace of the tool's own."""

import json
import os
import shutil
import subprocess
from dataclasses import dataclass

from .errors import FaultToolError


@dataclass(frozen=True)
class Cut:
    hosts: frozenset[str]
    peer_hosts: frozenset[str] | None  # None stands for every address outside hosts.
    direction: str
    loss: float | None = None  # Drops only this fraction of the packets.
    megabytes_per_second: float | None = None  # Drops only the excess, in each direction.

    def format_rules(self) -> list[str]:
        hosts = format_set(self.hosts)
        peers = f"!= {hosts}" if self.peer_hosts is None else format_set(self.peer_hosts)
        action = "drop"
        if self.loss:
            action = f"numgen random mod 10001 <= {round(self.loss * 10000)} drop"
        elif self.megabytes_per_second:
            # The burst admits loopback's largest packet at any rate.
            action = (f"limit rate over {round(self.megabytes_per_second * 1e6)} bytes/second "
                      "burst 64 kbytes drop")
        rules = {"outbound": f"ip saddr {hosts} ip daddr {peers} {action}",
                 "inbound": f"ip saddr {peers} ip daddr {hosts} {action}"}
        return [rule for direction, rule in rules.items() if self.direction in (direction, "both")]


def format_set(hosts: frozenset[str]) -> str:
    return "{ " + ", ".join(sorted(hosts)) + " }"


def find_program(name: str) -> str:
    path = shutil.which(name, path=os.environ.get("PATH", "") + ":/usr/sbin:/sbin")
    if path is None:
        raise FaultToolError(f"network cuts need the program {name}; install the Debian packages "
                             "util-linux, iproute2 and nftables")
    return path


def run_program(name: str, *arguments: str, input_text: str = "") -> str:
    result = subprocess.run([find_program(name), *arguments], input=input_text, text=True,
                            capture_output=True)
    if result.returncode != 0:
        raise FaultToolError(f"{name} {' '.join(arguments)} failed: {result.stderr.strip()}")
    return result.stdout


def make_namespace_prefix() -> list[str]:
    """Returns the words that run a command in a new network namespace, as any user."""
    options = ["--net"] if os.geteuid() == 0 else ["--map-root-user", "--net"]
    run_program("unshare", *options, "true")
    return [find_program("unshare"), *options]


class PacketFilter:
    """Takes over a newly created network namespace, and refuses any other."""

    def __init__(self) -> None:
        links = json.loads(run_program("ip", "-json", "link", "show"))
        if any("UP" in link["flags"] for link in links):
            raise FaultToolError("refusing to filter packets in a network namespace that is in use")
        run_program("ip", "link", "set", "lo", "up")
        self._cuts: dict[int, Cut] = {}
        self._load_rules()

    def add_cut(self, cut_id: int, cut: Cut) -> None:
        if cut.hosts and cut.peer_hosts != frozenset():
            self._cuts[cut_id] = cut
            self._load_rules()

    def remove_cut(self, cut_id: int) -> None:
        if self._cuts.pop(cut_id, None):
            self._load_rules()

    def _load_rules(self) -> None:
        # A drop on input is silent; one on output would give the sender an error.
        lines = ["add table ip spotps",
                 "add chain ip spotps cuts { type filter hook input priority 0; }",
                 "flush chain ip spotps cuts",
                 *(f"add rule ip spotps cuts {rule}"
                   for cut in self._cuts.values() for rule in cut.format_rules())]
        run_program("nft", "--file", "-", input_text="\n".join(lines) + "\n")
