#include <gtest/gtest.h>

#include <vector>

#include "platform/base/bytes.h"
#include "platform/base/checksum/widths.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace quorra {
namespace {

// A file or message is checked by another processor than the one that wrote it.
TEST(Checksum, IsTheSameOnEveryWidthOfVector) {
  std::vector<std::byte> bytes(5000);
  for (size_t i = 0; i < bytes.size(); ++i) bytes[i] = std::byte(i * i >> 3);
  for (const size_t size : {0, 7, 240, 241, 1024, 4999}) {
    const std::byte* unaligned = bytes.data() + 1;
    const uint64_t expected = XXH3_64bits_withSeed(unaligned, size, 9);
    EXPECT_EQ(checksum({unaligned, size}, 9), expected);
#if __x86_64__
    if (__builtin_cpu_supports("avx2")) {
      EXPECT_EQ(checksum_on_avx2(unaligned, size, 9), expected);
    }
    if (__builtin_cpu_supports("avx512f")) {
      EXPECT_EQ(checksum_on_avx512(unaligned, size, 9), expected);
    }
#endif
  }
}

}  // namespace
}  // namespace quorra
