#include "protocol/wire/sparse.h"

#include <gtest/gtest.h>

#include <cstring>
#include <random>

#include "platform/base/errors.h"

namespace quorra::protocol {
namespace {

template <class Real>
struct Sparse : testing::Test {
  // Stretches of up to `longest` cells, each dry, full or of values that differ.
  std::vector<Real> field(size_t cells, size_t longest) {
    std::vector<Real> values;
    while (values.size() < cells) {
      const uint64_t kind = random() % 8;
      for (size_t n = 1 + random() % longest; n > 0 && values.size() < cells; --n) {
        values.push_back(kind < 4 ? 0 : kind == 4 ? -0.0 : kind == 5 ? 1 : Real(random()));
      }
    }
    return values;
  }
  ByteView part_of(const std::vector<Real>& values) {
    return make_sparse(std::as_bytes(std::span(values)), sizeof(Real), scratch);
  }

  std::mt19937_64 random{1};
  Bytes scratch, expanded;
};
using Reals = testing::Types<float, double>;
TYPED_TEST_SUITE(Sparse, Reals);

TYPED_TEST(Sparse, EveryBitComesBackAndNoPartIsLongerThanItsValues) {
  size_t sparse = 0;
  for (int trial = 0; trial < 3000; ++trial) {
    const auto values = this->field(1 + this->random() % 1500, size_t{1} << trial % 10);
    const ByteView part = this->part_of(values);
    const size_t bytes = values.size() * sizeof(TypeParam);
    ASSERT_LE(part.size(), bytes);
    ASSERT_EQ(part.size() % sizeof(TypeParam), 0);
    if (part.data() == std::as_bytes(std::span(values)).data() && part.size() == bytes) continue;
    ++sparse;
    check_sparse(part, values.size(), sizeof(TypeParam));
    const std::byte* back = expand_sparse(part, values.size(), sizeof(TypeParam), this->expanded);
    ASSERT_EQ(std::memcmp(back, values.data(), bytes), 0);
  }
  EXPECT_GT(sparse, 1500);
}

TYPED_TEST(Sparse, OneValueThatDiffersIsKeptWhereverItIs) {
  for (size_t cell = 0; cell < 130; ++cell) {
    std::vector<TypeParam> values(130, 2);
    values[cell] = 3;
    const std::byte* back =
        expand_sparse(this->part_of(values), 130, sizeof(TypeParam), this->expanded);
    ASSERT_EQ(std::memcmp(back, values.data(), 130 * sizeof(TypeParam)), 0);
    std::fill(values.begin() + cell, values.end(), 3);
    back = expand_sparse(this->part_of(values), 130, sizeof(TypeParam), this->expanded);
    ASSERT_EQ(std::memcmp(back, values.data(), 130 * sizeof(TypeParam)), 0);
  }
}

TYPED_TEST(Sparse, DryCellsTakeAFiftiethAndValuesThatNeverRepeatAreNotEvenTried) {
  std::vector<TypeParam> values(1 << 16);
  const ByteView bytes = std::as_bytes(std::span(values));
  EXPECT_TRUE(seems_sparse(bytes, sizeof(TypeParam)));
  EXPECT_LT(this->part_of(values).size(), bytes.size() / 50);
  for (TypeParam& value : values) value = this->random();
  EXPECT_FALSE(seems_sparse(bytes, sizeof(TypeParam)));
}

TYPED_TEST(Sparse, APartThatIsCutShortOrHasAnyBitOfItsHeadingChangedIsRefused) {
  std::vector<TypeParam> values(8 * 64);
  values[100] = 1;
  const ByteView sound = this->part_of(values);
  for (size_t size = 0; size < sound.size(); ++size) {
    EXPECT_THROW(check_sparse(sound.first(size), values.size(), sizeof(TypeParam)), CorruptData);
  }
  for (size_t bit = 0; bit < 16 * 8; ++bit) {
    Bytes part(sound.begin(), sound.end());
    part[bit / 8] ^= std::byte(1 << bit % 8);
    EXPECT_THROW(check_sparse(part, values.size(), sizeof(TypeParam)), CorruptData);
  }
}

}  // namespace
}  // namespace quorra::protocol
