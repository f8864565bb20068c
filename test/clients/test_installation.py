"""The packages install outside the checkout, and run the examples with only their declared dependencies."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from typescript_adapter import PACKAGE_DIRECTORY, require_node

ROOT = Path(__file__).parents[2]


@pytest.fixture
def run_command(server, admin_key, tmp_path):
    environment = os.environ | {
        "LOGVEC_URL": server.endpoints[0],
        "LOGVEC_TOKEN": admin_key,
        "PYTHONPATH": str(tmp_path / "packages"),
    }
    return lambda *command: subprocess.check_output(
        command, cwd=tmp_path, env=environment, text=True, timeout=300
    )


def test_python_package_is_small_and_complete(run_command, tmp_path):
    # A build leaves files in its source directory.
    ignore = shutil.ignore_patterns("build", "*.egg-info", "__pycache__")
    source = shutil.copytree(
        ROOT / "clients" / "python", tmp_path / "source", ignore=ignore
    )
    constraints = ROOT / "test" / "constraints.txt"
    run_command(
        sys.executable,
        "-m",
        "pip",
        "install",
        "--no-compile",
        "--constraint",
        constraints,
        "--target",
        "packages",
        source,
    )
    paths = list((tmp_path / "packages").rglob("*"))
    assert tmp_path / "packages" / "logvec" / "py.typed" in paths
    assert sum(path.stat().st_size for path in paths) < 60e6
    # -S hides the packages of the test environment.
    output = run_command(sys.executable, "-S", ROOT / "examples" / "logvec_client.py")
    assert output.endswith("recalls: 1\nafter delete: 1\n")
    run_command(
        sys.executable,
        "-S",
        "-c",
        "import logvec; logvec.AsyncClient('http://127.0.0.1')",
    )


def test_typescript_package_is_complete(run_command, tmp_path):
    require_node()
    archive_name = run_command("npm", "pack", "--silent", PACKAGE_DIRECTORY).split()[-1]
    (tmp_path / "package.json").write_text('{"type": "module"}')
    run_command("npm", "install", "--offline", "--no-audit", f"./{archive_name}")
    example_path = shutil.copy(
        ROOT / "examples" / "javascript" / "logvec_client.js", tmp_path
    )
    assert (
        run_command("node", example_path) == "found: printer,drink\nafter delete: 1\n"
    )
    # The declarations need no @types/node.
    typed_path = tmp_path / "typed.ts"
    typed_path.write_text(
        'import { Client } from "logvec";\nconst count: number = await new Client("").countCollections();\n'
    )
    compiler = PACKAGE_DIRECTORY / "node_modules" / ".bin" / "tsc"
    run_command(
        compiler,
        "--strict",
        "--noEmit",
        "--module",
        "nodenext",
        "--target",
        "es2022",
        typed_path,
    )
