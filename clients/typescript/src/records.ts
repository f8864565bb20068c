// The requests and responses of the routes of records.
import { copyGetters, decodeVector, encodeVector } from "./encoding.js";
import type {
  Columns,
  Metadata,
  Neighbor,
  ReadOptions,
  RecordContent,
  ScoredRecord,
  Selector,
  StoredRecord,
  Vector,
} from "./types.js";

/** A column that the request did not include is null or absent. */
export interface ResultColumns {
  ids: string[];
  documents?: (string | null)[] | null;
  metadatas?: (Metadata | null)[] | null;
  embeddings?: (string | number[])[] | null;
  uris?: (string | null)[] | null;
  versions?: number[];
  distances?: number[];
  collection_ids?: string[];
  scores?: (number | null)[];
}

/** Each column has a list per query vector or search. */
export type BatchColumns = { [Name in keyof ResultColumns]: ResultColumns[Name][] };

export function encodeColumns(columns: Columns): object {
  return {
    ...copyGetters(columns),
    embeddings: columns.embeddings?.map((row) => (row === null ? null : encodeVector(row))),
  };
}

export function listColumns(includeEmbeddings: boolean | undefined): string[] {
  return ["versions", "documents", "metadatas", "uris", ...(includeEmbeddings ? ["embeddings"] : [])];
}

export function createGet(options: ReadOptions, ...otherColumns: string[]): object {
  const { includeEmbeddings, ...fields } = copyGetters(options);
  const include = [...listColumns(includeEmbeddings), ...otherColumns];
  return { ...fields, include, embeddingEncoding: includeEmbeddings ? "base64" : undefined };
}

export function createQuery(vectors: readonly Vector[], options: ReadOptions): object {
  const { limit = 10, ...fields } = copyGetters(options);
  return { ...createGet(fields, "distances"), queryEmbeddings: vectors.map(encodeVector), nResults: limit };
}

function parseContent(result: ResultColumns, id: string, index: number): RecordContent {
  return {
    id,
    document: result.documents?.[index] ?? null,
    metadata: result.metadatas?.[index] ?? {},
    embedding: decodeVector(result.embeddings?.[index]),
  };
}

export function parseRecords(result: ResultColumns): StoredRecord[] {
  return result.ids.map((id, index) =>
    Object.assign(parseContent(result, id, index), {
      version: result.versions?.[index] as number,
      uri: result.uris?.[index] ?? null,
    }),
  );
}

function selectBatchElement(batch: BatchColumns, index: number): ResultColumns {
  const entries = Object.entries(batch).map(([name, column]) => [name, column?.[index]]);
  return Object.fromEntries(entries);
}

/** collectionId replaces the column that only a query of several collections has. */
export function parseNeighbors(batch: BatchColumns, vectorIndex: number, collectionId = ""): Neighbor[] {
  const result = selectBatchElement(batch, vectorIndex);
  return parseRecords(result).map((record, index) =>
    Object.assign(record, {
      distance: result.distances?.[index] as number,
      collectionId: result.collection_ids?.[index] ?? collectionId,
    }),
  );
}

export function parseScoredRecords(batch: BatchColumns): ScoredRecord[] {
  const result = selectBatchElement(batch, 0);
  return result.ids.map((id, index) => ({ ...parseContent(result, id, index), score: result.scores?.[index] ?? null }));
}

function hasEmptyText(filter: unknown, isDocument: boolean): boolean {
  return (
    typeof filter === "object" &&
    Object.entries(copyGetters(filter ?? {})).some(
      ([key, operand]) =>
        (isDocument && key === "$contains" && operand === "") ||
        hasEmptyText(operand, isDocument || key === "#document"),
    )
  );
}

/** Refuses a write's filter for an empty text, which every document contains. */
export function refuseEmptyText({ where, whereDocument }: Selector): void {
  if (hasEmptyText(where, false) || hasEmptyText(whereDocument, true)) {
    throw new TypeError("expected a non-empty text in $contains of #document");
  }
}
