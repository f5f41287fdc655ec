quorra_module(quorra_api_client quorra_coordinator quorra_study_sampling quorra_study_mesh quorra_study_config quorra_study_sizing spdlog::spdlog)

# Embeds web/page. Each file's hash is in the source, so that no cache can hold on to an old page.
set(page ${PROJECT_SOURCE_DIR}/web/page)
file(GLOB_RECURSE page_files CONFIGURE_DEPENDS RELATIVE ${page} ${page}/*)
foreach(file IN LISTS page_files)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page}/${file})
  file(MD5 ${page}/${file} hash)
  string(MAKE_C_IDENTIFIER "page_${file}_${hash}" symbol)
  string(APPEND page_symbols "QUORRA_EMBED(${symbol}, \"${page}/${file}\")\n")
  string(APPEND page_entries "      {\"/${file}\", {${symbol}, ${symbol}_end}},\n")
endforeach()
configure_file(page.cpp.in page.cpp @ONLY)
target_sources(quorra_api_service PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/page.cpp)
