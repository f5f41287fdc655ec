#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "solver/convert.h"

namespace quorra {

// A fixed way to copy some elements of one array to places in another, converting as it goes.
class Moves {
 public:
  void add(uint32_t from, uint32_t to, uint32_t count) {
    if (count >= kShortestSpan) return spans_.push_back({from, to, count});
    for (uint32_t i = 0; i < count; ++i) singles_.push_back({from + i, to + i});
  }

  // False if one of the values does not fit in a To. Call it under a DefaultArithmetic.
  template <class From, class To>
  bool apply(const From* in, To* out) const {
    for (const Span& span : spans_) {
      if (!convert(in + span.from, out + span.to, span.count)) return false;
    }
    std::array<From, kBatch> gathered;
    std::array<To, kBatch> converted;
    for (size_t first = 0; first < singles_.size(); first += kBatch) {
      const Single* batch = singles_.data() + first;
      const size_t count = std::min(kBatch, singles_.size() - first);
      for (size_t i = 0; i < count; ++i) gathered[i] = in[batch[i].from];
      if (!convert(gathered.data(), converted.data(), count)) return false;
      for (size_t i = 0; i < count; ++i) out[batch[i].to] = converted[i];
    }
    return true;
  }

  // The same for values that have been through apply() already.
  template <class T>
  void copy(const T* in, T* out) const {
    for (const Span& span : spans_) std::copy_n(in + span.from, span.count, out + span.to);
    for (const Single& single : singles_) out[single.to] = in[single.from];
  }

 private:
  static constexpr uint32_t kShortestSpan = 32;
  static constexpr size_t kBatch = 512;

  struct Span {
    uint32_t from, to, count;
  };
  struct Single {
    uint32_t from, to;
  };

  std::vector<Span> spans_;
  std::vector<Single> singles_;
};

}  // namespace quorra
