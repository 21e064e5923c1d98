"""The manual's links have targets, and the journal's index is complete."""

import re
from pathlib import Path

import pytest

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
JOURNAL_INDEX_PATH = ROOT_DIRECTORY / "journal" / "README.md"
DOCUMENT_PATHS = sorted([*ROOT_DIRECTORY.glob("*.md"), *ROOT_DIRECTORY.glob("docs/*.md"),
                         JOURNAL_INDEX_PATH])


def read_prose(path):
    return re.sub(r"^```.*?^```", "", path.read_text(), flags=re.DOTALL | re.MULTILINE)


def list_links(path):
    return re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(path))


def list_anchors(path):
    return [re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-")
            for heading in re.findall(r"^#+ (.*)$", read_prose(path), flags=re.MULTILINE)]


def has_target(path, link):
    relative_path, _, anchor = link.partition("#")
    target_path = path.parent / relative_path if relative_path else path
    return target_path.exists() and (not anchor or anchor in list_anchors(target_path))


@pytest.mark.parametrize("path", DOCUMENT_PATHS,
                         ids=lambda path: str(path.relative_to(ROOT_DIRECTORY)))
def test_links_have_targets(path):
    assert [link for link in list_links(path) if not has_target(path, link)] == []


def test_journal_index_links_every_entry():
    entry_names = {path.name for path in JOURNAL_INDEX_PATH.parent.glob("*.md")} - {"README.md"}
    assert entry_names - set(list_links(JOURNAL_INDEX_PATH)) == set()
