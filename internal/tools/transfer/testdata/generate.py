"""Writes records.jsonl again as the Parquet and JSON Lines files of pyarrow, pandas and Polars."""

import json
from pathlib import Path

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq

directory = Path(__file__).parent
records = [
    json.loads(line)
    for line in (directory / "records.jsonl").read_text(encoding="utf-8").splitlines()
]
table = pa.Table.from_pylist(records)


def write_table(name, column=None, values=None, **options):
    changed = (
        table.set_column(table.column_names.index(column), column, values)
        if column
        else table
    )
    pq.write_table(changed, directory / name, **options)


embeddings = np.array([record["embedding"] for record in records])
write_table("pyarrow-struct.parquet", row_group_size=2)
write_table(
    "pyarrow-legacy-list.parquet",
    use_compliant_nested_type=False,
    compression="gzip",
    data_page_version="2.0",
)
for dtype in ("float16", "float32"):
    fixed_size_lists = pa.FixedSizeListArray.from_arrays(
        embeddings.astype(dtype).ravel(), 3
    )
    write_table(
        f"pyarrow-{dtype}.parquet", "embedding", fixed_size_lists, compression="zstd"
    )
write_table(
    "pyarrow-json.parquet",
    "metadata",
    pa.array([json.dumps(record["metadata"]) for record in records]),
)

frame = pd.DataFrame(
    [{**record, **record["metadata"]} for record in records], index=[7, 5, 9]
).drop(columns="metadata")
frame["id"] = frame["id"].astype("int32")
frame["user"] = frame["user"].astype("category")
frame["embedding"] = list(embeddings.astype("float32"))
frame.to_parquet(directory / "pandas-columns.parquet")
frame.astype({"id": str}).set_index("id").to_parquet(directory / "pandas-index.parquet")
frame.to_json(directory / "pandas-columns.jsonl", orient="records", lines=True)
pl.from_arrow(table).write_parquet(directory / "polars.parquet")

maps = pa.array([[("count", 2**53 + 1)], [], None], pa.map_(pa.string(), pa.int64()))
write_table("special-map.parquet", "metadata", maps)
write_table(
    "special-nan.parquet",
    "embedding",
    pa.array([[1.0, 2.0], [1.0, float("nan")], [1.0, 2.0]]),
)
write_table(
    "special-timestamp.parquet",
    "metadata",
    pa.array([{"created": pd.Timestamp("2027-01-01")}] * 3),
)
write_table(
    "special-nested.parquet", "metadata", pa.array([{"owner": {"name": "ann"}}] * 3)
)

for dtype in ("float16", "float32"):
    scores = frame[["id", "embedding"]].assign(score=np.array([0.7, 0.1, 2], dtype))
    scores.to_parquet(directory / f"special-{dtype}-metadata.parquet")

pd.DataFrame().to_parquet(directory / "empty-no-columns.parquet")
pd.DataFrame(columns=table.column_names).to_parquet(directory / "empty-untyped.parquet")
frame.iloc[:0].to_parquet(directory / "empty-filtered.parquet")
frame.assign(note=None, labels=[[], [], []]).to_parquet(
    directory / "pandas-null-columns.parquet"
)
