#include "estimator/nibble_packing.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <random>

namespace quorra::estimator {
namespace {

// The codes of each word are less than `spread` apart.
std::vector<uint64_t> similar_words(size_t count, unsigned spread, std::mt19937& random) {
  std::vector<uint64_t> words(count);
  for (uint64_t& word : words) {
    const unsigned own = 1 + random() % spread, smallest = random() % (17 - own);
    for (int code = 0; code < 16; ++code) word = word << 4 | (smallest + random() % own);
  }
  return words;
}

TEST(NibblePacking, EveryInstructionSetWritesTheSameBytesAndReadsThemBack) {
  std::mt19937 random(1);
  for (size_t count = 1; count <= 130; ++count) {
    const std::vector<uint64_t> words = similar_words(count, 1 + random() % 16, random);
    Bytes first;
    for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      Bytes packed;
      pack_nibbles(words, packed);
      std::vector<uint64_t> unpacked(count);
      EXPECT_TRUE(unpack_nibbles(packed, unpacked).empty());
      hwy::SetSupportedTargetsForTest(0);
      if (first.empty()) first = packed;
      ASSERT_EQ(unpacked, words) << hwy::TargetName(target);
      ASSERT_EQ(packed, first) << hwy::TargetName(target);
    }
  }
}

}  // namespace
}  // namespace quorra::estimator
