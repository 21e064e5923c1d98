"""Reads and validates scenario files."""

import dataclasses
import math
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Callable

from .errors import FaultToolError

ROLES = ("worker", "server", "coordinator", "machine", "zone")
DISK_ROLES = ("server", "coordinator", "machine", "zone")
ROLES_BY_KIND = {
    "warn": ("worker",),
    "kill": ROLES,
    "silence": ROLES,
    "pause": ROLES,
    "cut": ROLES,
    "lossy_link": ROLES,
    "slow_link": ROLES,
    "slow_disk": ("server", "machine"),
    "slow": ("worker",),
    "hang": ("worker",),
    "join": ("worker",),
    "empty_disk": DISK_ROLES,
    "old_disk": DISK_ROLES,
}
INSTANT_KINDS = ("warn", "kill", "join", "empty_disk")
LINK_KINDS = ("cut", "lossy_link", "slow_link")
DIRECTIONS = ("both", "inbound", "outbound")


@dataclass(frozen=True)
class FaultSpec:
    """One [[fault]] table."""

    kind: str
    role: str = "worker"
    at_seconds: float = 0
    every_seconds: float | None = None
    rate_per_hour: float | None = None
    until_seconds: float = math.inf
    duration_seconds: float = math.inf
    count: int = 1
    fraction: float | None = None
    indexes: list[int] | None = None
    active: bool = False
    speed: float | None = None
    loss: float | None = None
    megabytes_per_second: float | None = None
    keeps_targets: bool = False
    direction: str = "both"
    peers: list[str] | None = None

    def has_end(self) -> bool:
        return self.kind not in INSTANT_KINDS


@dataclass(frozen=True)
class Scenario:
    faults: list[FaultSpec]
    seed: int = 0
    warm_up_seconds: float = 0
    duration_seconds: float = math.inf
    restart_delay_seconds: float = 3
    compute_time_sigma: float = 0

    def needs_network_namespace(self) -> bool:
        return any(fault.kind in LINK_KINDS for fault in self.faults)


# A description of the valid values, and their predicate.
Rule = tuple[str, Callable[[Any], bool]]


def is_number(value: Any) -> bool:
    return type(value) in (int, float) and math.isfinite(value)


def make_choice_rule(choices: tuple[str, ...]) -> Rule:
    return f"one of {', '.join(choices)}", lambda value: value in choices


def make_list_rule(element_rule: Rule) -> Rule:
    description, is_valid = element_rule
    return (f"a non-empty list, each element {description}",
            lambda value: isinstance(value, list) and len(value) > 0 and all(map(is_valid, value)))


NON_NEGATIVE: Rule = ("a number >= 0", lambda value: is_number(value) and value >= 0)
POSITIVE: Rule = ("a number >= 0.001", lambda value: is_number(value) and value >= 0.001)
FRACTION: Rule = ("a number in (0, 1]", lambda value: is_number(value) and 0 < value <= 1)
INDEX: Rule = ("an integer >= 0", lambda value: type(value) is int and value >= 0)

SCENARIO_RULES: dict[str, Rule] = {
    "seed": INDEX,
    "warm_up_seconds": NON_NEGATIVE,
    "duration_seconds": POSITIVE,
    "restart_delay_seconds": ("a number >= 0, or -1 for never",
                              lambda value: is_number(value) and (value >= 0 or value == -1)),
    "compute_time_sigma": ("a number in [0, 3]",
                           lambda value: is_number(value) and 0 <= value <= 3),
    "fault": make_list_rule(("a [[fault]] table", lambda value: isinstance(value, dict))),
}
FAULT_RULES: dict[str, Rule] = {
    "kind": make_choice_rule(tuple(ROLES_BY_KIND)),
    "role": make_choice_rule(ROLES),
    "at_seconds": NON_NEGATIVE,
    "every_seconds": POSITIVE,
    "rate_per_hour": POSITIVE,
    "until_seconds": POSITIVE,
    "duration_seconds": POSITIVE,
    "count": ("an integer in [1, 10000]", lambda value: type(value) is int and 1 <= value <= 10000),
    "fraction": FRACTION,
    "indexes": make_list_rule(INDEX),
    "active": ("true", lambda value: value is True),
    "speed": FRACTION,
    "loss": FRACTION,
    "megabytes_per_second": POSITIVE,
    "keeps_targets": ("true or false", lambda value: isinstance(value, bool)),
    "direction": make_choice_rule(DIRECTIONS),
    "peers": make_list_rule(make_choice_rule(ROLES)),
}


def check_table(table: dict[str, Any], rules: dict[str, Rule], location: str) -> None:
    for key, value in table.items():
        if key not in rules:
            raise FaultToolError(
                f"{location}: unknown key {key!r}; expected one of {', '.join(rules)}")
        description, is_valid = rules[key]
        if not is_valid(value):
            raise FaultToolError(f"{location}: {key} is {value!r}; expected {description}")


def find_conflict(fault: FaultSpec, keys: set[str]) -> str | None:
    """Returns why the keys of a fault cannot be used together, or None if they can."""
    conflicts = [
        (fault.role not in ROLES_BY_KIND[fault.kind],
         f"role is {fault.role!r}; kind {fault.kind!r} expects one of "
         f"{', '.join(ROLES_BY_KIND[fault.kind])}"),
        (len(keys & {"count", "fraction", "indexes", "active"}) > 1,
         "count, fraction, indexes and active exclude each other"),
        ({"every_seconds", "rate_per_hour"} <= keys,
         "every_seconds and rate_per_hour exclude each other"),
        (fault.active and fault.role not in ("coordinator", "machine", "zone"),
         "active requires role 'coordinator', 'machine' or 'zone'"),
        ((fault.kind == "slow") != ("speed" in keys),
         "kind 'slow' requires speed, and no other kind takes it"),
        ((fault.kind == "lossy_link") != ("loss" in keys),
         "kind 'lossy_link' requires loss, and no other kind takes it"),
        ((fault.kind in ("slow_link", "slow_disk")) != ("megabytes_per_second" in keys),
         "kinds 'slow_link' and 'slow_disk' require megabytes_per_second, and no other takes it"),
        (fault.kind not in LINK_KINDS and keys & {"direction", "peers"},
         "direction and peers require kind 'cut', 'lossy_link' or 'slow_link'"),
        (not fault.has_end() and "duration_seconds" in keys,
         f"kind {fault.kind!r} takes no duration_seconds"),
        (fault.kind == "old_disk" and "duration_seconds" not in keys,
         "kind 'old_disk' requires duration_seconds, the age of the restored copy"),
        (fault.kind == "join" and keys & {"fraction", "indexes"}, "kind 'join' takes only count"),
    ]
    return next((reason for is_conflict, reason in conflicts if is_conflict), None)


def parse_fault(table: dict[str, Any], location: str) -> FaultSpec:
    check_table(table, FAULT_RULES, location)
    if "kind" not in table:
        raise FaultToolError(f"{location}: kind is missing; expected {FAULT_RULES['kind'][0]}")
    fault = FaultSpec(**table)
    if conflict := find_conflict(fault, set(table)):
        raise FaultToolError(f"{location}: {conflict}")
    if fault.kind == "silence" and "duration_seconds" not in table:
        return dataclasses.replace(fault, duration_seconds=5)
    return fault


def read_scenario(path: Path) -> Scenario:
    try:
        document = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except (OSError, ValueError) as error:
        raise FaultToolError(f"{path}: {error}") from error
    check_table(document, SCENARIO_RULES, str(path))
    faults = [parse_fault(table, f"{path}: fault {number}")
              for number, table in enumerate(document.pop("fault", []), start=1)]
    return Scenario(faults, **document)
