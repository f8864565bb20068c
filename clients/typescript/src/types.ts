// The arguments and results of the clients. docs/openapi.yaml has their meaning.

export type Vector = readonly number[] | Float32Array | Float64Array;
/** An integer that a number would round is a bigint. */
export type Scalar = string | number | bigint | boolean;
export interface SparseVector {
  "#type"?: "sparse_vector";
  indices: readonly number[];
  values: readonly number[];
  tokens?: readonly string[];
}
export type Metadata = Record<string, Scalar | Scalar[] | SparseVector>;
/** A Date becomes Unix seconds, and null removes a key. */
export type MetadataUpdate = Readonly<Record<string, Scalar | Date | readonly (Scalar | Date)[] | SparseVector | null>>;
export type JsonObject = Readonly<Record<string, unknown>>;

/** The PEM texts of a private certificate authority, and of a client certificate. */
export interface TlsOptions {
  ca?: string | string[];
  cert?: string;
  key?: string;
}

export interface ClientOptions {
  tenant?: string;
  database?: string;
  /** After a transient failure, a request is repeated for up to this time. The default is 60. */
  timeoutSeconds?: number;
  /** The longest wait for one attempt. The default is 30. */
  attemptTimeoutSeconds?: number;
  tls?: TlsOptions;
}

/** A record must match every field that is set. */
export interface Selector {
  ids?: readonly string[];
  where?: JsonObject;
  whereDocument?: JsonObject;
}

export interface Columns {
  ids: readonly string[];
  embeddings?: readonly (Vector | null)[];
  documents?: readonly (string | null)[];
  metadatas?: readonly (MetadataUpdate | null)[];
  uris?: readonly (string | null)[];
}

export interface Condition {
  /** Per ID: a version that was read, 0 for an absent record, or null for no condition. */
  ifVersions?: readonly (number | null)[];
}

export interface ReadOptions extends Selector {
  limit?: number;
  includeEmbeddings?: boolean;
}

export interface GetOptions extends ReadOptions {
  orderBy?: readonly { key: string; direction?: "asc" | "desc" }[];
}

export interface SearchOptions {
  vector?: Vector;
  text?: string;
  /** A Rank, or an expression in the API's JSON form. It excludes vector, text and candidateCount. */
  rank?: JsonObject | { toJSON(): JsonObject };
  where?: JsonObject;
  limit?: number;
  offset?: number;
  /** The number of records that vector and text each select. The default is 100, or offset + limit if that is more. */
  candidateCount?: number;
  groupBy?: JsonObject;
  includeEmbeddings?: boolean;
}

export interface ListOptions {
  limit?: number;
  offset?: number;
}

export interface DeleteOptions {
  /** Skip the recycle bin. */
  permanent?: boolean;
}

export interface CollectionSettings {
  space?: "l2" | "cosine" | "ip";
  metadata?: MetadataUpdate;
  configuration?: JsonObject;
  schema?: JsonObject;
}

export interface KeyOptions {
  name?: string;
  readOnly?: boolean;
  expiresAt?: Date;
  application?: boolean;
  database?: string;
  collection?: string;
}

export interface RecordContent {
  id: string;
  document: string | null;
  metadata: Metadata;
  /** It is null without includeEmbeddings. */
  embedding: number[] | null;
}

export interface StoredRecord extends RecordContent {
  version: number;
  uri: string | null;
}

export interface Neighbor extends StoredRecord {
  distance: number;
  collectionId: string;
}

export interface ScoredRecord extends RecordContent {
  /** Lower is better. It is null if the rank is not finite. */
  score: number | null;
}

export interface Page {
  records: StoredRecord[];
  /** It is null on the last page. */
  nextCursor: string | null;
}

export interface ChangePage {
  records: StoredRecord[];
  deletedIds: string[];
  nextCursor: string;
  hasMore: boolean;
  /** The records whose logvec:expires_at is ordinary metadata, and expires nothing. */
  literalExpiryIds: string[];
}

export interface Group {
  value: Scalar | null;
  count: number;
}

export interface TenantInfo {
  name: string;
  resourceName: string | null;
  suspended?: boolean;
}

export interface KeyInfo {
  id: string;
  readOnly: boolean;
  name?: string;
  scope?: "tenant" | "application" | "database" | "collection";
  database?: string;
  collectionId?: string;
  expiresAt?: string;
  createdAt?: string;
}

export interface KeyWithSecret extends KeyInfo {
  key: string;
}

/** Zero means unlimited. */
export interface Quota {
  requestsPerSecond?: number;
  maxCollections?: number;
  maxStoredBytes?: number;
}

export interface Usage {
  collectionCount: number;
  storedBytes: number;
  recordsWritten: number;
}

export interface DatabaseInfo {
  id: string;
  name: string;
  tenant: string;
}

export interface CollectionInfo {
  id: string;
  name: string;
  tenant: string;
  database: string;
  metadata: Metadata | null;
  configurationJson: JsonObject;
  schema: JsonObject;
  dimension: number | null;
}

/** The times are Unix seconds. */
export interface BinEntry {
  id: string;
  name: string;
  deletedAt: number;
  expiresAt: number;
}

export interface IndexingStatus {
  numIndexedOps: number;
  numUnindexedOps: number;
  totalOps: number;
  opIndexingProgress: number;
}
