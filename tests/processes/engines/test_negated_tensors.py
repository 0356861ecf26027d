"""PyTorch may only note that a view is negated, and leave its memory as it is."""

import pytest
import shardkeep


@pytest.mark.torch
def test_a_tensor_is_never_stored_with_the_opposite_sign():
    torch = pytest.importorskip("torch")  # `make test-vllm` has it.
    negated = torch.tensor([1 + 2j]).conj().imag
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        session, target = cluster.connect(timeout=100).create("s"), torch.zeros(1)
        with pytest.raises(shardkeep.Invalid, match="resolve_neg"):
            session.append(negated)
        session.append(negated.resolve_neg())
        session.read_into(0, target)
    assert target.item() == -2
