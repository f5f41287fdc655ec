#include "solver/convert.h"

#include <algorithm>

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

// Converts whole vectors, and says whether all the values were ordinary: they fit, and the
// processor's conversion is the right one.
template <class From, class To, class Source, class Target>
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
      hn::StoreU(hn::DemoteTo(target, values), target, out + i);
    } else if constexpr (sizeof(To) > sizeof(From)) {
      hn::StoreU(hn::PromoteTo(target, values), target, out + i);
    } else {
      hn::StoreU(values, target, out + i);
    }
  }
  return hn::AllTrue(source, ordinary);
}

template <class From, class To>
bool convert_all(const From* in, To* out, size_t count) {
  constexpr size_t kBatch = 256;  // what one odd value sends down the slow path
  const hn::ScalableTag<std::common_type_t<From, To>> wider;
  const hn::Rebind<From, decltype(wider)> source;
  const hn::Rebind<To, decltype(wider)> target;
  const size_t whole = count - count % hn::Lanes(wider);
  for (size_t i = 0; i < whole; i += kBatch) {
    const size_t batch = std::min(kBatch, whole - i);
    if (!convert_vectors(source, target, in + i, out + i, batch) &&
        !convert_each(in + i, out + i, batch)) {
      return false;
    }
  }
  return convert_each(in + whole, out + whole, count - whole);
}

bool f64_to_f32(const double* in, float* out, size_t n) { return convert_all(in, out, n); }
bool f32_to_f32(const float* in, float* out, size_t n) { return convert_all(in, out, n); }
bool f64_to_f64(const double* in, double* out, size_t n) { return convert_all(in, out, n); }
bool f32_to_f64(const float* in, double* out, size_t n) { return convert_all(in, out, n); }

}  // namespace quorra::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace quorra {

HWY_EXPORT(f64_to_f32);
HWY_EXPORT(f32_to_f32);
HWY_EXPORT(f64_to_f64);
HWY_EXPORT(f32_to_f64);

bool convert(const double* in, float* out, size_t count) {
  return HWY_DYNAMIC_DISPATCH(f64_to_f32)(in, out, count);
}
bool convert(const float* in, float* out, size_t count) {
  return HWY_DYNAMIC_DISPATCH(f32_to_f32)(in, out, count);
}
bool convert(const double* in, double* out, size_t count) {
  return HWY_DYNAMIC_DISPATCH(f64_to_f64)(in, out, count);
}
bool convert(const float* in, double* out, size_t count) {
  return HWY_DYNAMIC_DISPATCH(f32_to_f64)(in, out, count);
}

}  // namespace quorra
#endif
