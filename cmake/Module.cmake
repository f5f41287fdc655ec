# Adds each folder below `parent` that has a CMakeLists.txt.
function(quorra_add_subdirectories parent)
  file(GLOB lists CONFIGURE_DEPENDS ${parent}/*/CMakeLists.txt ${parent}/*/*/CMakeLists.txt)
  foreach(list IN LISTS lists)
    cmake_path(GET list PARENT_PATH folder)
    add_subdirectory(${folder})
  endforeach()
endfunction()

# quorra_module(dependency...): a static library of this folder's sources, and of its subfolders
# that are not modules themselves. It is named after its path: src/rank/store is quorra_rank_store,
# and its unit tests, if any, are in tests/unit/rank/store.
function(quorra_module)
  file(RELATIVE_PATH path ${PROJECT_SOURCE_DIR} ${CMAKE_CURRENT_SOURCE_DIR})
  string(REGEX REPLACE "^(src|tests)/" "quorra/" path ${path})
  string(REPLACE / _ library ${path})

  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  file(GLOB nested_sources CONFIGURE_DEPENDS */*.cpp)
  foreach(source IN LISTS nested_sources)
    cmake_path(GET source PARENT_PATH folder)
    if(NOT EXISTS ${folder}/CMakeLists.txt)
      list(APPEND sources ${source})
    endif()
  endforeach()

  if(sources)
    add_library(${library} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(${library} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(${library} ${scope} ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(${library} ${scope} ${ARGN})
endfunction()

# quorra_final_rpath(target [folder...]), for every program or library that is installed. CMake
# would otherwise pad its search path with empty entries, each of which means the current folder.
function(quorra_final_rpath target)
  set_target_properties(${target} PROPERTIES BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH_USE_LINK_PATH ON)
  set_property(TARGET ${target} APPEND PROPERTY INSTALL_RPATH ${ARGN})
endfunction()
