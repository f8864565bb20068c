"""mem0's payloads as metadata, and its filters as conditions on that metadata.

A value that logvec stores exactly keeps its key, as with mem0's provider chroma. The keys below hold the rest.
"""

import json
import re
from collections.abc import Iterator, Mapping
from datetime import UTC, datetime
from typing import Any

from logvec.encoding import Json

OWN_PREFIX = "mem0:"
# A JSON object with the payload's other values.
JSON_KEY = OWN_PREFIX + "json"
# The paths that have a value.
PATHS_KEY = OWN_PREFIX + "paths"
# The scalars of lists that have elements of several types, each from format_element.
ELEMENTS_KEY = OWN_PREFIX + "elements"
# A path follows these. They hold a copy of a nested value, and the Unix seconds of an ISO 8601 time.
NESTED_PREFIX, TIME_PREFIX = OWN_PREFIX + "nested:", OWN_PREFIX + "time:"
EXPIRY_KEY = "logvec:expires_at"
RESERVED_PREFIXES = ("#", "$", "chroma:", "logvec:", OWN_PREFIX)
# These are always strings, so a plain equality suffices, which the server answers from an index.
IDENTITY_KEYS = ("user_id", "agent_id", "run_id")
NO_RECORD, EVERY_RECORD = {PATHS_KEY: {"$eq": False}}, {PATHS_KEY: {"$ne": False}}


def is_plain_key(key: str) -> bool:
    return key == EXPIRY_KEY or (key != "" and not key.startswith(RESERVED_PREFIXES))


def is_scalar(value: Any) -> bool:
    if isinstance(value, int):
        return -(2**63) <= value < 2**63
    return isinstance(value, str | float)


def is_plain_value(value: Any) -> bool:
    if isinstance(value, list):
        return len(set(map(type, value))) == 1 and all(map(is_scalar, value))
    return is_scalar(value)


def parse_time(value: Any) -> float | None:
    """Return the Unix seconds of a datetime, or of an ISO 8601 date or time. Without a time zone it is in UTC."""
    if isinstance(value, str) and re.match(r"\d{4}-\d\d-\d\d", value):
        try:
            value = datetime.fromisoformat(value)
        except ValueError:
            return None
    if not isinstance(value, datetime):
        return None
    return value.replace(tzinfo=value.tzinfo or UTC).timestamp()


def iterate_paths(
    payload: Mapping[str, Any], prefix: str = ""
) -> Iterator[tuple[str, Any]]:
    for key, value in payload.items():
        yield f"{prefix}{key}", value
        if isinstance(value, Mapping):
            yield from iterate_paths(value, f"{prefix}{key}.")


def format_element(path: str, value: Any) -> str:
    is_integral = isinstance(value, float) and value.is_integer()
    return json.dumps([path, int(value) if is_integral else value])


def encode_payload(payload: Mapping[str, Any]) -> Json:
    metadata = {
        k: v for k, v in payload.items() if is_plain_key(k) and is_plain_value(v)
    }
    if others := {k: v for k, v in payload.items() if k not in metadata}:
        metadata[JSON_KEY] = json.dumps(others, allow_nan=False)
    mixed_elements = []
    for path, value in iterate_paths(others):
        if is_plain_value(value):
            metadata[NESTED_PREFIX + path] = value
        elif isinstance(value, list):
            elements = filter(is_scalar, value)
            mixed_elements += [format_element(path, each) for each in elements]
    if mixed_elements:
        metadata[ELEMENTS_KEY] = mixed_elements
    paths = set()
    for path, value in iterate_paths(payload):
        if value is not None and path:
            paths.add(path)
        if (seconds := parse_time(value)) is not None:
            metadata[TIME_PREFIX + path] = seconds
    return metadata | ({PATHS_KEY: sorted(paths)} if paths else {})


def decode_payload(metadata: Json) -> Json:
    plain = {k: v for k, v in metadata.items() if not k.startswith(OWN_PREFIX)}
    return {**json.loads(metadata.get(JSON_KEY, "{}")), **plain}


def combine_conditions(conditions: list[Json], is_conjunction: bool) -> Json:
    if not conditions:
        return EVERY_RECORD if is_conjunction else NO_RECORD
    return (
        conditions[0]
        if len(conditions) == 1
        else {"$and" if is_conjunction else "$or": conditions}
    )


def list_stored_keys(path: str) -> list[str]:
    """A path with a dot can name a nested value or a top-level key."""
    if not is_plain_key(path):
        return [NESTED_PREFIX + path]
    return [path, NESTED_PREFIX + path] if "." in path else [path]


def convert_membership(path: str, values: Any, is_negated: bool) -> Json:
    """Return the condition that the value, or an element of a list, is one of values."""
    if not isinstance(values, list | tuple) or not all(map(is_scalar, values)):
        raise ValueError(
            f"expected strings, numbers or booleans in the filter of key={path!r}, got {values!r:.80}"
        )
    equals, contains = ("$ne", "$not_contains") if is_negated else ("$eq", "$contains")
    pairs = [(key, value) for key in list_stored_keys(path) for value in values]
    conditions = [{key: {equals: value}} for key, value in pairs]
    if path not in IDENTITY_KEYS:
        pairs += [(ELEMENTS_KEY, format_element(path, value)) for value in values]
        conditions += [{key: {contains: value}} for key, value in pairs]
    return combine_conditions(conditions, is_negated)


def convert_operator(path: str, operator: str, operand: Any, is_negated: bool) -> Json:
    if operator in ("eq", "ne", "in", "nin"):
        values = [operand] if operator in ("eq", "ne") else operand
        return convert_membership(
            path, values, is_negated != (operator in ("ne", "nin"))
        )
    if operator not in ("gt", "gte", "lt", "lte") or is_negated:
        context = " inside NOT" if is_negated else ""
        raise ValueError(
            f"logvec does not support {operator=}{context} in the filter of key={path!r}"
        )
    if (seconds := parse_time(operand)) is not None:
        return {TIME_PREFIX + path: {"$" + operator: seconds}}
    conditions = [{key: {"$" + operator: operand}} for key in list_stored_keys(path)]
    return combine_conditions(conditions, is_conjunction=False)


def convert_clause(key: str, value: Any, is_negated: bool) -> Json:
    match key, value:
        case "AND" | "$and" | "OR" | "$or" | "NOT" | "$not", list():
            # NOT excludes the matches of each of its filters.
            negates_operands = is_negated != (key in ("NOT", "$not"))
            conditions = [convert_filters(each, negates_operands) for each in value]
            return combine_conditions(conditions, is_negated == (key in ("OR", "$or")))
        case "AND" | "$and" | "OR" | "$or" | "NOT" | "$not", _:
            raise ValueError(f"expected a list of filters in {key}, got {value!r:.80}")
        case _, "*":
            return {PATHS_KEY: {"$not_contains" if is_negated else "$contains": key}}
        case _, dict() if value:
            conditions = [
                convert_operator(key, *item, is_negated) for item in value.items()
            ]
            return combine_conditions(conditions, not is_negated)
    return convert_membership(
        key, value if isinstance(value, list) else [value], is_negated
    )


def convert_filters(filters: Mapping[str, Any], is_negated: bool = False) -> Json:
    """Return the where of filters. The server has no negation, so that moves down to the comparisons."""
    conditions = [convert_clause(*item, is_negated) for item in filters.items()]
    return combine_conditions(conditions, not is_negated)
