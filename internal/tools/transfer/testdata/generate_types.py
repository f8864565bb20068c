"""Writes the types-*.parquet files, which have one column per type or encoding."""

import uuid
import zlib
from decimal import Decimal
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

directory = Path(__file__).parent


def create_table(row_count, **columns):
    ids = [str(index) for index in range(row_count)]
    return pa.table({"id": ids, "embedding": [[1.0]] * row_count, **columns})


def write_with_duckdb(name, table, query, version):
    connection = duckdb.connect()
    connection.register("records", table)
    connection.sql(
        f"COPY ({query}) TO '{directory / name}' (PARQUET_VERSION {version})"
    )


struct_map_type = pa.map_(pa.string(), pa.struct([("name", pa.string())]))
values = {
    "decimal": pa.array([Decimal("19.99")]),
    "binary2": pa.array([b"US"], pa.binary(2)),
    "structs": pa.array([[{"name": "ann"}]]),
    "null_struct": pa.array([[None, {"name": "bob"}]]),
    "keyed_structs": pa.array([[{"key": "a", "count": 1}]]),
    "float32": pa.array([2.5e10], pa.float32()),
    "float16": pa.array(np.array([50000], "float16")),
    "uint32": pa.array([2**32 - 1], pa.uint32()),
    "int8": pa.array([-128], pa.int8()),
    "uuid": pa.array([uuid.UUID(int=1).bytes], pa.uuid()),
}
columns = {
    name: pa.StructArray.from_arrays([value], ["v"]) for name, value in values.items()
}
columns["struct_map"] = pa.array([[("v", {"name": "ann"})]], struct_map_type)
columns["pairs"] = pa.array([[{"key": "v", "value": 1}]])
pq.write_table(create_table(1, **columns), directory / "types-pyarrow.parquet")

write_with_duckdb(
    "types-duckdb.parquet",
    create_table(1),
    "SELECT *, {v: INTERVAL 3 DAY} AS interval, MAP {'v': 7::UBIGINT} AS map FROM records",
    "v1",
)
checksums = [zlib.crc32(bytes([index])) - 2**31 for index in range(100)]
write_with_duckdb(
    "types-duckdb-v2.parquet",
    create_table(100, checksum=pa.array(checksums, pa.int32())),
    "SELECT id, embedding, {v: checksum} AS wide, {v: id::INTEGER + 5} AS narrow FROM records",
    "v2",
)
wrapped = pa.StructArray.from_arrays([pa.array(checksums, pa.int32())], ["v"])
pq.write_table(
    create_table(100, wrapped=wrapped),
    directory / "types-pyarrow-delta.parquet",
    use_dictionary=False,
    column_encoding={"wrapped.v": "DELTA_BINARY_PACKED"},
    data_page_version="2.0",
)

# The embedding column gets a data page without values.
embeddings = np.random.default_rng(1).random((3, 170)).tolist()
pq.write_table(
    pa.table({"id": ["0", "1", "2"], "embedding": embeddings}),
    directory / "types-empty-page.parquet",
    data_page_version="2.0",
    data_page_size=100,
    write_batch_size=7,
)
