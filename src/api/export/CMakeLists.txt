pkg_check_modules(netcdf REQUIRED IMPORTED_TARGET netcdf)
pkg_check_modules(hdf5 REQUIRED IMPORTED_TARGET hdf5)
pkg_check_modules(deflate REQUIRED IMPORTED_TARGET libdeflate)
pkg_check_modules(sqlite REQUIRED IMPORTED_TARGET sqlite3>=3.36)
quorra_module(quorra_api_reader quorra_study_config quorra_study_mesh PkgConfig::netcdf PkgConfig::hdf5
              PkgConfig::deflate PkgConfig::sqlite)
