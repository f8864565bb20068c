// Lets test/clients call this package: each line of standard input is a call, and each line of output its outcome.
// Values that JSON lacks are objects with one key: $object, $callback, $date, $number or $bigint.
import { createInterface } from "node:readline";
import * as logvec from "../dist/index.js";

const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const objects = [{ createClient: (...values) => new logvec.Client(...values) }];

function reviveValue(_, value) {
  if (value?.$object !== undefined) return objects[value.$object];
  if (value?.$date !== undefined) return new Date(value.$date);
  if (value?.$number !== undefined) return Number(value.$number);
  if (value?.$bigint !== undefined) return BigInt(value.$bigint);
  if (value?.$callback === undefined) return value;
  return (argument) => {
    sendMessage({ callbackArgument: argument });
    return serveCalls();
  };
}

function replaceValue(_, value) {
  if (typeof value === "bigint") return { $bigint: String(value) };
  if (typeof value === "number" && Math.abs(value) > Number.MAX_SAFE_INTEGER) return { $number: String(value) };
  const isPlain = typeof value !== "object" || value === null || [Object, Array].includes(value.constructor);
  return isPlain ? value : { $object: objects.push(value) - 1, fields: { ...value } };
}

function sendMessage(message) {
  console.log(JSON.stringify(message, replaceValue));
}

// Returns at the end of the input, or with the result of a callback.
async function serveCalls() {
  for (let line = await lines.next(); !line.done; line = await lines.next()) {
    const call = JSON.parse(line.value, reviveValue);
    if ("callbackResult" in call) return call.callbackResult;
    try {
      sendMessage({ result: (await call.target[call.method](...call.arguments)) ?? null });
    } catch (error) {
      sendMessage({ error: error.name, message: error.message, status: error.status, text: error.text });
    }
  }
}

await serveCalls();
