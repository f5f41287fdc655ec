add_library(quorra_ensemble STATIC ensemble.cpp)
target_include_directories(quorra_ensemble PUBLIC ${PROJECT_SOURCE_DIR}/tools)
# None of these changes a result; they let the compiler vectorise square roots and selections.
target_compile_options(quorra_ensemble PRIVATE -O3 -fno-math-errno -fno-trapping-math)

add_library(quorra_synthetic SHARED ensemble_abi.cpp)
target_link_libraries(quorra_synthetic PRIVATE quorra_ensemble)
