// The forms of names, values and vectors in requests and responses.
import { randomUUID } from "node:crypto";
import { endianness } from "node:os";
import type { Vector } from "./types.js";

const IS_BIG_ENDIAN = endianness() === "BE";

/** Returns name as one path segment. An empty or a dot segment would address the parent resource. */
export function escapeName(name: string): string {
  if (typeof name !== "string" || name === "") {
    throw new TypeError(`expected a non-empty name or ID, got ${JSON.stringify(name)}`);
  }
  return name === "." || name === ".." ? name.replaceAll(".", "%2E") : encodeURIComponent(name);
}

/** JSON that encodeJson copies unchanged. */
export class EncodedJson {
  constructor(readonly text: string) {}
}

/** Returns value with its inherited fields and getters as own fields. Omitting one of a selector would widen it. */
export function copyGetters<Fields extends object>(value: Fields): Fields {
  let copy = value;
  for (
    let parent = Object.getPrototypeOf(value);
    parent && parent !== Object.prototype;
    parent = Object.getPrototypeOf(parent)
  ) {
    for (const name of Object.getOwnPropertyNames(parent)) {
      const field = Reflect.get(value, name);
      if (name !== "__proto__" && typeof field !== "function") copy = { ...copy, [name]: field };
    }
  }
  return copy;
}

function encodeNumber(value: number): string {
  if (!Number.isFinite(value)) throw new TypeError(`the number ${value} has no form in JSON`);
  // Without an exponent, the server would read the rounded digits of a large float as an exact integer.
  return Math.abs(value) > Number.MAX_SAFE_INTEGER ? value.toExponential() : String(value);
}

/**
 * Unlike JSON.stringify, this refuses NaN, which would become null and remove a metadata key,
 * and undefined, whose omission would widen a filter. A Date becomes Unix seconds.
 */
export function encodeJson(value: unknown): string {
  if (typeof value === "string") return JSON.stringify(value);
  if (typeof value === "number") return encodeNumber(value);
  if (value === null || typeof value === "boolean" || typeof value === "bigint") return String(value);
  if (typeof value !== "object") throw new TypeError(`a value of type ${typeof value} has no form in JSON`);
  if (Array.isArray(value) || value instanceof Float32Array || value instanceof Float64Array) {
    let text = "";
    for (const element of value) text += `${text && ","}${encodeJson(element)}`;
    return `[${text}]`;
  }
  if (value instanceof EncodedJson) return value.text;
  if (value instanceof Date) return encodeNumber(value.getTime() / 1000);
  if ("toJSON" in value && typeof value.toJSON === "function") return encodeJson(value.toJSON());
  const tag = Object.prototype.toString.call(value);
  if (tag !== "[object Object]") throw new TypeError(`a value of type ${tag} has no form in JSON`);
  let text = "";
  for (const [key, field] of Object.entries(copyGetters(value))) {
    if (field === undefined) throw new TypeError(`the value of key=${key} is undefined, which has no form in JSON`);
    text += `${text && ","}${JSON.stringify(key)}:${encodeJson(field)}`;
  }
  return `{${text}}`;
}

// 2^53 has 16 digits, and starts with 9.
const LONG_INTEGER_HINT = /[:,[]-?(?:9\d{15}|\d{17,})[,\]}]/;
// A pattern for a whole string would overflow the stack at millions of escape sequences.
const ESCAPE_QUOTE_OR_NUMBER = /\\.|"|-?\d[\d.e+-]*/gi;

/** An integer that a number would round becomes a bigint. Node.js 20 gives a reviver no source text. */
export function decodeJson(text: string): unknown {
  if (!LONG_INTEGER_HINT.test(text)) return JSON.parse(text);
  let marker = "";
  let isInString = false;
  const marked = text.replace(ESCAPE_QUOTE_OR_NUMBER, (token) => {
    if (token === '"') isInString = !isInString;
    if (isInString || token.length < 16 || !/^-?\d+$/.test(token) || Number.isSafeInteger(Number(token))) return token;
    marker ||= randomUUID();
    return `"${marker}${token}"`;
  });
  if (!marker) return JSON.parse(text);
  return JSON.parse(marked, (_, value) =>
    typeof value === "string" && value.startsWith(marker) ? BigInt(value.slice(marker.length)) : value,
  );
}

/** Returns the options that have a value, with their names in snake case. The server refuses an unknown name. */
export function convertOptions(options: object): Record<string, unknown> {
  const fields: Record<string, unknown> = {};
  for (const [name, value] of Object.entries(copyGetters(options))) {
    if (value !== undefined && value !== null) fields[name.replace(/[A-Z]/g, "_$&").toLowerCase()] = value;
  }
  return fields;
}

/** Returns an object of a response with its top-level names in camel case. */
export function convertFields<Result>(fields: object): Result {
  const entries = Object.entries(fields).map(([name, value]) => [
    name.replace(/_(.)/g, (_, letter: string) => letter.toUpperCase()),
    value,
  ]);
  return Object.fromEntries(entries);
}

/** Returns base64 of little-endian float32 values. */
export function encodeVector(vector: Vector): EncodedJson {
  const isTyped = vector instanceof Float32Array || vector instanceof Float64Array;
  if (!isTyped && !(Array.isArray(vector) && vector.every((value) => typeof value === "number"))) {
    throw new TypeError(`expected a vector of numbers, got ${String(vector).slice(0, 80)}`);
  }
  const bytes = Buffer.from(new Float32Array(vector).buffer);
  return new EncodedJson(`"${(IS_BIG_ENDIAN ? bytes.swap32() : bytes).toString("base64")}"`);
}

export function decodeVector(vector: string | number[] | null | undefined): number[] | null {
  if (typeof vector !== "string") return vector ?? null;
  const bytes = Buffer.from(vector, "base64");
  return Array.from({ length: bytes.length / 4 }, (_, index) => bytes.readFloatLE(4 * index));
}
