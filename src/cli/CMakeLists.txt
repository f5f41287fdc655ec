file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(quorra_program ${sources})
set_target_properties(quorra_program PROPERTIES OUTPUT_NAME quorra)
target_include_directories(quorra_program PRIVATE ${PROJECT_SOURCE_DIR}/include)  # for the version
target_link_libraries(quorra_program PRIVATE
  CLI11::CLI11
  quorra_study_config
  quorra_api_export
  quorra_cli_node
  quorra_cli_start
)
quorra_final_rpath(quorra_program)
install(TARGETS quorra_program)
