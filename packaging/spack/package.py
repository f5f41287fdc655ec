"""A Spack recipe. UNTRIED: Spack has never read it. See docs/guide/install.md."""

from spack.package import CMakePackage, conflicts, depends_on, extends, variant, version, when


class Quorra(CMakePackage):
    """Per-cell percentile maps of simulation ensembles, without storing the runs."""

    version("develop")  # there is no public archive yet: use `spack dev-build` in a clone

    variant("servers", default=True, description="The quorra program, besides the solver's library")

    depends_on("c", type="build")
    depends_on("cxx", type="build")
    depends_on("cmake@3.25:", type="build")
    depends_on("pkgconfig", type="build")
    conflicts("%gcc@:11", msg="Quorra has been built only with GCC 12 and later")

    depends_on("boost@1.74:")
    depends_on("fmt@9")
    depends_on("highway@1.0.3:")
    depends_on("openssl@3:")
    depends_on("xxhash@0.8:")
    extends("python")
    depends_on("python@3.10:", type=("build", "run"))
    depends_on("py-numpy", type="run")

    with when("+servers"):
        depends_on("cli11")
        depends_on("curl@7.87: tls=openssl")
        depends_on("hdf5")
        depends_on("netcdf-c")
        depends_on("nlohmann-json")
        depends_on("proj@8:")
        depends_on("pugixml")
        depends_on("spdlog")
        depends_on("tomlplusplus")
        depends_on("zlib-api")
        depends_on("etcd@3.4:", type="run")
        depends_on("py-netcdf4", type="run")
        depends_on("py-xarray", type="run")

    def cmake_args(self):
        return [
            self.define("QUORRA_TESTS", False),
            self.define("QUORRA_LIBRARY_ONLY", self.spec.satisfies("~servers")),
            self.define("QUORRA_INSTALL_PYTHONDIR", self.spec["python"].package.platlib),
        ]
