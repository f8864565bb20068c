// The connection pool, on node:http. It exposes whether a failed attempt was sent, which fetch does not.
import http from "node:http";
import https from "node:https";
import type { TLSSocket } from "node:tls";
import { urlToHttpOptions } from "node:url";
import type { TlsOptions } from "./types.js";

// Further concurrent requests wait for a connection.
const POOL_SIZE = 100;

export interface Request {
  method: string;
  path: string;
  content: string | undefined;
  headers: Record<string, string>;
}

export interface Response {
  status: number;
  text: string;
  retryAfter: string;
}

/** An attempt got no complete response. isUnsent means that no byte of its request was sent. */
export class AttemptError extends Error {
  constructor(
    cause: Error & { code?: string },
    readonly isUnsent: boolean,
  ) {
    super(cause.message || cause.code, { cause });
  }
}

/** It repeats no request, and follows no redirect. */
export class Connection {
  readonly #options: http.RequestOptions;
  readonly #agent: http.Agent;
  readonly #isSecure: boolean;
  readonly #timeoutSeconds: number;
  #isClosed = false;

  constructor(url: URL, timeoutSeconds: number, tls: TlsOptions) {
    const agentOptions = { keepAlive: true, maxSockets: POOL_SIZE };
    const { protocol, hostname, port } = urlToHttpOptions(url);
    this.#isSecure = protocol === "https:";
    this.#agent = this.#isSecure ? new https.Agent({ ...tls, ...agentOptions }) : new http.Agent(agentOptions);
    this.#options = { protocol, hostname, port, agent: this.#agent };
    this.#timeoutSeconds = timeoutSeconds;
  }

  /** Rejects with AttemptError if there is no complete response. */
  sendRequest({ method, path, content, headers }: Request): Promise<Response> {
    return new Promise((resolve, reject) => {
      if (this.#isClosed) throw new Error("the client is closed");
      const outgoing = (this.#isSecure ? https : http).request({ ...this.#options, method, path, headers });
      let isUnsent = true;
      const rejectAttempt = (error: Error) => {
        clearTimeout(timer);
        const hasInvalidCertificate = isUnsent && (outgoing.socket as TLSSocket | null)?.authorizationError;
        reject(hasInvalidCertificate ? error : new AttemptError(error, isUnsent));
        outgoing.destroy();
      };
      const timer = setTimeout(
        () => rejectAttempt(new Error(`no response within attemptTimeoutSeconds=${this.#timeoutSeconds}`)),
        // A longer delay would overflow, and the timer would fire at once.
        Math.min(this.#timeoutSeconds * 1000, 2 ** 31 - 1),
      );
      const markSent = () => {
        isUnsent = false;
      };
      outgoing.on("socket", (socket) => {
        if (socket.connecting) socket.once(this.#isSecure ? "secureConnect" : "connect", markSent);
        else markSent();
      });
      outgoing.on("error", rejectAttempt);
      outgoing.on("response", (incoming) => {
        const chunks: Buffer[] = [];
        incoming.on("data", (chunk) => chunks.push(chunk));
        incoming.on("error", rejectAttempt);
        incoming.on("end", () => {
          clearTimeout(timer);
          const text = Buffer.concat(chunks).toString();
          resolve({ status: incoming.statusCode ?? 0, text, retryAfter: incoming.headers["retry-after"] ?? "" });
        });
      });
      outgoing.end(content);
    });
  }

  close(): void {
    this.#isClosed = true;
    this.#agent.destroy();
  }
}
