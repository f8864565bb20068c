"""Print mem0's recall@10 on LoCoMo, with and without logvec's keyword search.

The argument is data/locomo10.json of github.com/snap-research/locomo, by Maharana et al. (2024), who also labelled
the evidence. Each turn is one memory. Recall is the share of a question's evidence among 10 results, without
the adversarial category. LOGVEC_URL and LOGVEC_TOKEN select the cluster. It needs tokenizers<1.
"""

import json
import os
import statistics
import sys
from pathlib import Path
from typing import Any

os.environ["MEM0_TELEMETRY"] = "false"

import logvec.mem0
import numpy
import onnxruntime
from huggingface_hub import hf_hub_download
from langchain_core.embeddings import Embeddings
from langchain_core.language_models import FakeListChatModel
from mem0 import Memory
from tokenizers import Tokenizer

MODEL_NAME, MAX_TOKEN_COUNT, ADVERSARIAL_CATEGORY = "Xenova/all-MiniLM-L6-v2", 256, 5


class ModelEmbeddings(Embeddings):
    def __init__(self) -> None:
        self.tokenizer = Tokenizer.from_file(
            hf_hub_download(MODEL_NAME, "tokenizer.json")
        )
        self.tokenizer.no_padding()
        self.tokenizer.enable_truncation(MAX_TOKEN_COUNT)
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = 1
        self.session = onnxruntime.InferenceSession(
            hf_hub_download(MODEL_NAME, "onnx/model.onnx"), options
        )

    def embed_query(self, text: str) -> list[float]:
        ids = numpy.array([self.tokenizer.encode(text).ids])
        inputs = {
            "input_ids": ids,
            "attention_mask": numpy.ones_like(ids),
            "token_type_ids": numpy.zeros_like(ids),
        }
        vector = self.session.run(None, inputs)[0][0].mean(axis=0)
        return list((vector / numpy.linalg.norm(vector)).tolist())

    def embed_documents(self, texts: list[str]) -> list[list[float]]:
        return list(map(self.embed_query, texts))


def add_turns(memory: Any, sample: Any) -> set[str]:
    """Return the IDs of the turns."""
    sessions = [
        value for value in sample["conversation"].values() if isinstance(value, list)
    ]
    turns = [turn for session in sessions for turn in session]
    for turn in turns:
        text, metadata = f"{turn['speaker']}: {turn['text']}", {"turn": turn["dia_id"]}
        memory.add(text, user_id=sample["sample_id"], metadata=metadata, infer=False)
    return {turn["dia_id"] for turn in turns}


def measure_recall(
    memory: Any, user_id: str, question: str, evidence: set[str]
) -> float:
    results = memory.search(question, filters={"user_id": user_id}, top_k=10)["results"]
    return len(evidence & {result["metadata"]["turn"] for result in results}) / len(
        evidence
    )


def measure_collection(
    samples: Any, client: logvec.Client, model: Embeddings
) -> dict[str, list[float]]:
    """Store samples in one collection, and return each question's recall by the kind of search."""
    memory = Memory.from_config(
        {
            "vector_store": {
                "provider": "logvec",
                "config": {"client": client, "collection_name": "locomo"},
            },
            "embedder": {
                "provider": "langchain",
                "config": {"model": model},
            },
            "llm": {
                "provider": "langchain",
                "config": {"model": FakeListChatModel(responses=[])},
            },
            "history_db_path": ":memory:",
        }
    )
    memory.reset()
    questions = []
    for sample in samples:
        turn_ids = add_turns(memory, sample)
        for entry in sample["qa"]:
            evidence = turn_ids.intersection(entry["evidence"])
            if evidence and entry["category"] != ADVERSARIAL_CATEGORY:
                questions.append((sample["sample_id"], entry["question"], evidence))
    recalls = {}
    for label in ("with keywords", "without keywords"):
        recalls[label] = [measure_recall(memory, *question) for question in questions]
        memory.vector_store.keyword_search = lambda **_: None
    client.delete_collection("locomo", permanent=True)
    return recalls


def run_benchmark(samples: Any, client: logvec.Client) -> None:
    model = ModelEmbeddings()
    # BM25 weighs a token by its frequency in the whole collection.
    layouts = {
        "a collection per conversation": [[sample] for sample in samples],
        "one collection": [samples],
    }
    for layout, groups in layouts.items():
        results = [measure_collection(group, client, model) for group in groups]
        for label in results[0]:
            recalls = [recall for result in results for recall in result[label]]
            error = statistics.stdev(recalls) / len(recalls) ** 0.5
            print(
                f"{layout}, {label}: recall@10 {statistics.mean(recalls):.3f}, "
                f"standard error {error:.3f}, {len(recalls)} questions",
                flush=True,
            )


if __name__ == "__main__":
    run_benchmark(
        json.loads(Path(sys.argv[1]).read_bytes()),
        logvec.Client(os.environ["LOGVEC_URL"], os.environ["LOGVEC_TOKEN"]),
    )
