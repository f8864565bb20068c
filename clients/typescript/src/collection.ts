import { convertFields, convertOptions, copyGetters } from "./encoding.js";
import { createRank, DEFAULT_CANDIDATE_COUNT } from "./ranks.js";
import {
  type BatchColumns,
  createGet,
  createQuery,
  encodeColumns,
  listColumns,
  parseNeighbors,
  parseRecords,
  parseScoredRecords,
  type ResultColumns,
  refuseEmptyText,
} from "./records.js";
import { Transaction } from "./transaction.js";
import type { Transport } from "./transport.js";
import type {
  ChangePage,
  CollectionInfo,
  Columns,
  Condition,
  GetOptions,
  Group,
  IndexingStatus,
  JsonObject,
  MetadataUpdate,
  Neighbor,
  Page,
  ReadOptions,
  ScoredRecord,
  SearchOptions,
  Selector,
  StoredRecord,
  Vector,
} from "./types.js";

interface ChangeColumns extends ResultColumns {
  deleted_ids: string[];
  next_cursor: string;
  has_more: boolean;
  literal_expiry_ids?: string[];
}

/** A collection by its ID, so a rename or a swap of names does not redirect it. */
export class CollectionClient {
  /** The collection's description at the time of the lookup. */
  readonly info: CollectionInfo;
  readonly id: string;
  readonly name: string;
  readonly #openTransport: (suffix: string) => Transport;
  readonly #transport: Transport;

  /** @internal The suffix of openTransport follows the path of the database. */
  constructor(fields: object, openTransport: (suffix: string) => Transport) {
    this.info = convertFields(fields);
    this.id = this.info.id;
    this.name = this.info.name;
    this.#openTransport = openTransport;
    this.#transport = openTransport(`/collections/${this.id}`);
  }

  /** Inserts records, and skips the IDs that exist. */
  async addRecords(columns: Columns): Promise<void> {
    await this.#transport.sendWrite("add", encodeColumns(columns));
  }

  /** Inserts records, and merges into those that exist. */
  async upsertRecords(columns: Columns & Condition): Promise<void> {
    await this.#transport.sendWrite("upsert", encodeColumns(columns));
  }

  /** Merges into records, and skips the IDs that are absent. */
  async updateRecords(columns: Columns & Condition): Promise<void> {
    await this.#transport.sendWrite("update", encodeColumns(columns));
  }

  /** Returns the number of deleted records, or without a filter the number of IDs. */
  async deleteRecords(options: Selector & Condition & { limit?: number }): Promise<number> {
    refuseEmptyText(options);
    return (await this.#transport.sendWrite<{ deleted: number }>("delete", options)).deleted;
  }

  /** Merges metadata into the selected records, adds the numbers of increment, and returns the record count. */
  async patchRecords(
    options: Selector & { metadata?: MetadataUpdate; increment?: Readonly<Record<string, number | bigint>> },
  ): Promise<number> {
    refuseEmptyText(options);
    return (await this.#transport.sendWrite<{ patched: number }>("patch", options)).patched;
  }

  /** Commits the writes of callback. After a conflict, repeats it until the timeout. */
  runTransaction<Result>(callback: (transaction: Transaction) => Result | Promise<Result>): Promise<Result> {
    return this.#transport.repeatAfterConflicts(() => Transaction.runAttempt(this.#transport, callback));
  }

  /** Returns the selected records, in insertion order unless orderBy is set. */
  async getRecords(options: GetOptions & { offset?: number } = {}): Promise<StoredRecord[]> {
    return parseRecords(await this.#transport.sendRead("get", createGet(options)));
  }

  /** Returns the records after cursor, which is the nextCursor of a call with the same orderBy and selector. */
  async getPage(options: GetOptions & { cursor?: string | null } = {}): Promise<Page> {
    const body = { ...createGet(options), limit: options.limit ?? 100, cursor: options.cursor ?? "" };
    const page = await this.#transport.sendRead<ResultColumns & { next_cursor: string | null }>("get", body);
    return { records: parseRecords(page), nextCursor: page.next_cursor };
  }

  async countRecords(selector?: Selector): Promise<number> {
    if (!selector) return this.#transport.sendRead("count");
    return (await this.#transport.sendRead<{ count: number }>("count", selector)).count;
  }

  /** Returns the record count of each value under a metadata key, in descending order. */
  async countGroups(key: string, selector: Selector = {}): Promise<Group[]> {
    return (await this.#transport.sendRead<{ groups: Group[] }>("count", { ...copyGetters(selector), groupBy: key }))
      .groups;
  }

  /** Returns the page after cursor, or throws CursorExpiredError. Without a cursor, the feed starts with all records. */
  async getChanges(
    options: { cursor?: string | null; limit?: number; includeEmbeddings?: boolean } = {},
  ): Promise<ChangePage> {
    const { includeEmbeddings, ...fields } = copyGetters(options);
    const page = await this.#transport.sendRead<ChangeColumns>("changes", {
      ...fields,
      include: listColumns(includeEmbeddings),
    });
    return {
      records: parseRecords(page),
      deletedIds: page.deleted_ids,
      nextCursor: page.next_cursor,
      hasMore: page.has_more,
      literalExpiryIds: page.literal_expiry_ids ?? [],
    };
  }

  /** Returns the selected records that are nearest to vector, by default 10, in ascending distance. */
  async queryRecords(vector: Vector, options: ReadOptions = {}): Promise<Neighbor[]> {
    return parseNeighbors(await this.#transport.sendRead("query", createQuery([vector], options)), 0, this.id);
  }

  /** Returns the result of queryRecords for each vector, from one snapshot. */
  async queryBatch(vectors: readonly Vector[], options: ReadOptions = {}): Promise<Neighbor[][]> {
    const batch = await this.#transport.sendRead<BatchColumns>("query", createQuery(vectors, options));
    return batch.ids.map((_, index) => parseNeighbors(batch, index, this.id));
  }

  /**
   * Returns the best records by vector, by the keywords of text, by both, or by rank, in ascending score.
   * With both, the score is the negated reciprocal rank fusion over the union of their candidates.
   */
  async searchRecords(options: SearchOptions = {}): Promise<ScoredRecord[]> {
    const {
      vector,
      text,
      rank,
      where,
      limit = 10,
      offset = 0,
      candidateCount,
      includeEmbeddings,
      ...fields
    } = copyGetters(options);
    if (rank != null && (vector ?? text ?? candidateCount) != null) {
      throw new TypeError("rank excludes vector, text and candidateCount");
    }
    const reordersCandidates = fields.groupBy != null || (vector != null && text != null);
    const defaultCount = Math.max(offset + limit, reordersCandidates ? DEFAULT_CANDIDATE_COUNT : 0);
    const search = convertOptions({
      filter: where,
      rank: rank ?? createRank(vector, text, candidateCount ?? defaultCount),
      limit: { offset, limit },
      select: { keys: ["#score", "#document", "#metadata", ...(includeEmbeddings ? ["#embedding"] : [])] },
      ...fields,
    });
    return parseScoredRecords(await this.#transport.sendRead("search", { searches: [search] }));
  }

  /** Returns the current name, settings and dimension. */
  async getInfo(): Promise<CollectionInfo> {
    return convertFields(await this.#openTransport("").sendRead(`collections/by-id/${this.id}`));
  }

  async getIndexingStatus(): Promise<IndexingStatus> {
    return convertFields(await this.#transport.sendRead("indexing_status"));
  }

  /** Renames the collection, replaces its metadata, or changes its configuration. */
  async updateCollection(changes: {
    name?: string;
    metadata?: MetadataUpdate;
    configuration?: JsonObject;
  }): Promise<void> {
    const entries = Object.entries(changes).map(([name, value]) => [`new_${name}`, value]);
    await this.#transport.sendUnkeyedWrite("PUT", "", Object.fromEntries(entries));
  }

  /** Creates a collection with the settings and records of this one. */
  async forkCollection(name: string): Promise<CollectionClient> {
    return new CollectionClient(
      await this.#transport.sendUnkeyedWrite("POST", "fork", { newName: name }),
      this.#openTransport,
    );
  }

  async countForks(): Promise<number> {
    return (await this.#transport.sendRead<{ count: number }>("fork_count")).count;
  }

  /**
   * Exchanges the current names of two collections. Each object keeps its records.
   * After UnknownOutcomeError, look a name up, because a repetition would undo the swap.
   */
  async swapNames(other: CollectionClient): Promise<void> {
    const transport = this.#openTransport("");
    const otherPath = other.#openTransport("").path;
    if (otherPath !== transport.path) {
      throw new TypeError(`expected a collection of ${transport.path}, got one of ${otherPath}`);
    }
    const names = [(await this.getInfo()).name, (await other.getInfo()).name];
    await transport.sendUnkeyedWrite("POST", "swap_collections", { names, ids: [this.id, other.id] });
  }
}
