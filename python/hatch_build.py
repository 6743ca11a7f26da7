"""Compiles the granary program into the package, which makes the wheel one for this kind of machine."""

import os
import platform
import shutil
import subprocess
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class CompileProgram(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        checkout = Path(self.root).parent
        if platform.system() != "Linux":
            raise RuntimeError("The granary package runs only on Linux.")
        if not (checkout / "go.mod").exists() or not shutil.which("go"):
            raise RuntimeError("Building the granary package needs Go and a whole checkout. Installing a wheel of it needs neither.")
        subprocess.run(
            ["go", "build", "-trimpath", f"-ldflags=-s -X main.version={self.metadata.version}", "-o", "python/src/granary/bin/granary", "./cmd/granary"],
            cwd=checkout,
            env=os.environ | {"CGO_ENABLED": "0"},
            check=True,
        )
        # The program is static, so any C library will do.
        machine = platform.machine()
        build_data.update(pure_python=False, tag=f"py3-none-manylinux2014_{machine}.musllinux_1_1_{machine}")
