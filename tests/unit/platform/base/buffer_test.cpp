#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>
#include <set>
#include <utility>

#include "platform/base/bytes.h"

namespace quorra::inline platform {
namespace {

constexpr size_t kMegabyte = 1 << 20;
constexpr std::byte kMark{0x5a};

// Fresh pages are zero, so marks show how much memory has been reused.
size_t count_marks_and_mark(const Buffer& buffer) {
  size_t marks = 0;
  for (size_t offset = 0; offset < buffer.size(); offset += kMegabyte) {
    marks += std::exchange(buffer.data()[offset], kMark) == kMark;
  }
  return marks;
}

class BufferPool : public testing::Test {
  void SetUp() override { set_buffer_ceiling(SIZE_MAX); }
};

TEST_F(BufferPool, CutsSmallBuffersFromALargeOneAndJoinsThemAgain) {
  EXPECT_EQ(count_marks_and_mark(Buffer::allocate(8 * kMegabyte)), 0);
  std::vector<Buffer> small(8);
  for (Buffer& buffer : small) {
    EXPECT_EQ(count_marks_and_mark(buffer = Buffer::allocate(kMegabyte)), 1);
  }
  for (size_t index : {1, 5, 0, 7, 3, 2, 6, 4}) small[index] = {};
  EXPECT_EQ(count_marks_and_mark(Buffer::allocate(8 * kMegabyte)), 8);
}

// Any pages will do for the steady buffer, as long as none of them is fresh.
TEST_F(BufferPool, KeepsTheBuffersInSteadyUseWhileOddSizesComeAndGo) {
  const auto was_reused = [](const Buffer& buffer) {
    const bool marked = std::ranges::count(buffer.view(), kMark) == std::ssize(buffer.view());
    std::fill_n(buffer.data(), buffer.size(), kMark);
    return marked;
  };
  const size_t steady = kMegabyte / 4;
  EXPECT_FALSE(was_reused(Buffer::allocate(steady)));
  for (size_t size = 8 * kMegabyte; size < 64 * kMegabyte; size += size / 4) {
    Buffer odd = Buffer::allocate(size);
    EXPECT_FALSE(was_reused(odd));
    EXPECT_TRUE(was_reused(Buffer::allocate(steady))) << "fresh pages beside " << size;
    odd = {};
    EXPECT_TRUE(was_reused(Buffer::allocate(steady))) << "fresh pages after " << size;
  }
}

TEST_F(BufferPool, NeverGivesTheSameBytesToTwoBuffers) {
  std::mt19937 random(1);
  std::array<Buffer, 64> buffers;
  for (int turn = 0; turn < 2000; ++turn) {
    const size_t index = random() % buffers.size();
    Buffer& buffer = buffers[index];
    ASSERT_EQ(std::ranges::count(buffer.view(), std::byte(index)), buffer.size());
    buffer = Buffer::allocate(random() % (kMegabyte >> turn % 4));
    std::fill_n(buffer.data(), buffer.size(), std::byte(index));
  }
}

TEST_F(BufferPool, OfAServerCutsSmallBuffersFromWholeHugePages) {
  constexpr size_t kHugePage = 2 * kMegabyte, kSmall = kHugePage / 16;
  set_buffer_ceiling(1024 * kMegabyte);
  const Buffer large = Buffer::allocate(17 * kMegabyte);
  std::vector<Buffer> small(16);
  std::set<uintptr_t> pages;
  for (Buffer& buffer : small) {
    buffer = Buffer::allocate(kSmall);
    pages.insert(reinterpret_cast<uintptr_t>(buffer.data()) / kHugePage);
  }
  EXPECT_EQ(pages.size(), 1);
}

// Leaves a hundred separate megabytes idle, and counts how many survive a request that none fits.
int survivors_of_a_large_request() {
  Buffer::allocate(1248 * kMegabyte);  // from which the rest are cut
  const Buffer rest = Buffer::allocate(1024 * kMegabyte);
  const Buffer odd = Buffer::allocate(24 * kMegabyte);
  std::vector<Buffer> small(100), between;
  for (Buffer& buffer : small) {
    count_marks_and_mark(buffer = Buffer::allocate(kMegabyte));
    between.push_back(Buffer::allocate(kMegabyte));
  }
  std::ranges::fill(small, Buffer());
  const Buffer large = Buffer::allocate(100 * kMegabyte);
  int survivors = 0;
  for (Buffer& buffer : small) {
    survivors += count_marks_and_mark(buffer = Buffer::allocate(kMegabyte));
  }
  return survivors;
}

TEST_F(BufferPool, GivesUpItsSlackToStayUnderTheCeiling) {
  EXPECT_EQ(survivors_of_a_large_request(), 48);
  set_buffer_ceiling(1272 * kMegabyte);
  EXPECT_EQ(survivors_of_a_large_request(), 24);
}

}  // namespace
}  // namespace quorra::inline platform
