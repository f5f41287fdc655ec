# Installs libquorra, its headers, and the files that find_package and pkg-config read. The
# installed tree may be moved.
include(CMakePackageConfigHelpers)
set(config_folder ${CMAKE_INSTALL_LIBDIR}/cmake/Quorra)
set(pkgconfig_folder ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

install(TARGETS quorra_shared EXPORT QuorraTargets INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/quorra TYPE INCLUDE)
install(EXPORT QuorraTargets NAMESPACE Quorra:: DESTINATION ${config_folder})

configure_package_config_file(cmake/package/QuorraConfig.cmake.in package/QuorraConfig.cmake
                              INSTALL_DESTINATION ${config_folder} PATH_VARS CMAKE_INSTALL_DATADIR)
write_basic_package_version_file(package/QuorraConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/package/QuorraConfig.cmake
        ${PROJECT_BINARY_DIR}/package/QuorraConfigVersion.cmake DESTINATION ${config_folder})

file(RELATIVE_PATH prefix_from_pkgconfig /prefix/${pkgconfig_folder} /prefix)
configure_file(cmake/package/quorra.pc.in package/quorra.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/package/quorra.pc DESTINATION ${pkgconfig_folder})
