file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(quorra_program ${sources})
set_target_properties(quorra_program PROPERTIES OUTPUT_NAME quorra)
target_compile_definitions(quorra_program PRIVATE QUORRA_VERSION="${PROJECT_VERSION}")
target_link_libraries(quorra_program PRIVATE
  CLI11::CLI11
  quorra_study_config
  quorra_api_export
  quorra_cli_node
  quorra_cli_operate
)
install(TARGETS quorra_program)
