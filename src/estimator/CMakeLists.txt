quorra_module(estimator quorra_base fmt::fmt PkgConfig::highway)

# Unrolled, inlined and then instrumented, the kernel takes many minutes to optimise.
if(QUORRA_SANITIZE)
  set_source_files_properties(vector_sketch.cpp PROPERTIES COMPILE_OPTIONS -O0)
endif()
