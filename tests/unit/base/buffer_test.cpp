#include <gtest/gtest.h>

#include <algorithm>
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
  void SetUp() override { set_buffer_ceiling(SIZE_MAX); }
};

TEST_F(BufferPool, ReusesASomewhatLargerBufferButNotAMuchLargerOne) {
  const Buffer rest = Buffer::allocate(16 * kMegabyte);  // which earns the pool some slack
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

// Leaves a hundred megabytes idle, and counts how many survive a request that none of them fits.
int survivors_of_a_large_request() {
  const Buffer rest = Buffer::allocate(1024 * kMegabyte);  // never touched
  std::vector<Buffer> small(100);
  for (Buffer& buffer : small) *(buffer = Buffer::allocate(kMegabyte)).data() = kMark;
  std::ranges::fill(small, Buffer());
  const Buffer large = Buffer::allocate(100 * kMegabyte);
  int survivors = 0;
  for (Buffer& buffer : small) survivors += *(buffer = Buffer::allocate(kMegabyte)).data() == kMark;
  return survivors;
}

TEST_F(BufferPool, GivesUpItsSlackToStayUnderTheCeiling) {
  EXPECT_EQ(survivors_of_a_large_request(), 100);
  set_buffer_ceiling(1164 * kMegabyte);
  EXPECT_EQ(survivors_of_a_large_request(), 40);
}

}  // namespace
}  // namespace quorra
