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

// That of a few of them.
Code rough_median(std::span<const int32_t> codes) {
  std::array<int32_t, 9> few;
  for (size_t i = 0; i < few.size(); ++i) few[i] = codes[i * codes.size() / few.size()];
  std::ranges::sort(few);
  return few[few.size() / 2];
}

// Grows `window` over as many of the codes as pays. They lead away from it, on one side.
Range extend(Range window, auto code, auto end) {
  Range best = window;
  for (Code taken = 1, best_gain = 0; code != end; ++code, ++taken) {
    const Range wider = window.with({*code, *code});
    if (wider.length() > kLongestWindow) break;
    const Code gain = taken * kBinsPerStray - (wider.length() - window.length());
    if (gain > best_gain) best = wider, best_gain = gain;
  }
  return best;
}

// For a series with some codes that are far from the rest.
Range choose(Range window, Code growth, const NewCodes& codes, uint32_t lane,
             std::vector<int32_t>& column, std::vector<Stray>& strays) {
  column.clear();
  for (const uint32_t run : codes.wet) {
    if (codes.rows[run][lane] != kDry) column.push_back(codes.rows[run][lane]);
  }
  if (window.length() == 0) window.low = window.high = rough_median(column);
  const Range near{window.low - (growth - 1) / 2, window.high + (growth - 1) / 2};
  std::erase_if(column, [&](Code code) {
    if (near.has(code)) window = window.with({code, code});
    return near.has(code);
  });
  std::ranges::sort(column);
  const auto above = std::ranges::upper_bound(column, window.high);
  window = extend(window, above, column.end());
  window = extend(window, std::reverse_iterator(above), column.rend());
  for (const Code code : column) {
    if (!window.has(code)) strays.push_back({lane, 1, code});
  }
  return window;
}

// Those before `first_new` are in order already.
void merge(std::vector<Stray>& strays, size_t first_new) {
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

}  // namespace

Windows widen(const Windows& old, const NewCodes& codes, std::vector<Stray>& strays) {
  const size_t old_strays = strays.size();
  std::vector<int32_t> column;
  Windows windows;
  for (uint32_t lane = 0; lane < kBlockCells; ++lane) {
    const Code length = old.length[lane];
    const Range before = length > 0 ? Range{old.low[lane], old.low[lane] + length - 1} : Range{};
    const Code growth =
        std::min(kFreeGrowth + (length > 0 ? 0 : kFreeBinsPerRun * std::ssize(codes.wet)),
                 kLongestWindow - length);
    Range window = before.with({codes.least[lane], codes.most[lane]});
    if (window.length() > length + growth) [[unlikely]] {
      window = choose(before, growth, codes, lane, column, strays);
    }
    windows.length[lane] = static_cast<int32_t>(window.length());
    windows.low[lane] = window.length() > 0 ? static_cast<int32_t>(window.low) : 0;
  }
  for (const auto& [run, lane, code] : codes.escaped) strays.push_back({lane, 1, code});
  if (strays.size() > old_strays) merge(strays, old_strays);
  return windows;
}

}  // namespace quorra::estimator::binned
