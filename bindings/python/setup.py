"""Builds Quorra from the surrounding clone, and puts the library and the program in the package."""

import os
import platform
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext
from wheel.bdist_wheel import bdist_wheel

CLONE = Path(__file__).resolve().parents[2]
HEADER = (CLONE / "include" / "quorra" / "quorra.h").read_text()


def built() -> Path:
    """The folder that QUORRA_BUILD names, as it is, or else the clone's, brought up to date."""
    if "QUORRA_BUILD" in os.environ:
        return Path(os.environ["QUORRA_BUILD"])
    if not (CLONE / "build" / "build.ninja").exists():
        without_ccache = "-DCMAKE_CXX_COMPILER_LAUNCHER="
        configure = ["cmake", "--preset", "release", "--fresh", without_ccache]
        subprocess.run(configure, cwd=CLONE, check=True)
    jobs = str(min(8, os.cpu_count() or 1))  # the largest files take 1 GB each to compile
    targets = "quorra_program", "quorra_python", "quorra-synthetic-host"
    subprocess.run(["ninja", "-C", CLONE / "build", "-j", jobs, *targets], check=True)
    return CLONE / "build"


class BuildBundle(build_ext):
    def get_ext_filename(self, name: str) -> str:
        return name.replace(".", os.sep) + ".so"

    def build_extension(self, extension: Extension) -> None:
        library = Path(self.get_ext_fullpath(extension.name))
        bundle = library.with_name("bundle")
        shutil.rmtree(bundle, ignore_errors=True)
        with tempfile.TemporaryDirectory() as whole:
            subprocess.run([CLONE / "scripts" / "bundle", whole, built()], check=True)
            # A wheel cannot hold links, and what a compiler needs is in the archive.
            # The bundle keeps its own Python package, for a QUORRA_PYTHON of another environment.
            for folder in "bin", "libexec", "share", "lib/python3":
                shutil.copytree(Path(whole, folder), bundle / folder)
            for copy in library, bundle / "lib" / "libquorra.so.0":
                shutil.copy(Path(whole, "lib", "libquorra.so"), copy)


class WheelForAnyPython(bdist_wheel):
    def get_tag(self) -> tuple[str, str, str]:
        # The library is loaded through ctypes, and needs only glibc.
        return "py3", "none", f"manylinux_2_34_{platform.machine()}"


setup(
    name="quorra",
    description="Per-cell percentile maps of simulation ensembles, without storing the runs",
    python_requires=">=3.10",
    install_requires=["numpy"],
    extras_require={
        "feed": ["h5py", "meshio", "netCDF4", "tqdm", "vtk"],
        "mpi": ["mpi4py"],
        "read": ["netCDF4", "xarray"],
    },
    entry_points={
        "console_scripts": [
            "quorra = quorra._command:main",
            "quorra-synthetic-host = quorra._command:synthetic_host",
        ]
    },
    packages=["quorra", "quorra.feed"],
    package_dir={"quorra": os.path.relpath(CLONE / "bindings" / "python" / "quorra")},
    package_data={"quorra": ["py.typed"]},
    version=".".join(re.findall(r"#define QUORRA_VERSION_\w+ (\d+)", HEADER)),
    ext_modules=[Extension("quorra.libquorra", sources=[])],
    cmdclass={"build_ext": BuildBundle, "bdist_wheel": WheelForAnyPython},
)
