// The retry rules: requests are repeated so that each write is applied at most once. They equal those of the Python package.
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { AttemptError, type Connection, type Request, type Response } from "./connection.js";
import { convertOptions, decodeJson, encodeJson } from "./encoding.js";
import { ConflictError, CursorExpiredError, NotFoundError, RequestError, UnknownOutcomeError } from "./errors.js";

const RETRIED_STATUSES = new Set([429, 502, 503, 504]);
// Every other status from 500 leaves the outcome of a write open.
const REFUSING_SERVER_STATUSES = new Set([501, 503]);
const MAX_BACKOFF_MS = 1000;
// A write renews an older issue time, which could expire during its retries. Each renewal counts as an idempotency key.
const MAX_ISSUE_TIME_AGE_MS = 60_000;

type Headers = Record<string, string>;

// The key headers of this process's writes that have failed and may still arrive, by collection ID.
const abandonedWrites = new Map<string, Set<Headers>>();

function chooseBackoffMs(attemptIndex: number): number {
  return Math.random() * Math.min(10 * 2 ** attemptIndex, MAX_BACKOFF_MS);
}

function isSuccess(response: Response): boolean {
  return response.status >= 200 && response.status < 300;
}

/** Returns "" if a proxy has answered. Its JSON can have the same field, with a text such as "Bad Gateway". */
function getErrorName(response: Response): string {
  try {
    const name = String(JSON.parse(response.text).error);
    return /^(\w+Error|Backoff)$/.test(name) ? name : "";
  } catch {
    return "";
  }
}

/** Returns whether response is an error, but not the server's statement that it has applied nothing. */
function hasUnknownOutcome(response: Response): boolean {
  const isRefusal = (response.status >= 400 && response.status < 500) || REFUSING_SERVER_STATUSES.has(response.status);
  return !isSuccess(response) && !(isRefusal && getErrorName(response));
}

function parseResponse<Result>(response: Response): Result {
  const { status, text } = response;
  if (isSuccess(response)) {
    try {
      return decodeJson(text) as Result;
    } catch (cause) {
      throw new UnknownOutcomeError(`status=${status} has no JSON body: ${text.slice(0, 200)}`, { cause });
    }
  }
  const name = getErrorName(response);
  if (name === "ConditionalWriteConflictError" || name === "StaleReadError") throw new ConflictError(status, text);
  // A proxy's 404 says nothing about a collection.
  if (name && status === 404) throw new NotFoundError(status, text);
  if (name && status === 410) throw new CursorExpiredError(status, text);
  throw new RequestError(status, text);
}

function createUnknownOutcomeError(
  request: Request,
  lastAttempt: Response | AttemptError,
  summary = "may have been applied",
): UnknownOutcomeError {
  const prefix = `${request.method} ${request.path} ${summary}: the last attempt`;
  return lastAttempt instanceof AttemptError
    ? new UnknownOutcomeError(`${prefix} failed with ${lastAttempt.message}`, { cause: lastAttempt.cause })
    : new UnknownOutcomeError(`${prefix} got status=${lastAttempt.status}: ${lastAttempt.text.slice(0, 500)}`);
}

/** Requests to the routes below path. For sendWrite, path is that of a collection, and ends with its ID. */
export class Transport {
  readonly #connection: Connection;
  readonly #headers: Headers;
  readonly #timeoutSeconds: number;
  readonly #collectionId: string;
  #issueTime = "";
  #issueReceiveTime = 0;

  constructor(
    connection: Connection,
    readonly path: string,
    headers: Headers,
    timeoutSeconds: number,
  ) {
    this.#connection = connection;
    this.#headers = headers;
    this.#timeoutSeconds = timeoutSeconds;
    this.#collectionId = path.slice(path.lastIndexOf("/") + 1);
  }

  #createRequest(method: string, route: string, body?: object, headers?: Headers): Request {
    return {
      method,
      path: route ? `${this.path}/${route}` : this.path,
      content: body && encodeJson(convertOptions(body)),
      headers: { ...this.#headers, ...headers },
    };
  }

  /** Sends a GET if there is no body. */
  async sendRead<Result>(route: string, body?: object): Promise<Result> {
    const { response } = await this.#repeatRequest(this.#createRequest(body ? "POST" : "GET", route, body));
    return parseResponse(response);
  }

  /** Sends a write that takes no idempotency key. It is repeated only while no attempt can have been applied. */
  async sendUnkeyedWrite<Result>(method: string, route: string, body?: object, headers?: Headers): Promise<Result> {
    const { response } = await this.#repeatRequest(this.#createRequest(method, route, body, headers), false);
    return parseResponse(response);
  }

  /** Sends a write that takes no idempotency key, but whose repetition changes nothing. */
  async sendRepeatableWrite<Result>(route: string, body: object): Promise<Result> {
    const request = this.#createRequest("POST", route, body);
    const { response, isAmbiguous } = await this.#repeatRequest(request);
    if (isAmbiguous && !isSuccess(response)) throw createUnknownOutcomeError(request, response);
    return parseResponse(response);
  }

  /** Sends a write with an idempotency key and an issue time. No failed write of this process can follow it. */
  async sendWrite<Result>(route: string, body: object): Promise<Result> {
    const request = this.#createRequest("POST", route, body);
    await this.#cancelAbandonedWrites();
    for (;;) {
      const keyHeaders = { "Idempotency-Key": randomUUID(), "x-logvec-issue-time": await this.#fetchIssueTime() };
      Object.assign(request.headers, keyHeaders);
      let response: Response;
      try {
        response = await this.#repeatWrite(request);
      } catch (error) {
        abandonedWrites.set(this.#collectionId, (abandonedWrites.get(this.#collectionId) ?? new Set()).add(keyHeaders));
        throw error;
      }
      if (response.status !== 412 || getErrorName(response) === "StaleReadError") return parseResponse(response);
      this.#issueTime = "";
    }
  }

  /** Returns the cached issue time while it is recent. */
  async #fetchIssueTime(): Promise<string> {
    if (!this.#issueTime || performance.now() - this.#issueReceiveTime > MAX_ISSUE_TIME_AGE_MS) {
      this.#issueTime = (await this.sendRead<{ issue_time: string }>("issue_time", {})).issue_time;
      this.#issueReceiveTime = performance.now();
    }
    return this.#issueTime;
  }

  async #sendCancellation(keyHeaders: Headers): Promise<Response> {
    return (await this.#repeatRequest(this.#createRequest("POST", "cancel", {}, keyHeaders))).response;
  }

  async #cancelAbandonedWrites(): Promise<void> {
    for (const keyHeaders of [...(abandonedWrites.get(this.#collectionId) ?? [])]) {
      const response = await this.#sendCancellation(keyHeaders);
      // After 412, the issue time of every attempt is invalid.
      if (response.status !== 412) parseResponse(response);
      const writes = abandonedWrites.get(this.#collectionId);
      if (writes?.delete(keyHeaders) && writes.size === 0) abandonedWrites.delete(this.#collectionId);
    }
  }

  /** Returns a response that describes every attempt, or throws UnknownOutcomeError. */
  async #repeatWrite(request: Request): Promise<Response> {
    const { response, isAmbiguous } = await this.#repeatRequest(request);
    if (isAmbiguous && !isSuccess(response)) {
      // An error describes only its own attempt, and an earlier one may still arrive.
      // With the issue time, the cancellation gets 412 if the server may have forgotten the key.
      const cancellation = await this.#sendCancellation(request.headers);
      const isCancelled =
        isSuccess(cancellation) && parseResponse<{ applied: boolean }>(cancellation).applied === false;
      if (response.status === 412 || !isCancelled) throw createUnknownOutcomeError(request, response);
    }
    return response;
  }

  /** Returns the last response, and whether any attempt had an unknown outcome. */
  async #repeatRequest(request: Request, isIdempotent = true): Promise<{ response: Response; isAmbiguous: boolean }> {
    const deadline = performance.now() + this.#timeoutSeconds * 1000;
    let isAmbiguous = false;
    for (let attemptIndex = 0; ; attemptIndex++) {
      const attempt = await this.#connection.sendRequest(request).catch((error) => {
        if (error instanceof AttemptError) return error;
        throw error;
      });
      const hasFailed = attempt instanceof AttemptError;
      isAmbiguous ||= hasFailed ? !attempt.isUnsent : hasUnknownOutcome(attempt);
      if (isAmbiguous && !isIdempotent) throw createUnknownOutcomeError(request, attempt);
      if (!hasFailed && !RETRIED_STATUSES.has(attempt.status)) return { response: attempt, isAmbiguous };
      const retryAfterMs = !hasFailed && /^\d+$/.test(attempt.retryAfter) ? Number(attempt.retryAfter) * 1000 : 0;
      const hasTime = performance.now() + retryAfterMs < deadline;
      if (hasTime) await sleep(retryAfterMs + chooseBackoffMs(attemptIndex));
      if (!hasTime || performance.now() >= deadline) {
        if (!hasFailed && !isAmbiguous) return { response: attempt, isAmbiguous };
        const summary = `has no definite outcome after timeoutSeconds=${this.#timeoutSeconds}`;
        throw createUnknownOutcomeError(request, attempt, summary);
      }
    }
  }

  async repeatAfterConflicts<Result>(runAttempt: () => Promise<Result>): Promise<Result> {
    const deadline = performance.now() + this.#timeoutSeconds * 1000;
    for (let attemptIndex = 0; ; attemptIndex++) {
      try {
        return await runAttempt();
      } catch (error) {
        if (!(error instanceof ConflictError) || performance.now() >= deadline) throw error;
      }
      await sleep(chooseBackoffMs(attemptIndex));
    }
  }
}
