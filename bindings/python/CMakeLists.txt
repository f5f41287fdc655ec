# Leaves the package importable from build/python, with its own copy of libquorra.
set(package ${PROJECT_BINARY_DIR}/python/quorra)
file(GLOB sources CONFIGURE_DEPENDS quorra/*.py quorra/py.typed)
file(GLOB feed CONFIGURE_DEPENDS quorra/feed/*.py)
add_custom_command(
  OUTPUT ${package}/libquorra.so
  COMMAND ${CMAKE_COMMAND} -E rm -rf ${package}
  COMMAND ${CMAKE_COMMAND} -E make_directory ${package}/feed
  COMMAND ${CMAKE_COMMAND} -E copy ${feed} ${package}/feed
  COMMAND ${CMAKE_COMMAND} -E copy ${sources} ${package}
  COMMAND ${CMAKE_COMMAND} -E copy $<TARGET_FILE:quorra_shared> ${package}/libquorra.so
  DEPENDS ${sources} ${feed} quorra_shared
  COMMENT "Assembling the Python package")
add_custom_target(quorra_python ALL DEPENDS ${package}/libquorra.so)

set(QUORRA_INSTALL_PYTHONDIR lib/python3/dist-packages CACHE STRING "Where the Python package goes")
install(DIRECTORY ${package} DESTINATION ${QUORRA_INSTALL_PYTHONDIR} PATTERN __pycache__ EXCLUDE)
