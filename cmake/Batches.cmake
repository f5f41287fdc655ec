# Compiles several sources as one (a unity build), since most of a file's time goes on its headers.
# journal/build-time.md has the figures.
#
# If the compiler reports a redefinition, two files of one batch have used the same name in their
# anonymous namespaces. Rename one, or begin a new batch between the two files.

# quorra_batches(target [first...]): the target's sources are sorted by name, and each `first`
# begins a new batch. So a new file changes only the batch into which its name falls. A file that
# has options of its own is compiled alone.
#
# CMake's UNITY_BUILD includes each file by its absolute path, which reaches the object through
# __FILE__, so that ccache could not serve another checkout.
function(quorra_batches target)
  if(NOT TARGET ${target})
    return()  # it is not part of this kind of build
  endif()
  get_target_property(folder ${target} SOURCE_DIR)
  get_target_property(binary_folder ${target} BINARY_DIR)
  get_target_property(sources ${target} SOURCES)
  set(alone)
  set(batches)
  list(SORT sources)
  foreach(source IN LISTS sources)
    cmake_path(ABSOLUTE_PATH source BASE_DIRECTORY ${folder})
    get_source_file_property(options ${source} TARGET_DIRECTORY ${target} COMPILE_OPTIONS)
    get_source_file_property(macros ${source} TARGET_DIRECTORY ${target} COMPILE_DEFINITIONS)
    cmake_path(IS_PREFIX folder ${source} is_written)
    if(options OR macros OR NOT is_written)
      list(APPEND alone ${source})
      continue()
    endif()

    file(RELATIVE_PATH path ${PROJECT_SOURCE_DIR} ${source})
    string(REGEX REPLACE "^[a-z]+/(.*)" "\\1" path ${path})  # as it is found below src or tests
    set(batch first)
    cmake_path(GET source STEM name)
    foreach(first IN LISTS ARGN)
      if(name STRGREATER_EQUAL first)
        set(batch from_${first})
      endif()
    endforeach()
    list(APPEND batches ${batch})
    string(APPEND text_of_${batch} "#include \"${path}\"\n")
  endforeach()

  list(REMOVE_DUPLICATES batches)
  set_property(TARGET ${target} PROPERTY SOURCES ${alone})
  foreach(batch IN LISTS batches)
    set(file ${binary_folder}/${target}.${batch}.batch.cpp)
    file(CONFIGURE OUTPUT ${file} CONTENT "${text_of_${batch}}")
    target_sources(${target} PRIVATE ${file})
  endforeach()
  # GCC takes an included source for a header, in which anonymous types would be a mistake.
  target_compile_options(${target} PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
endfunction()

# Three kinds of module are not listed. The solver's library must link only the files that it uses.
# tests/sim/test_planted_bugs.py replaces single files of rank, coordinator and protocol. And the
# estimator's files take their time for their own code, not for their headers.
quorra_batches(quorra_api_client)
quorra_batches(quorra_api_export blocks export file_seal netcdf_writer summary)
quorra_batches(quorra_api_service definition_routes layers route_context status_routes)
quorra_batches(quorra_cli_node follower)
quorra_batches(quorra_cli_operate given_file original stopping supervisors turn)
quorra_batches(quorra_cli_report)
quorra_batches(quorra_cli_start one_host)
quorra_batches(quorra_cluster_custody)
quorra_batches(quorra_cluster_etcd)
quorra_batches(quorra_cluster_roster)
quorra_batches(quorra_cluster_supervisor)
quorra_batches(quorra_launcher doorbell hints launcher_blame launcher_endings node_pool peers stops)
quorra_batches(quorra_program invite plan server)
quorra_batches(quorra_study_config field_keys resumed_study)

quorra_batches(quorra_sim editor right_answer)
quorra_batches(quorra_simulated)
quorra_batches(scenarios_test commit_test kept_values_test recovery_test spill_test)
quorra_batches(launcher_test packing_test)
quorra_batches(platform_os_test network_test)
quorra_batches(study_config_test revision_test)
quorra_batches(study_test state_memory_test)
foreach(folder api_client api_service client client_transport cluster_etcd cluster_roster
        coordinator_placement platform_env protocol_ledger protocol_wire study_sampling
        study_sizing)
  quorra_batches(${folder}_test)
endforeach()
