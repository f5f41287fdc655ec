"""Builds libquorra from the surrounding clone, and puts it inside the package."""

import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

CLONE = Path(__file__).resolve().parents[2]
HEADER = (CLONE / "include" / "quorra" / "quorra.h").read_text()


class BuildLibrary(build_ext):
    def get_ext_filename(self, name: str) -> str:
        return name.replace(".", os.sep) + ".so"  # ctypes loads it, so it suits any Python

    def build_extension(self, extension: Extension) -> None:
        with tempfile.TemporaryDirectory() as build:
            options = ["-DCMAKE_BUILD_TYPE=Release", "-DQUORRA_TESTS=OFF"]
            subprocess.run(["cmake", "-S", CLONE, "-B", build, *options], check=True)
            jobs = str(min(8, os.cpu_count() or 1))
            subprocess.run(
                ["cmake", "--build", build, "-t", "quorra_shared", "-j", jobs], check=True
            )
            destination = Path(self.get_ext_fullpath(extension.name))
            destination.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(Path(build, "lib", "libquorra.so"), destination)


setup(
    version=".".join(re.findall(r"#define QUORRA_VERSION_\w+ (\d+)", HEADER)),
    ext_modules=[Extension("quorra.libquorra", sources=[])],
    cmdclass={"build_ext": BuildLibrary},
)
