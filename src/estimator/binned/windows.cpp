#include "estimator/binned/windows.h"

#include <algorithm>

namespace quorra::estimator::binned {
namespace {

// A stray costs about as much time as so many empty bins.
constexpr Code kBinsPerStray = 64;
// A window may grow by this much without a look at the codes. A first window may also have some
// bins for each run.
constexpr Code kFreeGrowth = 512, kFreeBinsPerRun = 8;

struct Range {
  Code low = INT32_MAX, high = INT32_MIN;

  Code length() const { return std::max<Code>(high - low + 1, 0); }
  bool has(Code code) const { return code >= low && code <= high; }
  Range with(Range other) const { return {std::min(low, other.low), std::max(high, other.high)}; }
};

Range window_of(const Windows& windows, uint32_t lane) {
  const Code low = windows.low[lane], length = windows.length[lane];
  return length > 0 ? Range{low, low + length - 1} : Range{};
}

// That of a few of a series' codes, which are not all dry.
Code rough_median(const NewCodes& codes, uint32_t lane) {
  std::array<int32_t, 9> few;
  size_t found = 0;
  for (size_t i = 0; i < codes.wet.size() && found < few.size(); ++i) {
    few[found] = codes.rows[codes.wet[i]][lane];
    if (few[found] == kDry) continue;
    ++found;
    i += codes.wet.size() / few.size();
  }
  std::ranges::sort(std::span(few).first(found));
  return few[found / 2];
}

// Grows `window` over as many of the codes as pays. They lead away from it, on one side.
Range extend(Range window, auto code, auto end) {
  Range best = window;
  for (Code taken = 1, best_gain = 0; code != end; ++code, ++taken) {
    const Range wider = window.with({code->code, code->code});
    if (wider.length() > kLongestWindow) break;
    const Code gain = taken * kBinsPerStray - (wider.length() - window.length());
    if (gain > best_gain) best = wider, best_gain = gain;
  }
  return best;
}

}  // namespace

void merge_strays(std::vector<Stray>& strays, size_t first_new) {
  if (first_new == strays.size()) return;
  const auto middle = strays.begin() + static_cast<ptrdiff_t>(first_new);
  if (!std::is_sorted(middle, strays.end())) std::sort(middle, strays.end());
  std::inplace_merge(strays.begin(), middle, strays.end());
  size_t last = 0;
  for (size_t next = 1; next < strays.size(); ++next) {
    if (strays[last] < strays[next]) {
      strays[++last] = strays[next];
    } else {
      strays[last].count += strays[next].count;
    }
  }
  strays.resize(last + 1);
}

std::optional<Ranges> near_ranges(const Windows& old, const NewCodes& codes) {
  Ranges near = codes.ranges;
  bool has_far_codes = false;
  for (uint32_t lane = 0; lane < kBlockCells; ++lane) {
    Range window = window_of(old, lane);
    const Code length = window.length();
    const Code growth =
        std::min(kFreeGrowth + (length > 0 ? 0 : kFreeBinsPerRun * std::ssize(codes.wet)),
                 kLongestWindow - length);
    if (window.with({near.least[lane], near.most[lane]}).length() <= length + growth) continue;
    has_far_codes = true;
    if (length == 0) window.low = window.high = rough_median(codes, lane);
    const Code each_way = (growth - 1) / 2;
    near.least[lane] = static_cast<int32_t>(std::max<Code>(window.low - each_way, INT32_MIN));
    near.most[lane] = static_cast<int32_t>(std::min<Code>(window.high + each_way, INT32_MAX));
  }
  return has_far_codes ? std::optional(near) : std::nullopt;
}

Windows widen(const Windows& old, const Ranges& near, std::vector<Stray>& far) {
  std::sort(far.begin(), far.end());
  Windows windows;
  auto end = far.begin();
  for (uint32_t lane = 0; lane < kBlockCells; ++lane) {
    Range window = window_of(old, lane).with({near.least[lane], near.most[lane]});
    const auto first = end;
    while (end != far.end() && end->lane == lane) ++end;
    if (first != end) {
      const auto above = std::ranges::upper_bound(first, end, window.high, {}, &Stray::code);
      window = extend(window, above, end);
      window = extend(window, std::reverse_iterator(above), std::reverse_iterator(first));
    }
    windows.length[lane] = static_cast<int32_t>(window.length());
    windows.low[lane] = window.length() > 0 ? static_cast<int32_t>(window.low) : 0;
  }
  return windows;
}

}  // namespace quorra::estimator::binned
