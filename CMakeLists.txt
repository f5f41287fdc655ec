cmake_minimum_required(VERSION 3.25)

# The version has one source: the macros in the solver's header.
file(STRINGS include/quorra/quorra.h version REGEX "^#define QUORRA_VERSION_[A-Z]+ [0-9]+$")
string(REGEX MATCHALL "[0-9]+" version "${version}")
list(JOIN version . version)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS include/quorra/quorra.h)
project(Quorra VERSION ${version} LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)

# Thin archives name their objects, and do not copy them. No archive is installed.
set(CMAKE_CXX_ARCHIVE_CREATE "<CMAKE_AR> qcT <TARGET> <LINK_FLAGS> <OBJECTS>")
set(CMAKE_CXX_ARCHIVE_APPEND "<CMAKE_AR> qT <TARGET> <LINK_FLAGS> <OBJECTS>")

include(CMakeDependentOption)
# Builds without the servers' dependencies; the time saved was not measured. Off because there is
# then no `quorra` program. Turn it on where a solver's system is too old for the bundle's library.
# See journal/installing.md.
option(QUORRA_LIBRARY_ONLY "Build only the solver's library, which has few dependencies" OFF)
cmake_dependent_option(QUORRA_TESTS "Build the tests and benchmarks" ON
                       "NOT QUORRA_LIBRARY_ONLY" OFF)
# Finds memory errors and races. Off because it makes a simulated seed many times slower. Turn it
# on, by the presets asan and tsan, after changing threads or ownership. See journal/simulation.md.
set(QUORRA_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined")

include(GNUInstallDirs)
include(cmake/Dependencies.cmake)
include(cmake/Module.cmake)

# Replay must give the same bits on every processor, so no fused multiply-adds.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -ffp-contract=off)
if(QUORRA_SANITIZE)
  add_compile_options(-fsanitize=${QUORRA_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${QUORRA_SANITIZE})
endif()

if(QUORRA_LIBRARY_ONLY)
  # Of the rest, the library uses only the headers.
  set(sources moments/regression.cpp kept_series.cpp binned/encoder.cpp binned/parts.cpp
              binned/scale.cpp binned/strip_codes.cpp)
  list(TRANSFORM sources PREPEND src/estimator/)
  add_library(quorra_estimator STATIC ${sources})
  target_link_libraries(quorra_estimator PUBLIC quorra_platform_base fmt::fmt PkgConfig::hwy)
  foreach(module platform/base platform/env platform/os study study/directory study/sampling
          protocol/ledger protocol/wire client client/standalone client/transport)
    add_subdirectory(src/${module})
  endforeach()
else()
  quorra_add_subdirectories(src)
endif()
quorra_add_subdirectories(bindings)
include(cmake/Package.cmake)
if(QUORRA_TESTS)
  enable_testing()
  quorra_add_subdirectories(tests)
  quorra_add_subdirectories(tools)
  # Only `scripts/build experiments` builds these, and scripts/test, so that they keep compiling.
  add_subdirectory(experiments EXCLUDE_FROM_ALL)
endif()
include(cmake/Batches.cmake)
