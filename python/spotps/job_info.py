"""What a worker knows about its job."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, TypeVar

import numpy as np

from spotps import _native

TableType = TypeVar("TableType")


@dataclass(frozen=True)
class TableInfo:
    name: str
    index: int
    dtype: "np.dtype[Any]"
    dimension: int
    update_dimension: int  # Exceeds dimension only if the table counts occurrences for admission.
    stored_row_bytes: int
    optimizer: str
    initial_row_count: int  # The rows that a warm start has loaded.
    expiry_run_count: int = 0  # 0 if rows do not expire.
    is_quantized: bool = False  # Its pushes have 8, 4 or 2 bits.
    has_bfloat16_wire: bool = False
    narrow_storage: str = ""  # "float16" or "bfloat16", if the table has the option storage.


@dataclass(frozen=True)
class JobInfo:
    job_id: int
    partition_count: int
    clock_count: int
    staleness_bound: int
    seed: int
    tables: Mapping[str, TableInfo]
    validation_clock_count: int
    field_count: int  # 0 if and only if the job has no --data.
    field_names: tuple[str, ...] = ()  # By field index, which a warm start preserves.
    quantizes_by_default: bool = False  # False in a job that a release before 0.5.0 has started.
    adam_equals_adamw: bool = False  # False in a job that a release before 0.6.0 has started.


def convert_job_info(job: _native.JobInfo) -> JobInfo:
    tables = {
        table.name: TableInfo(table.name, index,
                              np.dtype("int64" if table.is_integer else "float32"),
                              table.dimension, table.update_dimension, table.stored_row_bytes,
                              table.optimizer, table.initial_row_count, table.expiry_run_count,
                              *formats)
        for index, (table, formats) in enumerate(zip(job.tables, job.list_table_formats()))
    }
    return JobInfo(job.job_id, job.partition_count, job.clock_count, job.staleness_bound, job.seed,
                   tables, job.validation_clock_count, job.field_count,
                   tuple(job.list_field_names()), job.quantizes_by_default, job.adam_equals_adamw)


def find_table(tables: Mapping[str, TableType], name: str) -> TableType:
    if name not in tables:
        raise ValueError(f"table is {name!r}; expected one of: {', '.join(tables)}")
    return tables[name]
