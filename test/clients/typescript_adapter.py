"""Gives the TypeScript client the interface of logvec.Client, through clients/typescript/test/adapter.js."""

import contextlib
import json
import math
import re
import shutil
import subprocess
from datetime import datetime
from pathlib import Path

import logvec
import pytest

PACKAGE_DIRECTORY = Path(__file__).parents[2] / "clients" / "typescript"
# The values of these fields have names that the user or the API's JSON defines.
OPAQUE_FIELDS = {"metadata", "configurationJson", "schema"}


def require_node():
    if not (shutil.which("node") and shutil.which("npm")):
        pytest.skip("the TypeScript client needs node and npm in PATH")


def convert_to_camel_case(name):
    return re.sub("_(.)", lambda match: match[1].upper(), name)


class Fields(dict):
    """A result whose fields are also attributes."""

    __getattr__ = dict.__getitem__


def encode_value(value):
    match value:
        case RemoteObject():
            return {"$object": value.index}
        case datetime():
            return {"$date": value.isoformat()}
        case float() if not math.isfinite(value):
            return {"$number": json.dumps(value)}
        case int() if abs(value) >= 2**53:
            return {"$bigint": str(value)}
        case list() | tuple():
            return list(map(encode_value, value))
        case dict():
            return {name: encode_value(field) for name, field in value.items()}
    return {"$callback": True} if callable(value) else value


class RemoteObject:
    def __init__(self, process, index, fields):
        self.process, self.index = process, index
        self.__dict__.update(fields)

    def decode_value(self, value, is_opaque=False):
        match value:
            case {"$object": index, "fields": fields}:
                return RemoteObject(self.process, index, self.decode_value(fields))
            case {"$bigint": text}:
                return int(text)
            case {"$number": text}:
                return float(text)
            case list():
                return [self.decode_value(element, is_opaque) for element in value]
            case dict():
                return Fields(
                    (
                        name if is_opaque else re.sub("[A-Z]", r"_\g<0>", name).lower(),
                        self.decode_value(field, is_opaque or name in OPAQUE_FIELDS),
                    )
                    for name, field in value.items()
                )
        return value

    def exchange_messages(self, message):
        print(json.dumps(encode_value(message)), file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

    def call_method(self, name, arguments, options):
        if options:
            arguments += ({convert_to_camel_case(k): v for k, v in options.items()},)
        method = convert_to_camel_case(name)
        reply = self.exchange_messages(
            {"target": self, "method": method, "arguments": arguments}
        )
        while "callbackArgument" in reply:
            result = arguments[0](self.decode_value(reply["callbackArgument"]))
            reply = self.exchange_messages({"callbackResult": result})
        match reply:
            case {"error": error_name, "status": status, "text": text}:
                raise getattr(logvec, error_name)(status, text)
            case {"error": "UnknownOutcomeError"}:
                raise logvec.UnknownOutcomeError(reply["message"])
            case {"error": "TypeError"}:
                raise ValueError(reply["message"])
            case {"error": _}:
                raise OSError(reply["message"])
        return self.decode_value(reply["result"])

    def __getattr__(self, name):
        return lambda *arguments, **options: self.call_method(name, arguments, options)


@contextlib.contextmanager
def open_typescript_constructor():
    require_node()
    with subprocess.Popen(
        ["node", PACKAGE_DIRECTORY / "test" / "adapter.js"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        encoding="utf-8",
    ) as process:
        yield RemoteObject(process, 0, {}).create_client
