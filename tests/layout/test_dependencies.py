"""Includes between the directories of src/ point one way, and each has its own namespace."""

import re
from pathlib import Path

import pytest

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2] / "src"
# Each component may include itself, these components and, transitively, their dependencies.
DEPENDENCIES = {
    "base": set(),
    "net": {"base"},
    "protocol": {"net"},
    "rpc": {"protocol"},
    "object_store": {"base"},
    "data": {"object_store"},
    "arrow_module": {"data"},
    "input": {"data"},
    "table": {"protocol", "object_store"},
    "etcd": {"rpc"},
    "client": {"rpc"},
    "models": {"client", "table", "input"},
    "server": {"table", "rpc"},
    "migration": {"models", "server"},
    "coordinator": {"etcd"},
    "submit": {"migration"},
    "dashboard": {"client"},
    "cli": {"dashboard", "submit", "coordinator", "server"},
}
# Within these components, each directory may include only itself, those before it, and the files
# that are in no directory.
LAYERS = {
    "submit": ["planning", "output", "training", "export", "evaluation", "preparation", "resume",
               "publication", "snapshots", "scoring"],
}
# These implement or extend the public API in include/, whose namespace is spotps itself.
PUBLIC_API_FILES = {"base/errors.cc", "base/errors.h", "client/runtime/unit.cc",
                    "client/runtime/worker.cc", "models/custom/unit_input.cc",
                    "models/custom/field_names.cc", "models/serving/public_predictor.cc",
                    "models/serving/public_featurizer.cc", "models/serving/public_model.cc"}
INCLUDE_PATTERN = re.compile(r'^(?:#include|import) ["<]([\w.]+)/', re.MULTILINE)
NAMESPACE_PATTERN = re.compile(r"^namespace (spotps[\w:]*) \{", re.MULTILINE)


def list_source_files(directory):
    paths = [path for path in directory.rglob("*") if path.suffix in (".cc", ".h", ".proto")]
    assert paths
    return paths


def find_includes(directory, component_names):
    return [f"{path} includes {name}/" for path in list_source_files(directory)
            for name in INCLUDE_PATTERN.findall(path.read_text()) if name in component_names]


def get_allowed_components(component):
    return {component}.union(*map(get_allowed_components, DEPENDENCIES[component]))


def test_every_component_is_listed_after_its_dependencies():
    components = list(DEPENDENCIES)
    assert {path.name for path in SOURCE_DIRECTORY.iterdir() if path.is_dir()} == set(components)
    for index, component in enumerate(components):
        assert DEPENDENCIES[component] <= set(components[:index]), component


@pytest.mark.parametrize("component", DEPENDENCIES)
def test_component_includes_only_its_dependencies(component):
    forbidden_names = {*DEPENDENCIES, ".."} - get_allowed_components(component)
    assert find_includes(SOURCE_DIRECTORY / component, forbidden_names) == []


@pytest.mark.parametrize("component", LAYERS)
def test_directories_of_a_component_include_only_earlier_ones(component):
    layers, directory = LAYERS[component], SOURCE_DIRECTORY / component
    assert {path.name for path in directory.iterdir() if path.is_dir()} == set(layers)
    violations = [f"{path} includes {later}/" for index, layer in enumerate(layers)
                  for path in list_source_files(directory / layer) for later in layers[index + 1:]
                  if f'"{component}/{later}/' in path.read_text()]
    assert violations == []


def test_etcd_supervisor_has_no_io_of_its_own():
    pattern = re.compile(r'"etcd/host/|"net/|<(?:thread|random|filesystem|fstream|unistd.h)>'
                         r"|_clock::now|get_posix_file_system")
    assert [str(path) for path in list_source_files(SOURCE_DIRECTORY / "etcd" / "supervisor")
            if pattern.search(path.read_text())] == []


def test_public_headers_include_no_component():
    assert find_includes(SOURCE_DIRECTORY.parent / "include", {*DEPENDENCIES, ".."}) == []


@pytest.mark.parametrize("component", DEPENDENCIES)
def test_component_defines_names_only_in_its_own_namespace(component):
    violations = [f"{path} opens namespace {name}"
                  for path in list_source_files(SOURCE_DIRECTORY / component)
                  if str(path.relative_to(SOURCE_DIRECTORY)) not in PUBLIC_API_FILES
                  for name in NAMESPACE_PATTERN.findall(path.read_text())
                  if name.split("::")[:2] != ["spotps", component]]
    assert violations == []
