"""$bm25 misses a document whose text has the same NFKC form as the query (docs/guide/hybrid-search.md, BM25).

--control stores the query's spelling."""

import unicodedata

from harness.manual_cluster import ManualCluster
from harness.runner import run_scenario

WORDS = [
    "CO₂",
    "H₂O",
    "m²",
    "x³",
    "20℃",
    "№5",
    "½",
    "㈱",
    "㍿",
    "５㎏",
    "ﬁle",
    "ＡＢＣ１２",
    "ｶﾞｷﾞ",
    "Köln",
    "ทำ",
    "ΚΑΦΕΣ",
    "col·lecció",
    "coŀlecció",
    "1ª",
    "µs",
    "ℌello",
    "Ⅻ",
    "①",
]
PAIRS = [(word, unicodedata.normalize("NFKC", word)) for word in WORDS] + [
    ("Rech\u200bnung", "Rechnung"),
    ("Rech\u00adnung", "Rechnung"),
    ("\ufeffHallo", "hallo"),
    ("Straße", "STRASSE"),
    ("can’t", "CAN'T"),
]


def run_searches(directory, options):
    client, missed = ManualCluster(directory, options.port).start_server(), []
    for index, (word, query) in enumerate(PAIRS):
        path = client.create_collection(f"notes{index}")
        client.require_success(
            "POST",
            path + "/add",
            {
                "ids": ["a"],
                "embeddings": [[1.0]],
                "documents": [f"note {query if options.control else word} end"],
            },
        )
        if not client.require_success(
            "POST",
            path + "/search",
            {"searches": [{"rank": {"$bm25": {"query": query}}}]},
        )["ids"][0]:
            missed.append((word, query))
    return bool(
        missed
    ), f"{len(missed)} of {len(PAIRS)} queries miss their document: {missed}"


run_scenario(run_searches)
