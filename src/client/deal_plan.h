#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "client/convert.h"

namespace quorra::client {

// A plan for dealing an array's elements into a few piles, converting them on the way. Each pile
// fills in order, so unlike a CopyPlan it reads memory once and writes only where it has just been.
class DealPlan {
 public:
  DealPlan() = default;
  // Elements that are never added are not looked at, and leave something in the place `spare`.
  DealPlan(size_t elements, uint32_t spare) : spare_(spare), places_(elements, spare) {}

  bool empty() const { return places_.empty(); }
  void add(uint32_t from, uint32_t to, uint32_t count) {
    for (uint32_t i = 0; i < count; ++i) places_[from + i] = to + i;
  }

  // False if one of the values does not fit in a To. Call it under a DefaultArithmetic.
  template <class From, class To>
  bool apply(const From* in, To* out) const {
    fetch_for_random_use(out, spare_ * sizeof(To));
    std::array<To, kBatch> converted;
    for (size_t first = 0; first < places_.size(); first += kBatch) {
      const size_t count = std::min(kBatch, places_.size() - first);
      const uint32_t* const places = &places_[first];
      const bool all_fit = convert(in + first, converted.data(), count);
      for (size_t i = 0; !all_fit && i < count; ++i) {
        converted[i] = 0;
        if (places[i] != spare_ && !convert(in + first + i, &converted[i], 1)) return false;
      }
#pragma GCC unroll 4
      for (size_t i = 0; i < count; ++i) out[places[i]] = converted[i];
    }
    return true;
  }

 private:
  static constexpr size_t kBatch = 256;

  uint32_t spare_ = 0;
  std::vector<uint32_t> places_;
};

}  // namespace quorra::client
