#include "client/convert.h"

#include <hwy/cache_control.h>

#include <algorithm>
#include <array>

#include "platform/base/bytes.h"

// Highway compiles the rest of this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "client/convert.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace quorra::client::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kStreamedFrom = 4096;  // fewer values do not repay the wait at the end

template <class T>
size_t before_next_line(const T* values) {
  return -reinterpret_cast<uintptr_t>(values) % kCacheLine / sizeof(T);
}

template <class From, class To>
bool convert_each(const From* in, To* out, size_t count) {
  for (size_t i = 0; i < count; ++i) {
    if (!fits<To>(in[i])) return false;
    out[i] = std::is_same_v<To, float> ? estimator::narrow(in[i]) : in[i];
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

// Converts whole vectors, and says whether all the values were ordinary: they fit, and the
// processor's conversion is the right one.
template <Stores kStores, class From, class To, class Source, class Target>
bool convert_vectors(Source source, Target target, const From* in, To* out, size_t count) {
  using Narrower = std::conditional_t<sizeof(To) < sizeof(From), To, From>;
  const auto zero = hn::Zero(source);
  const auto largest = hn::Set(source, std::numeric_limits<Narrower>::max());
  auto ordinary = hn::Eq(zero, zero);
  for (size_t i = 0; i < count; i += hn::Lanes(source)) {
    hwy::Prefetch(in + i + kReadAheadBytes / sizeof(From));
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
  const size_t whole = count - count % hn::Lanes(wider);
  for (size_t i = 0; i < whole; i += kBatch) {
    const size_t batch = std::min(kBatch, whole - i);
    if (!convert_vectors<kStores>(source, target, in + i, out + i, batch) &&
        !convert_each(in + i, out + i, batch)) {
      return false;
    }
  }
  return convert_each(in + whole, out + whole, count - whole);
}

template <class From, class To>
bool convert_all(const From* in, To* out, size_t count, Stores stores) {
  if (stores == Stores::kCached || count < kStreamedFrom) {
    return convert_batches<Stores::kCached>(in, out, count);
  }
  const size_t unaligned = before_next_line(out);
  const bool fit =
      convert_each(in, out, unaligned) &&
      convert_batches<Stores::kStreamed>(in + unaligned, out + unaligned, count - unaligned);
  hwy::FlushStream();
  return fit;
}

// Single loads are quicker than the processor's own gathers.
template <class T>
void gather_all(const T* in, const uint32_t* sources, T* out, size_t count, Stores stores) {
  size_t i = 0;
  if (stores == Stores::kStreamed && count >= kStreamedFrom) {
    const hn::CappedTag<T, 16 / sizeof(T)> tag;
    constexpr size_t kLanes = hn::MaxLanes(decltype(tag)());
    for (; i < before_next_line(out); ++i) out[i] = in[sources[i]];
    for (; i + kLanes <= count; i += kLanes) {
      T lanes[kLanes];
#pragma GCC unroll 4
      for (size_t lane = 0; lane < kLanes; ++lane) lanes[lane] = in[sources[i + lane]];
      store<Stores::kStreamed>(hn::LoadU(tag, lanes), tag, out + i);
    }
    hwy::FlushStream();
  }
#pragma GCC unroll 4
  for (; i < count; ++i) out[i] = in[sources[i]];
}

void gather_f32(const float* in, const uint32_t* sources, float* out, size_t n, Stores stores) {
  gather_all(in, sources, out, n, stores);
}
void gather_f64(const double* in, const uint32_t* sources, double* out, size_t n, Stores stores) {
  gather_all(in, sources, out, n, stores);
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

}  // namespace quorra::client::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace quorra::client {

HWY_EXPORT(f64_to_f32);
HWY_EXPORT(f32_to_f32);
HWY_EXPORT(f64_to_f64);
HWY_EXPORT(f32_to_f64);
HWY_EXPORT(gather_f32);
HWY_EXPORT(gather_f64);

void gather(const float* in, const uint32_t* sources, float* out, size_t count, Stores stores) {
  HWY_DYNAMIC_DISPATCH(gather_f32)(in, sources, out, count, stores);
}
void gather(const double* in, const uint32_t* sources, double* out, size_t count, Stores stores) {
  HWY_DYNAMIC_DISPATCH(gather_f64)(in, sources, out, count, stores);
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

template <class Value>
bool all_finite(const Value* values, size_t count) {
  std::array<Value, 1024> ignored;
  for (size_t i = 0; i < count; i += ignored.size()) {
    if (!convert(values + i, ignored.data(), std::min(ignored.size(), count - i))) return false;
  }
  return true;
}
template bool all_finite(const double*, size_t);
template bool all_finite(const float*, size_t);

}  // namespace quorra::client
#endif
