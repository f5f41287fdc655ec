#include "solver/convert.h"

#include <hwy/cache_control.h>

#include <algorithm>

#include "base/bytes.h"

// Highway compiles the rest of this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "solver/convert.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace quorra::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

template <class From, class To>
bool convert_each(const From* in, To* out, size_t count) {
  for (size_t i = 0; i < count; ++i) {
    if (!fits<To>(in[i])) return false;
    out[i] = std::is_same_v<To, float> ? narrow(in[i]) : in[i];
  }
  return true;
}

template <Stores kStores, class Vector, class Target, class To>
void store(Vector values, Target target, To* out) {
  // x86 cannot stream less than 16 bytes, and Highway would write that many all the same.
  if constexpr (kStores == Stores::kStreamed && hn::MaxLanes(Target()) * sizeof(To) >= 16) {
    hn::Stream(values, target, out);
  } else {
    hn::StoreU(values, target, out);
  }
}

// The reciprocal of the round numbers' spacing, at each of `sizes`. The ranges end at round
// numbers, on which both sides agree.
template <class Tag, class Vector>
HWY_INLINE Vector round_numbers_per_unit(Tag tag, Vector sizes) {
  constexpr int kLast = std::size(kRoundRanges) - 1;
  auto per_unit = hn::Zero(tag);
#pragma GCC unroll 4
  for (int i = kLast; i >= 0; --i) {
    const auto inside = hn::Lt(sizes, hn::Set(tag, kRoundRanges[i].below));
    per_unit = hn::IfThenElse(inside, hn::Set(tag, kRoundRanges[i].per_thousand / 1e3), per_unit);
  }
  return per_unit;
}

// narrow(), for one vector of ordinary values.
HWY_INLINE void narrow_vector(const double* in, float* out) {
  const hn::ScalableTag<double> doubles;
  const hn::Rebind<float, decltype(doubles)> floats;
  const auto values = hn::Add(hn::LoadU(doubles, in), hn::Zero(doubles));
  const auto sizes = hn::Abs(values), thousand = hn::Set(doubles, 1e3);
  const auto nearest = hn::PromoteTo(doubles, hn::DemoteTo(floats, sizes));
  const auto per_unit = round_numbers_per_unit(doubles, nearest);
  const auto number = hn::Div(hn::Mul(hn::Round(hn::Mul(nearest, per_unit)), thousand),
                              hn::Mul(per_unit, thousand));
  const auto taken = hn::Eq(hn::PromoteTo(doubles, hn::DemoteTo(floats, number)), nearest);
  const auto denied = hn::And(taken, hn::And(hn::Ne(sizes, nearest), hn::Ne(sizes, number)));
  // From 0.6 to 1.25 steps, wherever `nearest` lies between two powers of two.
  const auto step = hn::Mul(nearest, hn::Set(doubles, 0x1.4p-24));
  const auto moved = hn::Add(nearest, hn::CopySign(step, hn::Sub(sizes, nearest)));
  const auto chosen = hn::IfThenElse(denied, hn::CopySign(moved, values), values);
  hn::StoreU(hn::DemoteTo(floats, chosen), floats, out);
}

// Stores the `nearest` floats to `in`, mending the few that narrow() would not give. Looking for
// them among floats takes half as many instructions as among doubles.
template <Stores kStores>
void store_narrowed(const double* in, float* nearest, float* out, size_t count) {
  const hn::ScalableTag<float> floats;
  const auto one = hn::Set(floats, 1), thousand = hn::Set(floats, 1e3);
  for (size_t i = 0; i < count; i += hn::Lanes(floats)) {
    auto values = hn::LoadU(floats, nearest + i);
    const auto sizes = hn::Abs(values);
    const auto per_unit = round_numbers_per_unit(floats, sizes);
    const auto whole = hn::Round(hn::Mul(sizes, per_unit));
    // is_round(), but for zero. A thousandth is not a float, so that range multiplies.
    const auto number = hn::IfThenElse(hn::Lt(per_unit, one), hn::Mul(whole, thousand),
                                       hn::Div(hn::Max(whole, one), per_unit));
    if (!hn::AllFalse(floats, hn::Eq(number, sizes))) {
      for (size_t j = i; j < i + hn::Lanes(floats); j += hn::Lanes(hn::ScalableTag<double>())) {
        narrow_vector(in + j, nearest + j);
      }
      values = hn::LoadU(floats, nearest + i);
    }
    store<kStores>(values, floats, out + i);
  }
}

// Converts whole vectors, and says whether all the values were ordinary: they fit, and the
// processor's conversion gives the nearest float but never a false zero.
template <Stores kStores, class From, class To, class Source, class Target>
bool convert_vectors(Source source, Target target, const From* in, To* out, size_t count) {
  using Narrower = std::conditional_t<sizeof(To) < sizeof(From), To, From>;
  const auto zero = hn::Zero(source);
  const auto largest = hn::Set(source, std::numeric_limits<Narrower>::max());
  auto ordinary = hn::Eq(zero, zero);
  for (size_t i = 0; i < count; i += hn::Lanes(source)) {
    auto values = hn::LoadU(source, in + i);
    const auto sizes = hn::Abs(values);
    ordinary = hn::And(ordinary, hn::Le(sizes, largest));
    if constexpr (std::is_same_v<To, float>) values = hn::Add(values, zero);  // -0 becomes 0
    if constexpr (sizeof(To) < sizeof(From)) {
      const auto normal = hn::Ge(sizes, hn::Set(source, std::numeric_limits<To>::min()));
      ordinary = hn::And(ordinary, hn::Or(normal, hn::Eq(sizes, zero)));
      store<kStores>(hn::DemoteTo(target, values), target, out + i);
    } else if constexpr (sizeof(To) > sizeof(From)) {
      store<kStores>(hn::PromoteTo(target, values), target, out + i);
    } else {
      store<kStores>(values, target, out + i);
    }
  }
  return hn::AllTrue(source, ordinary);
}

template <Stores kStores, class From, class To>
bool convert_batches(const From* in, To* out, size_t count) {
  constexpr size_t kBatch = 256;  // what one odd value sends down the slow path
  const hn::ScalableTag<std::common_type_t<From, To>> wider;
  const hn::Rebind<From, decltype(wider)> source;
  const hn::Rebind<To, decltype(wider)> target;
  const size_t whole = count - count % hn::Lanes(hn::ScalableTag<float>());
  for (size_t i = 0; i < whole; i += kBatch) {
    const size_t batch = std::min(kBatch, whole - i);
    bool ordinary = false;
    if constexpr (sizeof(To) < sizeof(From)) {
      HWY_ALIGN float nearest[kBatch];
      ordinary = convert_vectors<Stores::kCached>(source, target, in + i, nearest, batch);
      if (ordinary) store_narrowed<kStores>(in + i, nearest, out + i, batch);
    } else {
      ordinary = convert_vectors<kStores>(source, target, in + i, out + i, batch);
    }
    if (!ordinary && !convert_each(in + i, out + i, batch)) return false;
  }
  return convert_each(in + whole, out + whole, count - whole);
}

template <class From, class To>
bool convert_all(const From* in, To* out, size_t count, Stores stores) {
  constexpr size_t kStreamedFrom = 4096;  // fewer do not repay the wait at the end
  if (stores == Stores::kCached || count < kStreamedFrom) {
    return convert_batches<Stores::kCached>(in, out, count);
  }
  const size_t unaligned = -reinterpret_cast<uintptr_t>(out) % kCacheLine / sizeof(To);
  const bool fit =
      convert_each(in, out, unaligned) &&
      convert_batches<Stores::kStreamed>(in + unaligned, out + unaligned, count - unaligned);
  hwy::FlushStream();
  return fit;
}

bool only_floats(const double* values, size_t count) {
  const hn::ScalableTag<double> doubles;
  const hn::Rebind<float, decltype(doubles)> floats;
  size_t i = 0;
  for (; i + hn::Lanes(doubles) <= count; i += hn::Lanes(doubles)) {
    const auto some = hn::LoadU(doubles, values + i);
    const auto lost = hn::Sub(some, hn::PromoteTo(doubles, hn::DemoteTo(floats, some)));
    if (!hn::AllFalse(doubles, hn::Gt(hn::Abs(lost), hn::Zero(doubles)))) return false;
  }
  return std::none_of(values + i, values + count,
                      [](double value) { return std::abs(value - static_cast<float>(value)) > 0; });
}

bool f64_to_f32(const double* in, float* out, size_t n, Stores stores) {
  return convert_all(in, out, n, stores);
}
bool f32_to_f32(const float* in, float* out, size_t n, Stores stores) {
  return convert_all(in, out, n, stores);
}
bool f64_to_f64(const double* in, double* out, size_t n, Stores stores) {
  return convert_all(in, out, n, stores);
}
bool f32_to_f64(const float* in, double* out, size_t n, Stores stores) {
  return convert_all(in, out, n, stores);
}

}  // namespace quorra::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace quorra {

HWY_EXPORT(only_floats);
HWY_EXPORT(f64_to_f32);
HWY_EXPORT(f32_to_f32);
HWY_EXPORT(f64_to_f64);
HWY_EXPORT(f32_to_f64);

bool are_floats(const double* values, size_t count) {
  return HWY_DYNAMIC_DISPATCH(only_floats)(values, count);
}

bool convert(const double* in, float* out, size_t count, Stores stores) {
  return HWY_DYNAMIC_DISPATCH(f64_to_f32)(in, out, count, stores);
}
bool convert(const float* in, float* out, size_t count, Stores stores) {
  return HWY_DYNAMIC_DISPATCH(f32_to_f32)(in, out, count, stores);
}
bool convert(const double* in, double* out, size_t count, Stores stores) {
  return HWY_DYNAMIC_DISPATCH(f64_to_f64)(in, out, count, stores);
}
bool convert(const float* in, double* out, size_t count, Stores stores) {
  return HWY_DYNAMIC_DISPATCH(f32_to_f64)(in, out, count, stores);
}

}  // namespace quorra
#endif
