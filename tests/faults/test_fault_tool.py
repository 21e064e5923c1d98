"""The fault tool's parts that need no cluster."""

import itertools
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from spotps.faults.analysis import RunAnalysis
from spotps.faults.errors import FaultToolError
from spotps.faults.network import Cut, PacketFilter
from spotps.faults.plan import generate_steps
from spotps.faults.records import AppliedFault, RecordsDirectory, RunRecord
from spotps.faults.runner import ScenarioRunner, TrainCommand
from spotps.faults.scenario import FaultSpec, Scenario, read_scenario
from spotps.faults.traces import read_traces

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
COUNTS_BY_ROLE = {"worker": 10, "server": 3, "coordinator": 3, "machine": 3}


@pytest.mark.parametrize("text, expected_message", [
    ("seed = ", "line 1"),
    ("sead = 1", "unknown key 'sead'"),
    ("duration_seconds = nan", "duration_seconds is nan"),
    ("[[fault]]\ncount = 1", "fault 1: kind is missing"),
    ("[[fault]]\nkind = 'kill'\n[[fault]]\nkind = 'boom'", "fault 2: kind is 'boom'"),
    ("[[fault]]\nkind = 'slow'", "requires speed"),
    ("[[fault]]\nkind = 'lossy_link'", "requires loss"),
    ("[[fault]]\nkind = 'slow_disk'\nrole = 'server'", "require megabytes_per_second"),
    ("[[fault]]\nkind = 'warn'\nrole = 'server'", "role is 'server'"),
    ("[[fault]]\nkind = 'kill'\ncount = 2\nfraction = 0.5", "exclude each other"),
    ("[[fault]]\nkind = 'kill'\nevery_seconds = 0", "every_seconds is 0"),
    ("[[fault]]\nkind = 'cut'\npeers = 'server'", "peers is 'server'"),
])
def test_invalid_scenario_names_the_file_and_the_cause(tmp_path, text, expected_message):
    path = tmp_path / "scenario.toml"
    path.write_text(text + "\n")
    with pytest.raises(FaultToolError, match=f"scenario.toml.*{re.escape(expected_message)}"):
        read_scenario(path)


def test_shipped_scenarios_are_valid():
    paths = [*REPOSITORY_DIRECTORY.glob("benchmarks/scheduling/scenarios/*.toml"),
             REPOSITORY_DIRECTORY / "tools" / "demo.toml"]
    assert len([read_scenario(path) for path in paths]) > 1


def test_plan_depends_only_on_the_seed():
    def make_plan(seed):
        scenario = Scenario([FaultSpec("kill", rate_per_hour=3600)], seed=seed)
        return list(itertools.islice(generate_steps(scenario, COUNTS_BY_ROLE), 50))
    assert make_plan(1) == make_plan(1) != make_plan(2)


def test_plan_skips_affected_processes_and_ends_every_fault():
    scenario = Scenario([FaultSpec("pause", every_seconds=1, count=4, duration_seconds=60)],
                        duration_seconds=3)
    steps = list(generate_steps(scenario, COUNTS_BY_ROLE))
    assert [(step.time_seconds, step.is_start, len(step.indexes)) for step in steps] == [
        (0, True, 4), (1, True, 4), (2, True, 2), (3, False, 4), (3, False, 4), (3, False, 2)]
    assert sorted(index for step in steps[:3] for index in step.indexes) == list(range(10))


def test_plan_refuses_an_index_beyond_the_cluster():
    with pytest.raises(FaultToolError, match="the cluster has 3 of role 'server'"):
        next(generate_steps(Scenario([FaultSpec("kill", "server", indexes=[3])]), COUNTS_BY_ROLE))


def test_one_way_cut_has_one_rule():
    cut = Cut(frozenset(["127.0.0.5"]), frozenset(["127.0.0.2"]), "inbound")
    assert cut.format_rules() == ["ip saddr { 127.0.0.2 } ip daddr { 127.0.0.5 } drop"]


def test_packet_filter_refuses_a_namespace_in_use(monkeypatch):
    def run_fake_program(name, *arguments):
        assert (name, *arguments) == ("ip", "-json", "link", "show")
        return '[{"ifname": "lo", "flags": ["LOOPBACK", "UP"]}]'
    monkeypatch.setattr("spotps.faults.network.run_program", run_fake_program)
    with pytest.raises(FaultToolError, match="refusing"):
        PacketFilter()


def test_command_must_be_train(tmp_path):
    (tmp_path / "scenario.toml").write_text("")
    result = subprocess.run([sys.executable, "-m", "spotps.faults", tmp_path / "scenario.toml",
                             "--", "spotps", "status"], capture_output=True, text=True)
    assert result.returncode == 1
    assert "expected 'spotps train" in result.stderr


def write_trace(path, attempts):
    """attempts has (attempt_id, partition, clock, start time, end time or None)."""
    lines = ["0\t0\tjoined\t0\t0\t0"]
    for attempt_id, partition, clock, start_time, end_time in attempts:
        events = [(start_time, "granted"), (start_time, "started")]
        events += [(end_time, "push_started"), (end_time, "committed")] if end_time else []
        lines += [f"{time}\t0\t{event}\t{attempt_id}\t{partition}\t{clock}"
                  for time, event in events]
    path.write_text("\n".join(lines) + "\n9.5\t0\tcut sho")


def test_analysis_of_a_kill_beside_a_slow_worker(tmp_path):
    write_trace(tmp_path / "worker-0.100.tsv", [(1, 0, 0, 10, 11), (3, 0, 1, 11, None)])
    write_trace(tmp_path / "worker-1.101.tsv",
                [(2, 1, 0, 10, 12), (4, 0, 1, 12, 14), (5, 1, 1, 14, 16)])
    run = RunRecord(10, 20, [AppliedFault("slow", "worker-1", 101, 10, speed=0.5),
                             AppliedFault("kill", "worker-0", 100, 11.5)])
    log = np.array([(0, 0, 1), (1, 0, 2), (0, 1, 4), (1, 1, 5)], dtype=np.uint64)
    analysis = RunAnalysis(run, read_traces(tmp_path), log)
    summary = analysis.make_summary(unit_seconds=1)
    assert summary["efficiency"] == pytest.approx(4 / (1.5 + 6 * 0.5))
    assert summary["reassignment_seconds"] == {"kill": {"count": 1, "median": 0.5, "max": 0.5}}
    assert summary["repeated_attempt_count"] == 1
    assert summary["max_clock_stall_seconds"] == 4


def test_efficiency_counts_every_unit_of_a_run(tmp_path):
    write_trace(tmp_path / "worker-0.100.tsv", [(1, index, 0, 10, 14) for index in range(3)])
    log = np.array([(index, 0, 1) for index in range(3)], dtype=np.uint64)
    analysis = RunAnalysis(RunRecord(10, 20, []), read_traces(tmp_path), log)
    assert analysis.make_summary(unit_seconds=1)["efficiency"] == 0.75


@pytest.mark.parametrize("earlier_kinds, expected_count", [([], 1), (["pause"], 0)])
def test_attempt_that_a_pause_lost_is_not_lost_to_a_later_warning(tmp_path, earlier_kinds,
                                                                  expected_count):
    write_trace(tmp_path / "worker-0.100.tsv", [(1, 0, 0, 10, None)])
    write_trace(tmp_path / "worker-1.101.tsv", [(2, 0, 0, 12, 16)])
    faults = [AppliedFault(kind, "worker-0", 100, 10.5) for kind in earlier_kinds]
    run = RunRecord(10, 20, [*faults, AppliedFault("warn", "worker-0", 100, 15)])
    analysis = RunAnalysis(run, read_traces(tmp_path), np.array([(0, 0, 2)], dtype=np.uint64))
    assert analysis.make_summary(unit_seconds=1)["attempts_lost_to_warnings"] == expected_count


def test_no_fault_starts_after_the_export(tmp_path):
    disk = tmp_path / "server-0"
    disk.mkdir()
    (tmp_path / "model").mkdir()
    program = tmp_path / "fake-spotps"
    program.write_text(f"""#!/bin/sh
cd {tmp_path}
if [ "$1" = status ]; then
  echo '{{"committed_unit_count": 1, "worker_count": 0}}'
  exec touch queried
fi
(until [ -e queried ]; do sleep 0.1; done; sleep 1) &
echo '{{"train_pid": '$$', "coordinators": "", "processes": [{{"role": "server", "index": 0,
  "pid": '$!', "address": "127.0.0.1", "data_directory": "{disk}"}}]}}' > cluster.tmp
mv cluster.tmp cluster.json
wait
""")
    program.chmod(0o755)
    scenario = Scenario(warm_up_seconds=0, faults=[FaultSpec(kind, role="server", count=1)
                                                   for kind in ("empty_disk", "kill")])
    command = TrainCommand([str(program), "train", "--output", str(tmp_path)])
    runner = ScenarioRunner(scenario, command, RecordsDirectory(tmp_path / "records"), None)
    exit_status, run = runner.run_scenario()
    assert (exit_status, run.faults) == (0, [])
    assert disk.exists()


def test_remote_output_is_refused():
    with pytest.raises(FaultToolError, match="expected a local directory"):
        TrainCommand(["spotps", "train", "--output", "s3://bucket/out"])


def test_default_of_keeps_targets_may_be_stated(tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_text("[[fault]]\nkind = 'kill'\nkeeps_targets = false\n")
    assert not read_scenario(path).faults[0].keeps_targets
