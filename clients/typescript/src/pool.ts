import { Connection } from "./connection.js";
import { Transport } from "./transport.js";
import type { ClientOptions } from "./types.js";

// A cached transport keeps its collection's issue time, which saves the first write of a new handle a request.
const CACHED_TRANSPORT_COUNT = 4096;

/** What a client shares with those from its forTenant and forDatabase. */
export class TransportPool {
  readonly connection: Connection;
  readonly #apiPath: string;
  readonly #timeoutSeconds: number;
  // The least recently used entry is first.
  readonly #transports = new Map<string, Transport>();

  constructor(url: string, { timeoutSeconds = 60, attemptTimeoutSeconds = 30, tls = {} }: ClientOptions) {
    const parts = URL.canParse(url) ? new URL(url) : undefined;
    if (!parts || !/^https?:$/.test(parts.protocol) || parts.username || parts.password || parts.search || parts.hash) {
      throw new TypeError("expected a url such as http://127.0.0.1:8000, without credentials, query or fragment");
    }
    if (!(timeoutSeconds >= 0 && attemptTimeoutSeconds > 0)) {
      throw new TypeError(
        `expected timeoutSeconds >= 0 and attemptTimeoutSeconds > 0, got ${timeoutSeconds} and ${attemptTimeoutSeconds}`,
      );
    }
    this.connection = new Connection(parts, attemptTimeoutSeconds, tls);
    this.#apiPath = `${parts.pathname.replace(/(\/api\/v2)?\/*$/, "")}/api/v2`;
    this.#timeoutSeconds = timeoutSeconds;
  }

  openTransport(path: string, key: string | undefined): Transport {
    const cacheKey = `${path}\n${key ?? ""}`;
    const headers = { "Content-Type": "application/json", ...(key && { "x-chroma-token": key }) };
    const transport =
      this.#transports.get(cacheKey) ??
      new Transport(this.connection, this.#apiPath + path, headers, this.#timeoutSeconds);
    this.#transports.delete(cacheKey);
    this.#transports.set(cacheKey, transport);
    if (this.#transports.size > CACHED_TRANSPORT_COUNT) {
      this.#transports.delete(this.#transports.keys().next().value as string);
    }
    return transport;
  }
}
