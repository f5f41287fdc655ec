file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/main.cpp$")
add_library(quorra_sim STATIC ${sources})
target_link_libraries(quorra_sim PUBLIC quorra_simulated quorra_client quorra_coordinator quorra_rank
                      spdlog::spdlog)

add_executable(quorra-sim main.cpp)
target_link_libraries(quorra-sim PRIVATE quorra_sim CLI11::CLI11)

file(GLOB scenarios CONFIGURE_DEPENDS scenarios/*.cpp)
add_executable(scenarios_test ${scenarios})
target_link_libraries(scenarios_test PRIVATE quorra_sim GTest::gmock_main)
# Together they take minutes, so GoogleTest deals them out among 16 processes.
foreach(shard RANGE 15)
  add_test(NAME sim.scenarios.${shard} COMMAND scenarios_test)
  set_tests_properties(sim.scenarios.${shard} PROPERTIES
                       ENVIRONMENT "GTEST_TOTAL_SHARDS=16;GTEST_SHARD_INDEX=${shard}")
endforeach()

foreach(first RANGE 1 2400 200)
  add_test(NAME sim.seeds.${first} COMMAND quorra-sim --seed ${first} --count 200)
endforeach()
add_test(NAME sim.moments COMMAND quorra-sim --moments --count 100)
add_test(NAME sim.hosts COMMAND quorra-sim --hosts --count 200)
add_test(NAME sim.many_hosts COMMAND quorra-sim --many-hosts --count 50)
add_test(NAME sim.restless COMMAND quorra-sim --restless --count 200)
add_test(NAME sim.edits COMMAND quorra-sim --edits --count 200)
add_test(NAME sim.kept_values COMMAND quorra-sim --keep-values --count 200)
add_test(NAME sim.weighted_moments COMMAND quorra-sim --keep-values --moments --count 60)
add_test(NAME sim.binned COMMAND quorra-sim --binned --count 200)
add_test(NAME sim.binned_beside_kept COMMAND quorra-sim --binned --keep-values --seed 201 --count 100)
add_test(NAME sim.binned_moments COMMAND quorra-sim --binned --moments --seed 301 --count 50)
add_test(NAME sim.lies COMMAND quorra-sim --lies --seed 401 --count 200)
add_test(NAME sim.footprints COMMAND quorra-sim --footprints --seed 351 --count 50)
add_test(NAME sim.records_beside_a_bad_block COMMAND quorra-sim --seed 3121)
add_test(NAME sim.equal_changes_in_other_bins COMMAND quorra-sim --seed 14588)
add_test(NAME sim.drained_keeper_misreads COMMAND quorra-sim --binned --scenarios --moments
                                                  --seed 71501187)
add_test(NAME sim.replay COMMAND quorra-sim --count 50 --twice)
