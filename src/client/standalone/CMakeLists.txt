# Linked into libquorra.so before all else, so that the solver's process needs only the C library,
# and may hold any other version of OpenSSL or the C++ runtime. Whatever a system offers only as a
# shared library, and these files do not replace, remains a dependency.
add_library(quorra_client_standalone INTERFACE)
if(QUORRA_SANITIZE)
  return()  # the sanitizers' runtimes need the shared C++ runtime
endif()

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
target_sources(quorra_client_standalone INTERFACE ${sources})

include(CheckLinkerFlag)
check_linker_flag(CXX "-static-libstdc++;-static-libgcc" QUORRA_STATIC_RUNTIME)
if(QUORRA_STATIC_RUNTIME AND NOT QUORRA_SANITIZE)  # which must see the runtime's own locks
  target_link_options(quorra_client_standalone INTERFACE -static-libstdc++ -static-libgcc)
endif()
# OpenSSL leaves handlers for the end of each thread, so the library must never be unloaded.
target_link_options(quorra_client_standalone INTERFACE LINKER:-z,nodelete)
