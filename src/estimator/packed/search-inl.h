// Finds the gap of each of a tile's values.
#if defined(QUORRA_PACKED_SEARCH) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_SEARCH
#undef QUORRA_PACKED_SEARCH
#else
#define QUORRA_PACKED_SEARCH
#endif

#include "estimator/packed/counts-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

// For one value in each series. It picks the eight rows that hold it, and then halves those.
template <class Real>
class Search {
 public:
  using Key = KeyOf<Real>;
  using Keys = Pack<Key>;
  static_assert(kSpareRows == 8);

  HWY_INLINE Search(Keys x, const Row<Key>* rows, const RoomLine& room, size_t lane)
      : x_(x), code_(0), room_(held(load_narrow<Key>(&room[lane]))) {
#pragma GCC unroll 8
    for (size_t i = 0; i < kSpareRows; ++i) keys_[i] = held(rows[i].key.pack(lane));
  }

  // With the next eight rows, which are loaded once for both searches.
  static HWY_INLINE void go_on(const Row<Key>* rows, const RoomLine& room, size_t lane, Search& a,
                               Search& b) {
    const Keys border = rows[-1].key.pack(lane);
    const auto a_beyond = a.x_ > border, b_beyond = b.x_ > border;
    const auto take = [&](Keys keys, Pack<Real>& to_a, Pack<Real>& to_b) HWY_ATTR {
      const Pack<Real> loaded = in_register(held(keys));
      to_a = pick(a_beyond, loaded, to_a), to_b = pick(b_beyond, loaded, to_b);
    };
    a.code_ = held(plus(used(a.code_), a_beyond)), b.code_ = held(plus(used(b.code_), b_beyond));
    take(load_narrow<Key>(&room[lane]), a.room_, b.room_);
#pragma GCC unroll 8
    for (size_t i = 0; i < kSpareRows; ++i) take(rows[i].key.pack(lane), a.keys_[i], b.keys_[i]);
  }

  // A code is twice the number of keys below the value, plus 1 for a tie. The lowest four bits of
  // `room` are the gap's.
  template <class Code>
  HWY_INLINE void finish(Code* codes, Code* room) {
    const Keys gap = halve<1>(halve<2>(halve<4>(used(code_)))), twice = gap + gap;
    store_narrow(plus(twice, x_ == used(keys_[0])), codes);
    store_narrow(room_of(twice, used(room_)), room);
  }

  // The same `room`, for values whose codes are known.
  template <class Code>
  static HWY_INLINE void recall(const Code* codes, std::span<const RoomLine> lines, size_t lane,
                                Code* room) {
    const Keys code = load_narrow<Key>(codes);
    Keys eight = load_narrow<Key>(&lines[0][lane]), last = 2 * kSpareRows - 1;
    for (const RoomLine& line : lines.subspan(1)) {
      eight = pick(code > last, load_narrow<Key>(&line[lane]), eight);
      last = last + 2 * kSpareRows;
    }
    store_narrow(room_of(code, eight), room);
  }

 private:
  static HWY_INLINE Keys room_of(Keys code, Keys eight_gaps) {
    return shift_down(eight_gaps, (code << 3 & 16) | (code & 12));
  }

  // GCC keeps two copies of each vector of integers that a loop changes, but only one of floats.
  static HWY_INLINE Pack<Real> held(Keys keys) { return reinterpret<Real>(keys); }
  static HWY_INLINE Keys used(Pack<Real> bits) { return reinterpret<Key>(bits); }

  template <size_t kHalf>
  HWY_INLINE Keys halve(Keys part) {
    const auto beyond = x_ > used(keys_[kHalf - 1]);
#pragma GCC unroll 4
    for (size_t i = 0; i < kHalf; ++i) keys_[i] = pick(beyond, keys_[kHalf + i], keys_[i]);
    return plus(part + part, beyond);
  }

  Keys x_;
  Pack<Real> code_, room_, keys_[kSpareRows];
};

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
