"""PyTorch modules whose parameters are tables on the servers.

    with spotps.torch.train_unit(network, unit):
        loss(network(inputs), labels).backward()
    unit.push()

The table's optimizer applies the gradients, so no torch.optim optimizer is used.
"""

from spotps.torch.dcn import load_network
from spotps.torch.dense import Dense
from spotps.torch.embedding import Embedding, FieldEmbedding, SequenceEmbedding
from spotps.torch.inputs import make_label_tensors, make_real_tensor
from spotps.torch.network import attach_model, make_tables, train_unit
from spotps.torch.predictor import Predictor
from spotps.torch.table_module import TableModule

__all__ = ["Dense", "Embedding", "FieldEmbedding", "Predictor", "SequenceEmbedding", "TableModule",
           "attach_model", "load_network", "make_label_tensors", "make_real_tensor", "make_tables",
           "train_unit"]
