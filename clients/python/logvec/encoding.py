"""The forms of names, values and vectors in requests and responses."""

import base64
import json
import struct
from collections.abc import Mapping, Sequence
from datetime import datetime
from enum import Enum
from typing import Any, Protocol
from urllib.parse import quote
from uuid import UUID

import orjson

Json = dict[str, Any]


class Array(Protocol):
    """An array of NumPy or a similar library."""

    def tolist(self) -> Any: ...


Vector = Sequence[float] | Array


def escape_name(name: str) -> str:
    """Return name as one path segment. An empty or a dot segment would address the parent resource."""
    if not name:
        raise ValueError(f"expected a non-empty name or ID, got {name!r}")
    escaped = quote(name, safe="")
    return escaped.replace(".", "%2E") if name in (".", "..") else escaped


def require_time_zone(time: datetime) -> datetime:
    if time.utcoffset() is None:
        raise ValueError(f"expected a datetime with a time zone, got {time!r}")
    return time


def convert_value(value: Any) -> Any:
    """Return a datetime, a NumPy array or scalar, a sparse vector or another container as a value of JSON."""
    if isinstance(value, datetime):
        return require_time_zone(value).timestamp()
    # orjson converts these by itself, and both encoders must accept the same values.
    if isinstance(value, UUID | Enum):
        return str(value) if isinstance(value, UUID) else value.value
    # tolist returns a datetime64 of nanoseconds as an integer.
    if getattr(getattr(value, "dtype", None), "kind", None) == "M":
        raise ValueError(f"expected a datetime with a time zone, got {value!r}")
    if hasattr(value, "tolist"):
        return value.tolist()
    if hasattr(value, "to_dict"):
        return value.to_dict()
    if isinstance(value, Mapping):
        return dict(value)
    if isinstance(value, Sequence) and not isinstance(value, bytes | bytearray):
        return list(value)
    raise TypeError(f"a value of type={type(value).__name__} is not JSON serializable")


STRICT_ENCODER = json.JSONEncoder(default=convert_value, allow_nan=False)
PASSTHROUGH_OPTIONS = orjson.OPT_PASSTHROUGH_DATETIME | orjson.OPT_PASSTHROUGH_DATACLASS


def encode_json(body: Json) -> bytes:
    """Return body without its top-level fields that are None."""
    body = {name: value for name, value in body.items() if value is not None}
    try:
        content = orjson.dumps(body, convert_value, PASSTHROUGH_OPTIONS)
        # orjson writes NaN and infinity as null, which would remove a metadata key.
        if b"null" not in content:
            return content
    except orjson.JSONEncodeError:
        # It refuses integers above 64 bits, and replaces the errors of convert_value.
        pass
    return STRICT_ENCODER.encode(body).encode()


def copy_json(value: Any) -> Any:
    """Return a deep copy of value that consists of the types of JSON."""
    return json.loads(STRICT_ENCODER.encode(value))


def encode_vector(vector: Any) -> str:
    """Return base64 of little-endian float32 values."""
    if getattr(vector, "dtype", None) == "<f4" and vector.ndim == 1:
        return base64.b64encode(vector.tobytes()).decode()
    values = vector.tolist() if hasattr(vector, "tolist") else vector
    try:
        if isinstance(values, Mapping | bytes | set):
            raise TypeError(f"type={type(values).__name__} is not a list of numbers")
        return base64.b64encode(struct.pack(f"<{len(values)}f", *values)).decode()
    except (struct.error, TypeError, OverflowError) as error:
        raise ValueError(
            f"expected a vector of float32 values, got {vector!r:.80}: {error}"
        ) from error


def decode_vector(vector: str | list[float] | None) -> list[float] | None:
    if not isinstance(vector, str):
        return vector
    content = base64.b64decode(vector)
    return list(struct.unpack(f"<{len(content) // 4}f", content))
