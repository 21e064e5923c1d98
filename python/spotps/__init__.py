"""A parameter server for training on spot machines. See docs/python-api.md."""

from spotps._native import version as __version__
from spotps.cluster import Job, LocalCluster, Table, submit_job
from spotps.errors import Error, JobEnded, UnknownOutcome
from spotps.examples import Examples, read_examples
from spotps.job_info import JobInfo, TableInfo
from spotps.model import Model, ModelTable, load_model
from spotps.predictor import Featurizer, Predictor
from spotps.unit import PendingPull, PendingPush, Unit
from spotps.worker import Worker

__all__ = [
    "Error", "Examples", "Featurizer", "Job", "JobEnded", "JobInfo", "LocalCluster", "Model",
    "ModelTable", "PendingPull", "PendingPush", "Predictor", "Table", "TableInfo", "Unit",
    "UnknownOutcome", "Worker", "__version__", "load_model", "read_examples", "submit_job",
]
