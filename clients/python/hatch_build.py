"""Generates the package `trixel.v1` from the protocol's .proto files, whenever a distribution is built.

Run as a script, it brings the copy in `src` up to date, for the tests and the type checker. Git holds no copy.
"""

import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

HERE = Path(__file__).resolve().parent
PROTOCOL = HERE / "../../core/protocol/src/main/protobuf"
PACKAGE = "trixel/v1"


def generate(folder: str, *further_kinds: str) -> Path:
    options = [f"-I{PROTOCOL}", *(f"--{kind}_out={folder}" for kind in ("python", "pyi", *further_kinds))]
    sources = [path.relative_to(PROTOCOL) for path in PROTOCOL.rglob("*.proto")]
    subprocess.run([sys.executable, "-m", "grpc_tools.protoc", *options, *sources], check=True)
    Path(folder, PACKAGE, "__init__.py").touch()
    return Path(folder, PACKAGE)


def generate_in_place() -> None:
    """Replaces each file at once, so that several test workers may do this while others import.

    It adds gRPC's stubs, which the tests' bare client calls.
    """
    target = HERE / "src" / PACKAGE
    target.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(prefix=".", dir=target) as folder:
        fresh = {path.replace(target / path.name) for path in list(generate(folder, "grpc_python").iterdir())}
    for stale in set(target.glob("*.py*")) - fresh:
        stale.unlink(missing_ok=True)


class ProtocolHook(BuildHookInterface[Any]):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        self.scratch = tempfile.TemporaryDirectory()
        if version == "editable":
            generate_in_place()
            return
        # A source distribution has the generated modules, and not the rest of the repository.
        is_unpacked = (HERE / "PKG-INFO").exists()
        modules = HERE / "src" / PACKAGE if is_unpacked else generate(self.scratch.name)
        build_data["force_include"][str(modules)] = PACKAGE if self.target_name == "wheel" else f"src/{PACKAGE}"

    def finalize(self, version: str, build_data: dict[str, Any], artifact_path: str) -> None:
        self.scratch.cleanup()


if __name__ == "__main__":
    generate_in_place()
