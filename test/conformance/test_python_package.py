"""The retries of the package in clients/python."""

from typing import Any

import httpx
import logvec
import pytest

pytestmark = pytest.mark.differs_from_chroma


def open_collection(
    client: Any, lost_response_count: int, timeout_seconds: float
) -> logvec.Collection:
    """Return a collection whose first patches are applied, but lose their responses."""
    collection = client.create_collection("notes", embedding_function=None)
    collection.add(ids=["a"], embeddings=[[0.0]])
    losses = iter(range(lost_response_count))

    def drop_response(response: httpx.Response) -> None:
        if (
            response.request.url.path.endswith("/patch")
            and response.is_success
            and next(losses, None) is not None
        ):
            raise httpx.ReadError("the response is lost")

    client._server._session.event_hooks["response"].append(drop_response)
    return logvec.Collection(collection, timeout_seconds)


def test_write_with_lost_responses_is_applied_once(client: Any) -> None:
    notes = open_collection(client, lost_response_count=3, timeout_seconds=60)
    notes._transport.issue_time = (
        "1" * 32
    )  # It is unknown to the server, like an expired one.
    assert notes.patch_records(ids=["a"], increment={"hits": 1}) == 1
    [record] = notes.get_records()
    assert record.metadata == {"hits": 1}
    with pytest.raises(logvec.ConflictError):
        notes.delete_records(ids=["a"], if_versions=[record.version - 1])
    with pytest.raises(logvec.RequestError, match="dimension"):
        notes.add_records(ids=["b"], embeddings=[[1, 2]])


def test_timeout_after_a_lost_response_is_an_unknown_outcome(client: Any) -> None:
    notes = open_collection(client, lost_response_count=1, timeout_seconds=0)
    with pytest.raises(logvec.UnknownOutcomeError):
        notes.patch_records(ids=["a"], increment={"hits": 1})
