// One series' exact count of runs in each bin, as it is read.
#pragma once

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
  const std::byte* sums = kNoSums.data();
  uint32_t sum_bytes = 2, sum_mask = UINT16_MAX;
  std::span<const Stray> strays;  // ascending

  uint32_t in_first(uint32_t bins) const {
    return (load<uint32_t>(sums + size_t{bins} * sum_bytes) - load<uint32_t>(sums)) & sum_mask;
  }

  static constexpr std::array<std::byte, 4> kNoSums{};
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
    if (rank > under_dry_ && rank - under_dry_ <= dry_) return {kDry, under_dry_, dry_};
    const uint32_t passed = rank > under_dry_ ? dry_ : 0;
    Found found = wet_at(rank - passed);
    found.below += passed;
    return found;
  }

  // Calls visit(code, count) for each bin that has a wet run, in ascending order.
  void for_each_wet(auto visit) const {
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

  Found wet_at(uint32_t rank) const {
    if (const uint32_t inside = rank - under_window_; inside - 1 < in_window_) [[likely]] {
      uint32_t bin = 0;
      for (uint32_t left = wet_.length; left > 1; left -= left / 2)
        bin += left / 2 & -uint32_t{wet_.in_first(bin + left / 2) < inside};
      const uint32_t before = wet_.in_first(bin);
      return {wet_.low + bin, under_window_ + before, wet_.in_first(bin + 1) - before};
    }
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
