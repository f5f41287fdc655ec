find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)

# What the solver's library needs.
find_package(Boost 1.74 REQUIRED)
find_package(fmt REQUIRED)
find_package(OpenSSL 3 REQUIRED)
pkg_check_modules(hwy REQUIRED IMPORTED_TARGET libhwy)
find_path(QUORRA_XXHASH_HEADERS xxhash.h REQUIRED)

# OpenSSL, as archives in a target that has the property QUORRA_STATIC_OPENSSL, if there are any.
# The program must share its copy with libcurl.
add_library(quorra_openssl INTERFACE)
target_include_directories(quorra_openssl SYSTEM INTERFACE ${OPENSSL_INCLUDE_DIR})
cmake_path(REPLACE_EXTENSION OPENSSL_SSL_LIBRARY .a OUTPUT_VARIABLE ssl_archive)
cmake_path(REPLACE_EXTENSION OPENSSL_CRYPTO_LIBRARY .a OUTPUT_VARIABLE crypto_archive)
if(EXISTS ${ssl_archive} AND EXISTS ${crypto_archive} AND NOT QUORRA_SANITIZE)
  set(static $<BOOL:$<TARGET_PROPERTY:QUORRA_STATIC_OPENSSL>>)
  target_link_libraries(quorra_openssl INTERFACE $<${static}:${ssl_archive}>
                        $<${static}:${crypto_archive}> $<${static}:${CMAKE_DL_LIBS}>
                        $<$<NOT:${static}>:OpenSSL::SSL>)
else()
  target_link_libraries(quorra_openssl INTERFACE OpenSSL::SSL)
endif()

if(NOT QUORRA_LIBRARY_ONLY)
  find_package(CLI11 REQUIRED)
  find_package(CURL 7.87 REQUIRED)
  find_package(nlohmann_json REQUIRED)
  find_package(spdlog REQUIRED)
  find_package(tomlplusplus REQUIRED)
endif()
if(QUORRA_TESTS)
  find_package(GTest REQUIRED)
endif()
