"""The labels and real columns of Examples as tensors."""

from __future__ import annotations

import numpy as np
import torch

from spotps.examples import Examples, Fields


def make_label_tensors(examples: Examples) -> tuple[torch.Tensor, torch.Tensor]:
    """Returns the labels and their mask, both float32 [rows, labels] and 0 for a missing label."""
    labels = torch.from_numpy(examples.labels).view(len(examples), examples.label_count)
    return labels.nan_to_num(0), (~labels.isnan()).float()


def make_real_tensor(examples: Examples, fields: Fields, *,
                     missing_value: float = 0) -> torch.Tensor:
    """Returns the unscaled numbers of these real columns, as float32 [rows, len(fields)]."""
    selected = examples.select_fields(fields)
    for info in selected.field_infos:
        if not info.is_real or info.max_length > 0:
            raise ValueError(f"field {info.name!r} is not real; expected a column with `type: "
                             "real` in the schema, or in --real-columns")
    values = np.full((len(selected), selected.field_count), missing_value, np.float32)
    rows = np.repeat(np.arange(len(selected)), np.diff(selected.offsets))
    values[rows, selected.fields] = selected.values
    return torch.from_numpy(values)
