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
add_test(NAME sim.scenarios COMMAND scenarios_test)
