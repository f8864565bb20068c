// Rank expressions for searchRecords. A lower score is better. docs/guide/hybrid-search.md defines the nodes.
import { convertOptions } from "./encoding.js";
import type { JsonObject, SparseVector, Vector } from "./types.js";

export const DEFAULT_CANDIDATE_COUNT = 100;
// The constant of Cormack, Clarke and Buettcher's reciprocal rank fusion.
const RRF_OFFSET = 60;
// The rank of a record that a list lacks. Its reciprocal is negligible beside that of any real rank.
const ABSENT_RANK = 1e30;

export interface RetrieverOptions {
  /** The number of records that the node selects. The default is 100. */
  limit?: number;
  /** The value for a record that only another node selects. */
  default?: number;
  returnRank?: boolean;
}

function convertOperand(operand: Rank | number): JsonObject {
  return operand instanceof Rank ? operand.expression : { $val: operand };
}

/** An expression in the API's JSON form. */
export class Rank {
  constructor(readonly expression: JsonObject) {}

  toJSON(): JsonObject {
    return this.expression;
  }

  add(other: Rank | number): Rank {
    return new Rank({ $sum: [this.expression, convertOperand(other)] });
  }

  multiply(other: Rank | number): Rank {
    return new Rank({ $mul: [this.expression, convertOperand(other)] });
  }

  subtract(other: Rank | number): Rank {
    return new Rank({ $sub: { left: this.expression, right: convertOperand(other) } });
  }

  divide(other: Rank | number): Rank {
    return new Rank({ $div: { left: this.expression, right: convertOperand(other) } });
  }

  abs(): Rank {
    return new Rank({ $abs: this.expression });
  }

  exp(): Rank {
    return new Rank({ $exp: this.expression });
  }

  log(): Rank {
    return new Rank({ $log: this.expression });
  }
}

/** The distance of the nearest records. With key, query is a sparse vector. */
export class Knn extends Rank {
  constructor(query: Vector | SparseVector, options: RetrieverOptions & { key?: string } = {}) {
    super({ $knn: { query, limit: DEFAULT_CANDIDATE_COUNT, ...convertOptions(options) } });
  }
}

/** The negated BM25 score of the best documents. */
export class Bm25 extends Rank {
  constructor(query: string, options: RetrieverOptions = {}) {
    super({ $bm25: { query, limit: DEFAULT_CANDIDATE_COUNT, ...convertOptions(options) } });
  }
}

/** A record's number under a metadata key, or defaultValue. */
export class Key extends Rank {
  constructor(key: string, defaultValue = 0) {
    super({ $key: { key, default: defaultValue } });
  }
}

/** Returns the rank by vector or by text, or the reciprocal rank fusion of the union of their best limit records. */
export function createRank(vector: Vector | undefined, text: string | undefined, limit: number): Rank {
  if (vector == null) {
    if (text == null) throw new TypeError("expected vector, text or rank");
    return new Bm25(text, { limit });
  }
  if (text == null) return new Knn(vector, { limit });
  const options = { limit, default: ABSENT_RANK, returnRank: true };
  const computeTerm = (node: Rank) => new Rank({ $val: -1 }).divide(node.add(RRF_OFFSET));
  return computeTerm(new Knn(vector, options)).add(computeTerm(new Bm25(text, options)));
}
