quorra_module(quorra_client_transport quorra_study_directory quorra_platform_os PkgConfig::hwy)
target_include_directories(quorra_client PUBLIC ${PROJECT_SOURCE_DIR}/include)

# libquorra.so: the same code, showing only the functions of quorra.h.
add_library(quorra_shared SHARED c_api.cpp)
add_library(Quorra::quorra ALIAS quorra_shared)
target_link_libraries(quorra_shared PRIVATE quorra_client quorra_client_standalone)
target_include_directories(quorra_shared INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
# It is never unloaded, since a run's thread may still be in its code.
target_link_options(quorra_shared PRIVATE LINKER:--no-undefined,--as-needed,-z,nodelete
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(quorra_shared PROPERTIES OUTPUT_NAME quorra EXPORT_NAME quorra
                      VERSION ${PROJECT_VERSION} SOVERSION 0 QUORRA_STATIC_OPENSSL ON)
quorra_final_rpath(quorra_shared)

# Their loops become vector code only with these, and run where nothing traps (journal/fields.md).
set_source_files_properties(derived.cpp workings.cpp PROPERTIES COMPILE_OPTIONS "-O3;-fno-trapping-math")
