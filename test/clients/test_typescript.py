"""What is specific to the TypeScript client."""

import os
import re
import subprocess

import logvec
import pytest
from typescript_adapter import PACKAGE_DIRECTORY, convert_to_camel_case, require_node


def test_node_tests_pass(server, admin_key):
    require_node()
    environment = {"LOGVEC_URL": server.endpoints[0], "LOGVEC_TOKEN": admin_key}
    command = ["node", PACKAGE_DIRECTORY / "test" / "client.test.js"]
    subprocess.run(command, env=os.environ | environment, timeout=120, check=True)


@pytest.mark.parametrize(
    ("python_type", "module"),
    [
        (logvec.Client, "client"),
        (logvec.CollectionClient, "collection"),
        (logvec.BlockingTransaction, "transaction"),
    ],
)
def test_classes_have_the_methods_of_python(python_type, module):
    require_node()
    declarations = (PACKAGE_DIRECTORY / "dist" / f"{module}.d.ts").read_text()
    methods = set(re.findall(r"^    (\w+)[(<]", declarations, re.MULTILINE)) - {
        "constructor"
    }
    assert methods == {
        convert_to_camel_case(name)
        for name in dir(python_type)
        if not name.startswith("_") and callable(getattr(python_type, name))
    }
