# The scalar estimator as a shared library, for tests/support/reference.py.
add_library(quorra_reference SHARED reference_abi.cpp)
target_link_libraries(quorra_reference PRIVATE quorra_estimator)
