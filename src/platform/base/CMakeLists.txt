quorra_module(fmt::fmt Threads::Threads)
target_include_directories(quorra_platform_base SYSTEM PRIVATE ${QUORRA_XXHASH_HEADERS})
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(checksum/avx2.cpp PROPERTIES COMPILE_OPTIONS -mavx2)
  set_source_files_properties(checksum/avx512.cpp PROPERTIES COMPILE_OPTIONS
                              "-mavx512f;-Wno-uninitialized")
endif()
