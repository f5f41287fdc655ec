quorra_module(quorra_platform_base fmt::fmt PkgConfig::hwy)

# The kernel's scalar loops are scalar on purpose: see look_up() in kernel/pack-inl.h.
set(kernel_options -fno-tree-vectorize)
# Unrolled, inlined and then instrumented, the kernel takes many minutes to optimise.
if(QUORRA_SANITIZE OR CMAKE_CXX_FLAGS_RELEASE MATCHES "-fcoverage-mapping")
  list(APPEND kernel_options -O0)
endif()
set_source_files_properties(vector_sketch.cpp PROPERTIES COMPILE_OPTIONS "${kernel_options}")

# Its loops are written to be vectorised, which fails if GCC unrolls them first. No option here
# changes a bit of any result.
set(stated_options -O3 -fno-trapping-math --param=max-completely-peel-times=4
                   -Wno-unused-command-line-argument)
if(kernel_options MATCHES "-O0")
  set(stated_options -O0)
endif()
set_source_files_properties(old_formats/slotted.cpp PROPERTIES COMPILE_OPTIONS "${stated_options}")
set_source_files_properties(packed/sketch.cpp PROPERTIES COMPILE_OPTIONS "${stated_options}")
set_source_files_properties(moments/moments.cpp PROPERTIES COMPILE_OPTIONS "${stated_options}")

# Their loops over a block's vectors must be unrolled, so that those stay in registers.
if(NOT kernel_options MATCHES "-O0")
  set_source_files_properties(binned/counter.cpp binned/encoder.cpp binned/products.cpp PROPERTIES COMPILE_OPTIONS -O3)
endif()
