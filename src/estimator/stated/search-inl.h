// Finds the codes of a tile's values in several runs, from the series' keys alone. Values beyond
// the extremes get the code 0.
#if defined(QUORRA_STATED_SEARCH) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_STATED_SEARCH
#undef QUORRA_STATED_SEARCH
#else
#define QUORRA_STATED_SEARCH
#endif

#include "estimator/kernel/count-inl.h"
#include "estimator/stated/lines-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::stated::HWY_NAMESPACE {

template <class Key>
class TileSearch {
 public:
  // `keys` begin with the tile's.
  HWY_INLINE void load(const TileSeries& tile, std::span<const Key> keys) {
    pages_ = (tile.tallest + kPage - kMostSingles - 1) / kPage;
    height_ = std::max<size_t>(pages_ == 1 ? tile.lines() : tile.tallest, pages_ * kPage);
    sizes_ = tile.sizes<Key>();
    to_lines(tile, keys, keys_);
    Line<Key>* const lines = at_least(keys_, height_);
    for (size_t line = tile.shortest; line < height_; ++line) {
      for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>)
        pick(sizes_.pack(lane) > line, lines[line].pack(lane), kBeyond).store(&lines[line][lane]);
    }
  }

  // Calls visit(find), where find(values, lane) gives the codes of those lanes. If `kUsual`, the
  // usual heights get code of their own, without loops.
  template <bool kUsual>
  HWY_INLINE void with_finder(const auto& visit) const {
    const auto finder = [&](auto pages, auto height) HWY_ATTR {
      return [lines = keys_.data(), sizes = &sizes_, pages, height](Keys x, size_t lane)
                 HWY_ATTR { return find(lines, pages, height, x, lane, sizes->pack(lane)); };
    };
    if constexpr (kUsual && HWY_TARGET != HWY_SCALAR) {
      if (height_ == 32) return visit(finder(kKnown<1>, kKnown<32>));
      if (height_ == 36) return visit(finder(kKnown<1>, kKnown<36>));
      if (height_ == 40) return visit(finder(kKnown<1>, kKnown<40>));
    }
    visit(finder(pages_, height_));
  }

 private:
  using Keys = Pack<Key>;
  static constexpr Key kBeyond = std::numeric_limits<Key>::max();
  template <size_t kValue>
  static constexpr std::integral_constant<size_t, kValue> kKnown{};
  // Keys are searched by halving, a page at a time. A few more are quicker one by one.
  static constexpr size_t kPage = 31, kMostSingles = 10;

  static HWY_INLINE Keys find(const Line<Key>* lines, size_t pages, size_t height, Keys x,
                              size_t lane, Keys size) {
    // From the top down, so that `next` ends as the least key that is not below the value.
    Keys gap = 0, next = kBeyond;
    const size_t singles = height - pages * kPage;
#pragma GCC unroll 9
    for (size_t i = 0; i < singles; ++i) {
      const Keys key = lines[height - 1 - i].pack(lane);
      gap = plus(gap, key < x), next = pick(key < x, next, key);
    }
    for (size_t page = pages; page-- > 0;)
      gap = gap + halve(lines + page * kPage, lane, x, 0, next);
    return pick(gap == size, Keys(0), plus(gap + gap, next == x));
  }

  // As in kernel/count-inl.h, but the keys are too many for the registers.
  template <int kStride, class... Turns>
  static HWY_INLINE Keys pivot(const Line<Key>* lines, size_t lane) {
    return lines->pack(lane);
  }
  template <int kStride, class... Turns>
  static HWY_INLINE Keys pivot(const Line<Key>* lines, size_t lane, Flags<Key> right,
                               Turns... earlier) {
    return pick(right, pivot<2 * kStride>(lines + kStride, lane, earlier...),
                pivot<2 * kStride>(lines, lane, earlier...));
  }

  template <class... Turns>
  static HWY_INLINE Keys halve(const Line<Key>* page, size_t lane, Keys x, Keys found, Keys& next,
                               Turns... turns) {
    constexpr int kStride = (kPage + 1) >> (sizeof...(turns) + 1);
    if constexpr (kStride == 0) {
      return found;
    } else {
      const Keys key = pivot<2 * kStride>(page + kStride - 1, lane, turns...);
      const Flags<Key> right = key < x;
      next = pick(right, next, key);
      return halve(page, lane, x, estimator::HWY_NAMESPACE::with_bit<kStride>(found, right), next,
                   right, turns...);
    }
  }

  Lines<Key> keys_;
  Line<Key> sizes_;
  size_t pages_ = 0, height_ = 0;
};

}  // namespace quorra::estimator::stated::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
