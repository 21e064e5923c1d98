"""tools/check_mutations.py is too slow for the test suite, but its patterns must keep matching."""

import pytest

from check_mutations import MUTATIONS, REPOSITORY


@pytest.mark.parametrize("mutation", MUTATIONS, ids=lambda mutation: mutation.name)
def test_mutation_matches_its_source_file_once(mutation):
    assert (REPOSITORY / mutation.path).read_text().count(mutation.original) == 1
