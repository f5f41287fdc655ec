# Nothing else needs the library that was rejected. To repeat this, install libcpp-httplib-dev.
pkg_check_modules(httplib QUIET IMPORTED_TARGET cpp-httplib)
if(httplib_FOUND)
  add_executable(experiment-threaded-http main.cpp)
  target_link_libraries(experiment-threaded-http PRIVATE quorra_platform_http PkgConfig::httplib)
endif()
