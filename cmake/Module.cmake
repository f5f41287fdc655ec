# Adds each folder below `parent` that has a CMakeLists.txt.
function(quorra_add_subdirectories parent)
  file(GLOB lists CONFIGURE_DEPENDS ${parent}/*/CMakeLists.txt)
  foreach(list IN LISTS lists)
    cmake_path(GET list PARENT_PATH folder)
    add_subdirectory(${folder})
  endforeach()
endfunction()

# quorra_module(name dependency...): the static library quorra_<name>, of this folder's sources.
# Its unit tests, if any, are the files in tests/unit/<name>/.
function(quorra_module name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  if(sources)
    add_library(quorra_${name} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(quorra_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(quorra_${name} ${scope} ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(quorra_${name} ${scope} ${ARGN})
endfunction()
