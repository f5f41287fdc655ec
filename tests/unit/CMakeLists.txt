# One test program for each module: tests/unit/<module>/ tests src/<module>/.
file(GLOB all_sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*.cpp)
list(TRANSFORM all_sources REPLACE "/.*" "" OUTPUT_VARIABLE modules)
list(REMOVE_DUPLICATES modules)
foreach(module IN LISTS modules)
  set(sources ${all_sources})
  list(FILTER sources INCLUDE REGEX "^${module}/")
  add_executable(${module}_test ${sources})
  target_include_directories(${module}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${module}_test PRIVATE QUORRA_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${module}_test PRIVATE quorra_${module} GTest::gmock_main
                        $<TARGET_NAME_IF_EXISTS:quorra_simulated>)
  add_test(NAME unit.${module} COMMAND ${module}_test)
endforeach()
target_link_libraries(solver_test PRIVATE quorra_scenario)  # for its ranks that are threads
