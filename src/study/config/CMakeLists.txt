pkg_check_modules(proj REQUIRED IMPORTED_TARGET proj)
quorra_module(quorra_study quorra_study_directory quorra_study_mesh tomlplusplus::tomlplusplus PkgConfig::proj)
