#define XXH_INLINE_ALL
#include <xxhash.h>

#include "platform/base/checksum/widths.h"

uint64_t quorra::platform::checksum_on_avx512(const void* bytes, size_t size, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes, size, seed);
}
