#include <gtest/gtest.h>

#include <utility>

#include "base/bytes.h"

namespace quorra {
namespace {

constexpr size_t kMegabyte = 1 << 20;
constexpr std::byte kMark{0x5a};

// Fresh pages are zero, so a mark shows that memory has been reused.
bool was_reused(size_t size) {
  return std::exchange(*Buffer::allocate(size).data(), kMark) == kMark;
}

class BufferPool : public testing::Test {
  void SetUp() override {
    limit_idle_buffers(0);
    limit_idle_buffers(SIZE_MAX);
  }
};

TEST_F(BufferPool, ReusesASomewhatLargerBufferButNotAMuchLargerOne) {
  EXPECT_FALSE(was_reused(4 * kMegabyte));
  EXPECT_TRUE(was_reused(3 * kMegabyte));
  EXPECT_FALSE(was_reused(kMegabyte));
}

TEST_F(BufferPool, KeepsTheBuffersInSteadyUseWhileOddSizesComeAndGo) {
  EXPECT_FALSE(was_reused(kMegabyte / 4));
  for (size_t size = 8 * kMegabyte; size < 64 * kMegabyte; size += size / 4) {
    EXPECT_FALSE(was_reused(size));
    EXPECT_TRUE(was_reused(kMegabyte / 4));
  }
}

}  // namespace
}  // namespace quorra
