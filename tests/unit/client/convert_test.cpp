#include "client/convert.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <cstring>
#include <utility>
#include <vector>

namespace quorra::client {
namespace {

using Limits = std::numeric_limits<double>;
constexpr size_t kCount = 300;  // a whole batch, a short one, and a tail

// Tries `value` at every place among ordinary ones, on every instruction set.
template <class From, class To>
void expect_converted(From value, bool accepted) {
  const To expected = std::is_same_v<To, float> && accepted ? estimator::narrow(value) : value;
  for (const auto target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (size_t place = 0; place < kCount; ++place) {
      std::vector<From> in(kCount, 1.5);
      std::vector<To> out(kCount), wanted(kCount, 1.5);
      in[place] = value;
      wanted[place] = expected;
      ASSERT_EQ(convert(in.data(), out.data(), kCount), accepted) << value << " at " << place;
      ASSERT_TRUE(!accepted || std::memcmp(out.data(), wanted.data(), kCount * sizeof(To)) == 0)
          << value << " at " << place << " on " << hwy::TargetName(target);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(Convert, GivesTheBitsOfNarrow) {
  for (const double value : {0.0, -0.0, 0.1, -1e-40, 1e-300, -Limits::denorm_min(), 3.4e38}) {
    expect_converted<double, float>(value, true);
    expect_converted<double, double>(value, true);
    expect_converted<float, float>(static_cast<float>(value), true);
    expect_converted<float, double>(static_cast<float>(value), true);
  }
}

TEST(Convert, NoticesOneValueThatIsNotAFloat) {
  const auto rounds = [](const auto& in) {
    std::vector<float> out(in.size());
    std::feraiseexcept(FE_INEXACT);  // as the solver's own arithmetic will have
    const DefaultArithmetic arithmetic;
    EXPECT_TRUE(convert(in.data(), out.data(), in.size(), Stores::kStreamed));
    return arithmetic.has_rounded();
  };
  for (const auto target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (const float exact : {0.1f, -0.0f, 1e-40f, 3.4e38f}) {
      EXPECT_FALSE(rounds(std::vector<float>(kCount + 1, exact))) << exact;
      EXPECT_FALSE(rounds(std::vector<double>(5001, exact))) << exact;
      std::vector<double> values(kCount + 1, exact);
      for (double& value : values) {
        for (const double inexact : {0.1, 1 + 0x1p-52, -1e-40, 1e-300, Limits::denorm_min()}) {
          value = inexact;
          ASSERT_TRUE(rounds(values)) << inexact << " on " << hwy::TargetName(target);
        }
        value = exact;
      }
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(Convert, GivesTheNearestFloatButNeverAFalseZero) {
  for (const double value : {0.1, 0.1 + 1e-12, 700.0000001, 101325.001, 1e-40, -3.6e-45}) {
    EXPECT_EQ(estimator::narrow(value), static_cast<float>(value));
  }
  EXPECT_EQ(estimator::narrow(-1e-300), -std::numeric_limits<float>::denorm_min());
}

TEST(Convert, RejectsWhatTheFieldCannotHold) {
  for (const double value : {Limits::quiet_NaN(), Limits::infinity(), -Limits::infinity()}) {
    expect_converted<double, float>(value, false);
    expect_converted<double, double>(value, false);
    expect_converted<float, float>(static_cast<float>(value), false);
    expect_converted<float, double>(static_cast<float>(value), false);
  }
  expect_converted<double, float>(-3.5e38, false);
  expect_converted<double, double>(Limits::max(), true);
}

template <class From, class To>
void expect_streamed_like_cached(size_t offset) {
  std::vector<From> in(10'000);
  for (size_t i = 0; i < in.size(); ++i) in[i] = i % 700 == 0 ? -1e-40 : 0.1 * i;
  std::vector<To> cached(offset + in.size() + 1), streamed(cached.size());
  ASSERT_TRUE(convert(in.data(), &cached[offset], in.size()));
  ASSERT_TRUE(convert(in.data(), &streamed[offset], in.size(), Stores::kStreamed));
  EXPECT_EQ(streamed, cached);
  for (const size_t place : {size_t{0}, in.size() / 2, in.size() - 1}) {
    const From sound = std::exchange(in[place], NAN);
    EXPECT_FALSE(convert(in.data(), &streamed[offset], in.size(), Stores::kStreamed));
    in[place] = sound;
  }
}

TEST(Convert, StreamsTheSameValuesToAnyAddress) {
  for (const auto target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (size_t offset = 0; offset < 32; ++offset) {
      expect_streamed_like_cached<double, float>(offset);
      expect_streamed_like_cached<double, double>(offset);
      expect_streamed_like_cached<float, float>(offset);
      expect_streamed_like_cached<float, double>(offset);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(Convert, IgnoresAndPreservesTheSolversArithmetic) {
  const std::vector<double> tenths(kCount, 0.1), huge(kCount, 1e300);
  std::vector<float> out(kCount);
  std::fesetround(FE_DOWNWARD);
  feenableexcept(FE_OVERFLOW | FE_INVALID);
  std::feclearexcept(FE_ALL_EXCEPT);
  std::fenv_t before{}, after{};
  std::fegetenv(&before);
  {
    const DefaultArithmetic arithmetic;
    EXPECT_FALSE(convert(huge.data(), out.data(), kCount));
    EXPECT_TRUE(convert(tenths.data(), out.data(), kCount));
  }
  std::fegetenv(&after);
  EXPECT_EQ(std::fegetround(), FE_DOWNWARD);
  std::fesetenv(FE_DFL_ENV);
  EXPECT_EQ(out[0], 0.1f);
  EXPECT_EQ(std::memcmp(&before, &after, sizeof before), 0);
}

}  // namespace
}  // namespace quorra::client
