#define XXH_INLINE_ALL
#include <xxhash.h>

#include "platform/base/bytes.h"
#include "platform/base/checksum/widths.h"

namespace quorra::inline platform {

uint64_t checksum(ByteView bytes, uint64_t seed) {
#if __x86_64__
  if (__builtin_cpu_supports("avx512f"))
    return checksum_on_avx512(bytes.data(), bytes.size(), seed);
  if (__builtin_cpu_supports("avx2")) return checksum_on_avx2(bytes.data(), bytes.size(), seed);
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace quorra::inline platform
