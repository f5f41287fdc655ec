#include "estimator/binned/scale.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <cfenv>
#include <cmath>
#include <random>

#include "unit/estimator/binned/coded_study.h"

#ifdef __x86_64__
#include <xmmintrin.h>
#endif

namespace quorra::estimator::binned {
namespace {

template <class Real>
std::vector<Spec> many_specs() {
  std::vector<Spec> specs;
  for (const ErrorInUnits error : std::initializer_list<ErrorInUnits>{{0.01},
                                                                      {0.001},
                                                                      {0.005},
                                                                      {0.0103},
                                                                      {0.01, 0.005},
                                                                      {0.003, 1e-6},
                                                                      {0.01, 1e-12},
                                                                      {0.1},
                                                                      {0.7},
                                                                      {1},
                                                                      {2500, 0.9},
                                                                      {1e-30},
                                                                      {3e-9, 0.01},
                                                                      {1e25}}) {
    specs.push_back({error, sizeof(Real) == 4 ? Precision::kFloat32 : Precision::kFloat64});
    specs.push_back(specs.back());
    specs.back().dry = specs.size() % 4 == 0 ? -9999 : 0x1p120;
    specs.back().exact = {-0x1p120, 0.3125};
    specs.back().options.thresholds = {-1e300, -2.5, 0, 0.1, 0.123, 1250.004, 1e30};
  }
  return specs;
}

// Those at the joins, and then some of every size.
template <class Real>
std::vector<Code> telling_codes(const Scale<Real>& scale, size_t random_ones) {
  const Code lowest = scale.place_of(-kLargestKey<Real>),
             highest = scale.place_of(kLargestKey<Real>);
  std::vector<Code> joins = {0, highest, scale.stretches().last_decimal,
                             scale.stretches().last_binary};
  for (const auto split : scale.splits()) joins.push_back(scale.place_of(split));
  std::vector<Code> codes;
  for (const Code join : joins) {
    for (Code near = -20; near <= 20; ++near) codes.insert(codes.end(), {join + near, near - join});
  }
  std::mt19937_64 random(1);
  for (size_t i = 0; i < random_ones; ++i) {
    const auto size = static_cast<Code>(random() % joins[1 + i % 3] >> (i % 2 ? 0 : random() % 24));
    codes.push_back(random() % 2 ? size : -size);
  }
  std::erase_if(codes, [&](Code code) { return code < lowest || code > highest || code == kDry; });
  return codes;
}

template <class Real>
class Bins : public testing::Test {};
using Precisions = testing::Types<float, double>;
TYPED_TEST_SUITE(Bins, Precisions);

TYPED_TEST(Bins, LeaveNoGapAndKeepThePromiseAtEverySize) {
  using Real = TypeParam;
  for (const Spec& spec : many_specs<Real>()) {
    SCOPED_TRACE(testing::Message() << spec.error.absolute << " " << spec.error.relative);
    const Scale<Real> scale(spec);
    const Code highest = scale.place_of(kLargestKey<Real>);
    EXPECT_EQ(scale.bin(highest).last, kLargestKey<Real>);
    EXPECT_EQ(scale.bin_of(-kLargestKey<Real>).first, -kLargestKey<Real>);
    for (const Code code : telling_codes(scale, 30'000)) {
      const Bin<Real> bin = scale.bin(code);
      ASSERT_LE(bin.first, bin.last) << code;
      const Code next = code == -1 && spec.dry != 0 ? 1 : code + 1;
      ASSERT_TRUE(code == highest || scale.bin(next).first == bin.last + 1) << code;
      for (const auto& [key, outwards] : {std::pair{bin.first, -1}, {bin.last, 1}}) {
        long double x = to_value<Real>(key);
        // The furthest double that is rounded to it.
        if (sizeof(Real) == 4 && bin.first < bin.last) x = (x + to_value<Real>(key + outwards)) / 2;
        ASSERT_LE(std::abs(bin.centre() - x),
                  std::max<long double>(spec.error.absolute, spec.error.relative * std::abs(x)))
            << code;
      }
    }
  }
}

TYPED_TEST(Bins, AreThoseInWhichEveryProcessorPutsTheirEdges) {
  using Real = TypeParam;
  for (const Spec& spec : many_specs<Real>()) {
    SCOPED_TRACE(testing::Message() << spec.error.absolute << " " << spec.error.relative);
    const Scale<Real> scale(spec);
    std::vector<Real> values = {0, -0.F}, centres = {0, 0};
    for (const Code code : telling_codes(scale, 3000)) {
      const Bin<Real> bin = scale.bin(code);
      values.insert(values.end(), {to_value<Real>(bin.first), to_value<Real>(bin.last)});
      centres.insert(centres.end(), 2, bin.centre());
    }
    for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      CodedStudy study(spec, values.size(), 1);
      study.add_run([&](uint32_t, uint32_t cell) { return values[cell]; });
      const std::vector<double> map = study.map(0, {{{Statistic::Kind::kMaximum}}});
      hwy::SetSupportedTargetsForTest(0);
      for (size_t cell = 0; cell < values.size(); ++cell)
        ASSERT_EQ(map[cell], centres[cell]) << values[cell] << " " << hwy::TargetName(target);
    }
  }
}

#ifdef __x86_64__
TYPED_TEST(Bins, AreTheSameInASolverThatFlushesToZeroAndRaiseNoTrap) {
  using Limits = std::numeric_limits<TypeParam>;
  std::vector<TypeParam> values;
  for (const TypeParam size : {Limits::denorm_min(), Limits::min() / 3, Limits::min(), TypeParam(0),
                               TypeParam(0.05), TypeParam(1e20), Limits::max()})
    values.insert(values.end(), {size, -size});
  const CellSpan all{0, static_cast<uint32_t>(values.size())};
  for (Spec spec : many_specs<TypeParam>()) {
    spec.options.gauges = {0, 3};
    const auto encode = [&] {
      Bytes part;
      const auto codec = make_part_codec(spec);
      std::feclearexcept(FE_ALL_EXCEPT);
      codec->encoder(false)->encode({0, all.count}, {&all, 1},
                                    std::as_bytes(std::span(values)).data(), part);
      EXPECT_FALSE(std::fetestexcept(FE_INVALID | FE_OVERFLOW | FE_DIVBYZERO));
      return part;
    };
    const Bytes usual = encode();
    constexpr uint32_t kFlushInputsAndResults = 0x8040;
    const uint32_t mode = _mm_getcsr();
    _mm_setcsr(mode | kFlushInputsAndResults);
    const Bytes flushed = encode();
    _mm_setcsr(mode);
    EXPECT_EQ(flushed, usual);
  }
}
#endif

TYPED_TEST(Bins, EndAtRoundNumbers) {
  using Real = TypeParam;
  for (const double error : {0.01, 0.001}) {
    const Scale<Real> scale(Spec{{error}});
    for (const Real edge : {Real(0.05), Real(0.3), Real(-0.3), Real(2), Real(1250.15)})
      EXPECT_EQ(scale.bin_of(to_key(edge)).last, to_key(edge)) << edge;
    const Bin<Real> level = scale.bin_of(to_key<Real>(1250));
    EXPECT_GT(to_value<Real>(level.last) - to_value<Real>(level.first - 1), 1.5 * error);
  }
}

TYPED_TEST(Bins, AreFiniteForAnyCode) {
  for (const Spec& spec : many_specs<TypeParam>()) {
    for (const Code code : {INT64_MIN, Code{INT32_MIN}, Code{INT32_MAX}, INT64_MAX})
      EXPECT_TRUE(std::isfinite(Scale<TypeParam>(spec).bin(code).centre()));
  }
}

TEST(Scale, RefusesAnErrorThatNoBinsCanKeep) {
  for (const ErrorInUnits error : {ErrorInUnits{0}, {-1}, {1e-31}, {NAN}, {0.01, -1}, {0.01, NAN}})
    EXPECT_THROW(make_part_codec({error}), UserError);
}

}  // namespace
}  // namespace quorra::estimator::binned
