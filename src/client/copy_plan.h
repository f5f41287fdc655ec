#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "client/convert.h"

namespace quorra::client {

// A plan for copying some elements of one array to given places in another, converting them on the
// way. It is made once, and applied at every step. It writes in order and reads out of order, which
// is faster than the reverse.
class CopyPlan {
 public:
  // `places` is the length of the destination. Each place may be written at most once.
  explicit CopyPlan(size_t places = 0) : places_(places) {}

  void add(uint32_t from, uint32_t to, uint32_t count) {
    if (count >= kShortestSpan) return spans_.push_back({from, to, count});
    if (sources_.empty()) sources_.assign(places_, kNoSource);
    for (uint32_t i = 0; i < count; ++i) sources_[to + i] = from + i;
    scattered_ += count;
  }

  // Call once, after the last add().
  void finish() {
    const auto first = sources_.begin();
    const auto is_set = [](uint32_t source) { return source != kNoSource; };
    for (auto row = first; (row = std::find_if(row, sources_.end(), is_set)) != sources_.end();) {
      const auto end = std::find(row, sources_.end(), kNoSource);
      rows_.push_back({static_cast<uint32_t>(row - first), static_cast<uint32_t>(end - row)});
      row = end;
    }
  }

  // How many elements move one by one.
  size_t scattered() const { return scattered_; }

  // False if one of the values does not fit in a To. Call it under a DefaultArithmetic.
  template <class From, class To>
  bool apply(const From* in, To* out, Stores stores = Stores::kCached) const {
    for (const Span& span : spans_) {
      if (!convert(in + span.from, out + span.to, span.count, stores)) return false;
    }
    std::array<From, kBatch> gathered;
    for (const Row& row : rows_) {
      for (uint32_t to = row.to; to < row.to + row.count; to += kBatch) {
        const uint32_t count = std::min(kBatch, row.to + row.count - to);
        gather(in, &sources_[to], gathered.data(), count, Stores::kCached);
        if (!convert(gathered.data(), out + to, count)) return false;
      }
    }
    return true;
  }

  // The same for values that have been converted already.
  template <class T>
  void copy(const T* in, T* out, Stores stores = Stores::kCached) const {
    for (const Span& span : spans_) std::copy_n(in + span.from, span.count, out + span.to);
    for (const Row& row : rows_) gather(in, &sources_[row.to], out + row.to, row.count, stores);
  }

 private:
  static constexpr uint32_t kShortestSpan = 32;
  static constexpr uint32_t kBatch = 1024;
  static constexpr uint32_t kNoSource = UINT32_MAX;

  struct Span {
    uint32_t from, to, count;
  };
  // Consecutive places that have sources.
  struct Row {
    uint32_t to, count;
  };

  size_t places_;
  size_t scattered_ = 0;
  std::vector<Span> spans_;
  std::vector<uint32_t> sources_;  // for each place; empty if there are only spans
  std::vector<Row> rows_;
};

}  // namespace quorra::client
