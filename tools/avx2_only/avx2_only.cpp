// With this library in LD_PRELOAD, Quorra's vector code runs as on a processor without AVX-512.
#include <hwy/targets.h>

namespace {

// Highway gives the better instruction sets the lower bits.
[[gnu::constructor]] void disable_wider_targets() { hwy::DisableTargets(HWY_AVX2 - 1); }

}  // namespace
