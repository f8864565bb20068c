"""Rank expressions for search_records. A lower score is better. docs/guide/hybrid-search.md defines the nodes."""

from collections.abc import Mapping
from typing import Any

from logvec.encoding import Json, Vector, copy_json

DEFAULT_CANDIDATE_COUNT = 100
# The constant of Cormack, Clarke and Buettcher's reciprocal rank fusion.
RRF_OFFSET = 60
# The rank of a record that a list lacks. Its reciprocal is negligible beside that of any real rank.
ABSENT_RANK = 1e30


class Rank:
    """An expression in the API's JSON form. +, -, * and / combine it with others and with numbers."""

    def __init__(self, expression: Mapping[str, Any]) -> None:
        self.expression = dict(expression)

    def to_dict(self) -> Json:
        return self.expression

    def to_chromadb(self) -> Any:
        """Return the expression as a node for chromadb's Search and Rrf, which refuse other types."""
        from chromadb.execution.expression.operator import Rank as ChromaRank

        expression = copy_json(self.expression)

        class ConvertedRank(ChromaRank):
            def to_dict(self) -> Json:
                return dict(expression)

        return ConvertedRank()

    def __repr__(self) -> str:
        return f"Rank({self.expression!r})"

    def __add__(self, other: "Rank | float") -> "Rank":
        return Rank({"$sum": convert_operands(self, other)})

    def __mul__(self, other: "Rank | float") -> "Rank":
        return Rank({"$mul": convert_operands(self, other)})

    __radd__, __rmul__ = __add__, __mul__

    def __sub__(self, other: "Rank | float") -> "Rank":
        return create_binary_node("$sub", self, other)

    def __rsub__(self, other: float) -> "Rank":
        return create_binary_node("$sub", other, self)

    def __truediv__(self, other: "Rank | float") -> "Rank":
        return create_binary_node("$div", self, other)

    def __rtruediv__(self, other: float) -> "Rank":
        return create_binary_node("$div", other, self)

    def __neg__(self) -> "Rank":
        return self * -1

    def __abs__(self) -> "Rank":
        return Rank({"$abs": self.expression})

    def exp(self) -> "Rank":
        return Rank({"$exp": self.expression})

    def log(self) -> "Rank":
        return Rank({"$log": self.expression})


def convert_operands(*operands: Rank | float) -> list[Json]:
    return [
        operand.expression if isinstance(operand, Rank) else {"$val": operand}
        for operand in operands
    ]


def create_binary_node(name: str, left: Rank | float, right: Rank | float) -> Rank:
    left_node, right_node = convert_operands(left, right)
    return Rank({name: {"left": left_node, "right": right_node}})


def create_leaf(name: str, **fields: Any) -> Json:
    return {name: {key: value for key, value in fields.items() if value is not None}}


class Knn(Rank):
    """The distance of the limit nearest records. With key, query is a sparse vector."""

    def __init__(
        self,
        query: Vector | Mapping[str, Any],
        *,
        key: str | None = None,
        limit: int = DEFAULT_CANDIDATE_COUNT,
        default: float | None = None,
        return_rank: bool = False,
    ) -> None:
        self.expression = create_leaf(
            "$knn",
            query=query,
            key=key,
            limit=limit,
            default=default,
            return_rank=return_rank,
        )


class Bm25(Rank):
    """The negated BM25 score of the limit best documents."""

    def __init__(
        self,
        query: str,
        *,
        limit: int = DEFAULT_CANDIDATE_COUNT,
        default: float | None = None,
        return_rank: bool = False,
    ) -> None:
        self.expression = create_leaf(
            "$bm25", query=query, limit=limit, default=default, return_rank=return_rank
        )


class Key(Rank):
    """A record's number under a metadata key, or default."""

    def __init__(self, key: str, default: float = 0) -> None:
        self.expression = create_leaf("$key", key=key, default=default)


def create_rank(vector: Vector | None, text: str | None, limit: int) -> Rank:
    """Return the rank by vector or by text, or the reciprocal rank fusion of the union of their best limit records."""
    if vector is None:
        if text is None:
            raise ValueError("expected vector, text or rank")
        return Bm25(text, limit=limit)
    if text is None:
        return Knn(vector, limit=limit)
    by_vector = Knn(vector, limit=limit, default=ABSENT_RANK, return_rank=True)
    by_text = Bm25(text, limit=limit, default=ABSENT_RANK, return_rank=True)
    return -1 / (by_vector + RRF_OFFSET) + -1 / (by_text + RRF_OFFSET)
