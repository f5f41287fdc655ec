# One test program for each folder: tests/unit/rank/store tests src/rank/store.
file(GLOB_RECURSE all_sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cpp)
list(TRANSFORM all_sources REPLACE "/[^/]*$" "" OUTPUT_VARIABLE folders)
list(REMOVE_DUPLICATES folders)
foreach(folder IN LISTS folders)
  set(sources ${all_sources})
  list(FILTER sources INCLUDE REGEX "^${folder}/[^/]*$")
  string(REPLACE / _ name ${folder})
  set(library quorra_${name})
  if(NOT TARGET ${library})  # the folder is part of its parent's module
    string(REGEX REPLACE "/.*" "" parent ${folder})
    set(library quorra_${parent})
  endif()
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${library} GTest::gmock_main
                        $<TARGET_NAME_IF_EXISTS:quorra_simulated>)
  add_test(NAME unit.${name} COMMAND ${name}_test)
endforeach()
target_link_libraries(client_test PRIVATE quorra_scenario)  # for its ranks that are threads
# Only this file gets an absolute path, which keeps the compiler's cache from serving other checkouts.
set_source_files_properties(estimator/forged_checkpoint_test.cpp PROPERTIES
                            COMPILE_DEFINITIONS QUORRA_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
