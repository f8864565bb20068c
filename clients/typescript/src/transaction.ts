import { convertOptions, EncodedJson, encodeJson } from "./encoding.js";
import { createGet, encodeColumns, parseRecords, type ResultColumns } from "./records.js";
import type { Transport } from "./transport.js";
import type { Columns, GetOptions, StoredRecord } from "./types.js";

/** Reads see one snapshot, without the transaction's own writes, which are buffered until the commit. */
export class Transaction {
  readonly #transport: Transport;
  readonly #readIds = new Set<string>();
  readonly #operations: EncodedJson[] = [];
  #readToken: number | bigint | undefined;

  private constructor(transport: Transport) {
    this.#transport = transport;
  }

  /** @internal */
  static async runAttempt<Result>(
    transport: Transport,
    callback: (transaction: Transaction) => Result | Promise<Result>,
  ): Promise<Result> {
    const transaction = new Transaction(transport);
    const result = await callback(transaction);
    if (transaction.#operations.length > 0) {
      await transport.sendWrite("conditional/commit", {
        readToken: transaction.#readToken,
        readIds: [...transaction.#readIds],
        operations: transaction.#operations,
      });
    }
    return result;
  }

  async getRecords(options: GetOptions = {}): Promise<StoredRecord[]> {
    const body = createGet(options);
    for (const id of options.ids ?? []) this.#readIds.add(id);
    // Concurrent first reads get a token each. The first to return decides the snapshot, and the others are repeated.
    for (;;) {
      const readToken = this.#readToken;
      const result = await this.#transport.sendRead<ResultColumns & { read_token: number | bigint }>(
        "conditional/get",
        { ...body, readToken },
      );
      this.#readToken ??= result.read_token;
      if (this.#readToken === readToken || this.#readToken === result.read_token) {
        for (const id of result.ids) this.#readIds.add(id);
        return parseRecords(result);
      }
    }
  }

  addRecords(columns: Columns): void {
    this.#bufferWrite("add", columns);
  }

  upsertRecords(columns: Columns): void {
    this.#bufferWrite("upsert", columns);
  }

  updateRecords(columns: Columns): void {
    this.#bufferWrite("update", columns);
  }

  deleteRecords(ids: readonly string[]): void {
    this.#bufferWrite("delete", { ids });
  }

  #bufferWrite(operation: string, columns: Columns): void {
    this.#operations.push(new EncodedJson(encodeJson({ operation, payload: convertOptions(encodeColumns(columns)) })));
  }
}
