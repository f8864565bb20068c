// The errors of requests. Each states only what is certain about a write.

/** The server refused the request, and applied nothing. */
export class RequestError extends Error {
  override name = "RequestError";

  constructor(
    readonly status: number,
    readonly text: string,
  ) {
    super(`status=${status}: ${text}`);
  }
}

/** The tenant, database, collection, key or recycle bin entry does not exist. */
export class NotFoundError extends RequestError {
  override name = "NotFoundError";
}

/** A record has changed since it was read, or a transaction's token has expired. */
export class ConflictError extends RequestError {
  override name = "ConflictError";
}

/** The change feed must be read again without a cursor, into an empty copy. */
export class CursorExpiredError extends RequestError {
  override name = "CursorExpiredError";
}

/** No attempt had a definite outcome within the timeout. A write may have been applied. */
export class UnknownOutcomeError extends Error {
  override name = "UnknownOutcomeError";
}
