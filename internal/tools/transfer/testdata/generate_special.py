"""Writes the special-*.parquet files with null structs, INT96, JSON and a Period."""

import datetime
from pathlib import Path

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq

directory = Path(__file__).parent


def write_columns(name, has_int96=False, **columns):
    row_count = len(next(iter(columns.values())))
    ids = [str(index) for index in range(row_count)]
    table = pa.table({"id": ids, "embedding": [[1.0]] * row_count, **columns})
    path = directory / f"special-{name}.parquet"
    pq.write_table(table, path, use_deprecated_int96_timestamps=has_int96)


terms = [{"indices": [3], "values": [0.5]}, None, {"indices": [], "values": []}]
write_columns("sparse", metadata=[{"terms": value} for value in terms])
times = [
    datetime.datetime(year, 1, 2, 3, 4, 5, 6, datetime.UTC) for year in (2026, 1500)
]
write_columns("int96", has_int96=True, created=times)
write_columns(
    "json",
    document=pa.array(['{"a": 1}'], pa.json_()),
    metadata=['{"kept": 1, "score": NaN}'],
    tags=pa.array(['["x"]'], pa.json_()),
)
frame = pd.DataFrame({"id": ["0"], "embedding": [[1.0]], "month": pd.Period("2026-01")})
frame.to_parquet(directory / "special-period.parquet")
