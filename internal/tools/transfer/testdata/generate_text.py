"""Write the records of generate_text.sql with pandas and DuckDB, into the current directory."""

import json

import duckdb
import numpy as np
import pandas as pd

frame = pd.DataFrame(
    {
        "id": [1, 2],
        "embedding": [[0.5, -1.0], [1e-7, 3.0]],
        "document": ['é "hi", \\n\r\n\tnext', None],
        "metadata": [json.dumps({"user": 'a"nn'}), None],
        "score": [2.0, None],
        "Count": [1, None],
        "price": [-1.1, None],
        "ok": [True, None],
        "zip": ["01234", None],
        "tags": [json.dumps(["x", 'y, "\\z']), None],
    }
)
frame.to_csv("text-pandas.csv")
frame.assign(embedding=frame.embedding.map(np.array)).to_csv(
    "text-numpy.csv", index=False
)
duckdb.sql("COPY frame TO 'text-duckdb.csv'")
duckdb.sql(
    "COPY (SELECT 1 AS id, [0.5, -1.25] AS embedding, -1.1 AS narrow, -1.1::DECIMAL(18, 3) AS middle,"
    " -1.1::DECIMAL(38, 10) AS wide, 7::DECIMAL(38, 0) AS whole) TO 'types-decimals.parquet'"
)
