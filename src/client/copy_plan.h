#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "client/convert.h"

namespace quorra::client {

// A plan for copying some elements of one array to given places in another, converting them on the
// way. It is made once, and applied at every step. It writes in order and reads out of order, which
// is faster than the reverse.
class CopyPlan {
 public:
  // Consecutive places. A call that is given one writes only those, from the start of its `out`.
  struct Part {
    uint32_t to, count;

    // What it has in common with another, which must be something.
    Part of(const auto& other) const {
      const uint32_t first = std::max(to, other.to);
      return {first, std::min(to + count, other.to + other.count) - first};
    }
  };
  static constexpr Part kWhole{0, UINT32_MAX};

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
    std::ranges::sort(spans_, {}, &Span::to);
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
  bool apply(const From* in, To* out, Stores stores = Stores::kCached, Part part = kWhole) const {
    for (const Span& span : touching(spans_, part)) {
      const auto [to, count] = part.of(span);
      if (!convert(in + span.from + (to - span.to), out + (to - part.to), count, stores))
        return false;
    }
    std::array<From, kBatch> gathered;
    for (const Part& whole_row : touching(rows_, part)) {
      const Part row = part.of(whole_row);
      for (uint32_t to = row.to; to < row.to + row.count; to += kBatch) {
        const uint32_t count = std::min(kBatch, row.to + row.count - to);
        gather(in, &sources_[to], gathered.data(), count, Stores::kCached);
        if (!convert(gathered.data(), out + (to - part.to), count)) return false;
      }
    }
    return true;
  }

  // The same for values that have been converted already.
  template <class T>
  void copy(const T* in, T* out, Stores stores = Stores::kCached, Part part = kWhole) const {
    for (const Span& span : touching(spans_, part)) {
      const auto [to, count] = part.of(span);
      std::copy_n(in + span.from + (to - span.to), count, out + (to - part.to));
    }
    for (const Part& row : touching(rows_, part)) {
      const auto [to, count] = part.of(row);
      gather(in, &sources_[to], out + (to - part.to), count, stores);
    }
  }

  // Which elements all of `part` comes from, if they are consecutive: the index of the first.
  std::optional<uint32_t> source_of(Part part) const {
    const std::span spans = touching(spans_, part);
    if (spans.size() != 1 || part.of(spans[0]).count != part.count) return std::nullopt;
    return spans[0].from + (part.to - spans[0].to);
  }

 private:
  static constexpr uint32_t kShortestSpan = 32;
  static constexpr uint32_t kBatch = 1024;
  static constexpr uint32_t kNoSource = UINT32_MAX;

  struct Span {
    uint32_t from, to, count;
  };

  template <class Places>
  static std::span<const Places> touching(const std::vector<Places>& all, Part part) {
    const auto end_of = [](const Places& some) { return some.to + some.count; };
    return {std::ranges::upper_bound(all, part.to, {}, end_of),
            std::ranges::lower_bound(all, part.to + part.count, {}, &Places::to)};
  }

  size_t places_;
  size_t scattered_ = 0;
  std::vector<Span> spans_;
  std::vector<uint32_t> sources_;  // for each place; empty if there are only spans
  std::vector<Part> rows_;         // the places that have sources
};

}  // namespace quorra::client
