// One series' exact count of runs in each bin, as it is read.
#pragma once

#include <algorithm>
#include <ranges>
#include <span>

#include "estimator/binned/blocks.h"
#include "estimator/binned/scale.h"
#include "platform/base/errors.h"

namespace quorra::estimator::binned {

// A bin that is outside its series' window (windows.h). A lane is a cell's place in its block.
struct Stray {
  uint32_t lane, count;
  Code code;

  bool operator<(const Stray& other) const {
    return lane != other.lane ? lane < other.lane : code < other.code;
  }
};

// The runs that are not dry. It is a view, and is empty by default.
struct WetCounts {
  Code low = 0;         // the window's first bin
  uint32_t length = 0;  // and how many it has
  // Its running sums, from that before its first bin. They have 2 or 4 bytes each, and may wrap.
  const std::byte* sums = reinterpret_cast<const std::byte*>(kNoSums.data());
  uint32_t sum_bytes = 2, sum_mask = UINT16_MAX;
  std::span<const Stray> strays;  // ascending

  uint32_t in_first(uint32_t bins) const {
    return (load<uint32_t>(sums + size_t{bins} * sum_bytes) - load<uint32_t>(sums)) & sum_mask;
  }

  static constexpr std::array<uint16_t, 2> kNoSums{};
};

// The bin that holds some rank. Exactly `below` runs lie under it, and `within` runs in it.
struct Found {
  Code code;
  uint32_t below, within;
};

class Histogram {
 public:
  // The other runs are dry, and rank as `dry_place`. Throws CorruptData if there are too many.
  Histogram(const WetCounts& wet, uint32_t runs, Code dry_place)
      : wet_(wet), dry_place_(dry_place), in_window_(wet.in_first(wet.length)) {
    uint64_t all = in_window_;
    for (const Stray& stray : wet.strays) {
      all += stray.count;
      if (stray.code < wet.low) under_window_ += stray.count;
    }
    if (all > runs) throw CorruptData("a summary counts more runs than there are");
    dry_ = runs - all;
    if (dry_ > 0) under_dry_ = wet_up_to(dry_place - 1);
  }

  uint32_t dry_runs() const { return dry_; }

  // `place` is as from Scale::place_of().
  uint32_t up_to(Code place) const { return wet_up_to(place) + (dry_place_ <= place ? dry_ : 0); }

  // Ranks go from 1 to the number of runs.
  Found at(uint32_t rank) const {
    const auto is_lower = [&](uint32_t bin) { return wet_.in_first(bin + 1) < in_window(rank); };
    const auto bins = std::views::iota(0u, std::max(wet_.length, 1u) - 1);
    return at(rank, std::ranges::partition_point(bins, is_lower) - bins.begin());
  }

  // The same in two steps, for a caller that searches many windows at once. The first gives the
  // rank among the window's runs, if it is one of them. The second takes the place in the window of
  // the bin that has that run, or otherwise of any bin.
  uint32_t in_window(uint32_t rank) const { return rank - dry_before(rank) - under_window_; }
  [[gnu::always_inline]] Found at(uint32_t rank, uint32_t bin) const {
    if (rank - under_dry_ - 1 < dry_) return {kDry, under_dry_, dry_};
    const uint32_t dry = dry_before(rank);
    if (in_window(rank) - 1 >= in_window_) [[unlikely]] {
      const Found found = among_strays(rank - dry);
      return {found.code, found.below + dry, found.within};
    }
    const uint32_t below = wet_.in_first(bin);
    return {wet_.low + bin, dry + under_window_ + below, wet_.in_first(bin + 1) - below};
  }

  // Calls visit(code, count) for each bin that has a wet run, in ascending order.
  [[gnu::always_inline]] void for_each_wet(auto visit) const {
    auto stray = wet_.strays.begin();
    for (; stray != wet_.strays.end() && stray->code < wet_.low; ++stray)
      visit(stray->code, stray->count);
    for (uint32_t bin = 0; bin < wet_.length; ++bin) {
      if (const uint32_t count = wet_.in_first(bin + 1) - wet_.in_first(bin))
        visit(wet_.low + bin, count);
    }
    for (; stray != wet_.strays.end(); ++stray) visit(stray->code, stray->count);
  }

 private:
  uint32_t wet_up_to(Code code) const {
    uint32_t count = wet_.in_first(
        std::clamp<Code>(code, wet_.low - 1, wet_.low + wet_.length - 1) - wet_.low + 1);
    for (const Stray& stray : wet_.strays) count += stray.code <= code ? stray.count : 0;
    return count;
  }

  uint32_t dry_before(uint32_t rank) const { return rank > under_dry_ ? dry_ : 0; }

  // The rank is among the wet runs.
  Found among_strays(uint32_t rank) const {
    uint32_t below = rank > under_window_ ? in_window_ : 0;
    for (const Stray& stray : wet_.strays) {
      if (below + stray.count >= rank) return {stray.code, below, stray.count};
      below += stray.count;
    }
    check_failed("the rank is among the runs", __FILE__, __LINE__);
  }

  WetCounts wet_;
  Code dry_place_;
  uint32_t in_window_, under_window_ = 0, dry_ = 0, under_dry_ = 0;
};

}  // namespace quorra::estimator::binned
