"""The bodies of writes, from chromadb's own validation and embedding functions."""

import base64
from collections.abc import Mapping, Sequence
from types import MappingProxyType
from typing import Any, Literal

import chromadb
import numpy
from chromadb.api.types import normalize_metadata, validate_where_document

from logvec.encoding import Json, copy_json

Operation = Literal["add", "upsert", "update"]
COLUMN_NAMES = ("ids", "embeddings", "documents", "metadatas", "uris")


def copy_embeddings(embeddings: Sequence[Any] | None) -> list[Any] | None:
    if embeddings is None:
        return None
    return [
        numpy.frombuffer(base64.b64decode(embedding, validate=True), dtype="<f4")
        if isinstance(embedding, str)
        else numpy.array(embedding, dtype=numpy.float32)
        for embedding in embeddings
    ]


class StoredSparseVector(dict[str, Any]):
    """A sparse vector that a read has returned, with the texts that its record had."""

    # dataclasses.asdict copies only the items, so every text counts as replaced in such a copy.
    source_texts: Mapping[str, Any] = MappingProxyType({})


def list_source_texts(document: str | None, metadata: Mapping[str, Any]) -> Json:
    texts = {**metadata, "#document": document}
    return {key: text for key, text in texts.items() if isinstance(text, str)}


def mark_sparse_vectors(document: str | None, metadata: Json) -> Json:
    for key, value in metadata.items():
        if isinstance(value, dict):
            metadata[key] = StoredSparseVector(value)
            metadata[key].source_texts = list_source_texts(document, metadata)
    return metadata


def copy_metadata(
    collection: chromadb.Collection, document: str | None, metadata: Any
) -> Any:
    """Return metadata in the form that chromadb validates, without stored vectors of a text that the write replaces."""
    copied = copy_json(metadata)
    if not isinstance(copied, dict):
        return copied
    for key, value in metadata.items():
        if isinstance(value, StoredSparseVector):
            source_key = describe_sparse_functions(collection).get(key, [None])[0]
            text = list_source_texts(document, copied).get(source_key)
            # chromadb computes no vector for a key that is present.
            if text not in (None, value.source_texts.get(source_key)):
                require_sparse_function(collection, key)
                del copied[key]
    for key, value in copied.items():
        # The server stores such an array as floats, and chromadb refuses it.
        if isinstance(value, list) and set(map(type, value)) == {int, float}:
            copied[key] = list(map(float, value))
            if copied[key] != value:
                raise ValueError(
                    f"the array of {key=} has a float, and float64 would round one of its integers"
                )
    # Record.metadata is empty for a record without metadata, which chromadb calls None.
    return copied or None


def prepare_write(
    collection: chromadb.Collection, operation: Operation, columns: Mapping[str, Any]
) -> Json:
    """Return the body with its dense and sparse vectors. It shares no mutable object with columns."""
    if unknown_names := sorted(columns.keys() - COLUMN_NAMES):
        raise TypeError(f"expected columns in {COLUMN_NAMES}, got {unknown_names}")
    if all(column is None or len(column) == 0 for column in columns.values()):
        return {"ids": [], "embeddings": []}
    # chromadb accepts the values of one record without lists.
    columns = {
        name: [column]
        if name in ("documents", "metadatas") and isinstance(column, str | Mapping)
        else column
        for name, column in columns.items()
    }
    arguments = copy_json(
        {**dict.fromkeys(COLUMN_NAMES), **columns, "embeddings": None}
    )
    arguments["embeddings"] = copy_embeddings(columns.get("embeddings"))
    if isinstance(arguments["metadatas"], list):
        documents = dict(enumerate(arguments["documents"] or ()))
        arguments["metadatas"] = [
            copy_metadata(collection, documents.get(index), metadata)
            for index, metadata in enumerate(columns["metadatas"])
        ]
    # Beside documents, chromadb would refuse URIs, or embed either column.
    uris = {} if arguments["documents"] is None else {"uris": arguments["uris"]}
    prepare = getattr(collection, f"_validate_and_prepare_{operation}_request")
    body = prepare(images=None, **arguments | dict.fromkeys(uris))
    return {**body, **uris, "embeddings": copy_embeddings(body["embeddings"])}


def prepare_patch_metadata(
    collection: chromadb.Collection, metadata: Mapping[str, Any] | None
) -> Any:
    """Return metadata with the sparse vectors of the source keys that it sets."""
    if not metadata:
        return metadata
    metadatas: Any = [normalize_metadata(copy_metadata(collection, None, metadata))]
    metadatas = collection._apply_sparse_embeddings_to_metadatas(metadatas)
    return metadatas[0]


def validate_write_selector(selector: Mapping[str, Any]) -> None:
    """chromadb's check of where lacks logvec's operators, so it checks only where_document."""
    if where_document := selector.get("where_document"):
        validate_where_document(copy_json(where_document))


def describe_sparse_functions(collection: chromadb.Collection) -> Json:
    """Return a comparable value for each metadata key whose sparse vector the collection's schema computes."""
    # The stored form also has the functions that this process cannot build.
    schema, functions = collection._model.serialized_schema or {}, {}
    for key, indexes in schema.get("keys", {}).items():
        index = (indexes.get("sparse_vector") or {}).get("sparse_vector_index") or {}
        config = index.get("config") or {}
        function = config.get("embedding_function") or {}
        if index.get("enabled") and config.get("source_key") and function.get("name"):
            functions[key] = (config["source_key"], function)
    return functions


def require_sparse_function(collection: chromadb.Collection, key: str) -> None:
    """chromadb only warns of a function that is not registered, and then computes no vector."""
    if key not in collection._get_sparse_embedding_targets():
        raise ValueError(
            f"the sparse vector of {key=} must be computed again, but this process cannot build its function; register it"
        )
