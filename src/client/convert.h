// The one pass over a solver's values, which checks them and gives them their field's precision.
#pragma once

#ifdef __x86_64__
#include <xmmintrin.h>
#endif

#include <cfenv>
#include <cmath>
#include <cstddef>
#include <type_traits>

#include "estimator/narrow.h"

namespace quorra::client {

// Whether a field of type To can hold `value`.
template <class To>
bool fits(double value) {
  return std::is_same_v<To, float> ? estimator::fits_float32(value) : std::isfinite(value);
}

// Results that nothing will read soon are best written past the cache, which spares fetching the
// memory that they replace.
enum class Stores { kCached, kStreamed };

// convert() fetches so far ahead, since the processor's own prefetching stops at each page.
constexpr size_t kReadAheadBytes = 4096;

// Returns false if any value does not fit, and `out` is then undefined. Into a float, the result is
// that of narrow(). Call it under a DefaultArithmetic.
bool convert(const double* in, float* out, size_t count, Stores stores = Stores::kCached);
bool convert(const float* in, float* out, size_t count, Stores stores = Stores::kCached);
bool convert(const double* in, double* out, size_t count, Stores stores = Stores::kCached);
bool convert(const float* in, double* out, size_t count, Stores stores = Stores::kCached);

// Sets each out[i] to in[sources[i]].
void gather(const float* in, const uint32_t* sources, float* out, size_t count, Stores stores);
void gather(const double* in, const uint32_t* sources, double* out, size_t count, Stores stores);

// Call this, too, under a DefaultArithmetic.
template <class Value>
bool all_finite(const Value* values, size_t count);

// While it lives, this thread rounds to nearest, keeps subnormals and traps nothing. Many solvers
// trap on NaN or flush to zero, and should get an error message and the same bits all the same.
class DefaultArithmetic {
 public:
  DefaultArithmetic(const DefaultArithmetic&) = delete;
#ifdef __x86_64__
  // Only long double uses the x87 unit, whose state takes longer to swap than a small step to send.
  DefaultArithmetic() : solvers_(_mm_getcsr()) { _mm_setcsr(_MM_MASK_MASK); }
  ~DefaultArithmetic() { _mm_setcsr(solvers_); }

  // Whether convert(), or any other arithmetic, has had to round since this was made. The processor
  // keeps track of that anyway.
  bool has_rounded() const { return _mm_getcsr() & _MM_EXCEPT_INEXACT; }

 private:
  unsigned solvers_;
#else
  DefaultArithmetic() {
    std::fegetenv(&solvers_);
    std::fesetenv(FE_DFL_ENV);
  }
  ~DefaultArithmetic() { std::fesetenv(&solvers_); }

  bool has_rounded() const { return std::fetestexcept(FE_INEXACT); }

 private:
  std::fenv_t solvers_;
#endif
};

}  // namespace quorra::client
