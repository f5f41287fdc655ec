// escapes.h for a vector of series. Which cells escape, and how, cannot be predicted, so nothing
// here branches on that.
#if defined(QUORRA_KERNEL_ESCAPES) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_KERNEL_ESCAPES
#undef QUORRA_KERNEL_ESCAPES
#else
#define QUORRA_KERNEL_ESCAPES
#endif

#include <bit>

#include "estimator/escapes.h"
#include "estimator/kernel/pack-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::HWY_NAMESPACE {

// Consecutive values, in the lanes that have a bit, and 0 in the others. It reads no more than
// those.
template <class Real>
HWY_INLINE Pack<Real> expand(uint32_t lanes, const std::byte* values) {
#if HWY_TARGET <= HWY_AVX3
  using Vector = Pack<Real>::Vector;
  if constexpr (sizeof(Real) == 4) {
    return Vector{_mm512_maskz_expandloadu_ps(lanes, values)};
  } else {
    return Vector{_mm512_maskz_expandloadu_pd(lanes, values)};
  }
#elif HWY_TARGET == HWY_AVX2
  // By 32-bit words. The last is 0 unless every lane has a bit.
  constexpr size_t kWords = sizeof(Real) / 4;
  static constexpr auto kSources = [] {
    std::array<std::array<uint8_t, 8>, 1 << kLanes<Real>> sources{};
    for (size_t bits = 0; bits < sources.size(); ++bits) {
      for (uint8_t word = 0, next = 0; word < 8; ++word) {
        sources[bits][word] = bits >> word / kWords & 1 ? next++ : 7;
      }
    }
    return sources;
  }();
  const auto present = hn::FirstN(kTag<int32_t>, std::popcount(lanes) * kWords);
  const auto words =
      hn::MaskedLoad(present, kTag<int32_t>, reinterpret_cast<const int32_t*>(values));
  const auto sources = load_bytes<int32_t>(kSources[lanes].data()).v;
  return hn::BitCast(kTag<Real>,
                     hn::TableLookupLanes(words, hn::IndicesFromVec(kTag<int32_t>, sources)));
#else
  Real spread[kLanes<Real>] = {};
  for (; lanes != 0; lanes &= lanes - 1, values += sizeof(Real)) {
    std::memcpy(&spread[std::countr_zero(lanes)], values, sizeof(Real));
  }
  return Pack<Real>::load(spread);
#endif
}

// `values` are those of the tile's cells that have a bit. Calls action(first lane, where, keys) for
// each vector that has any of them.
template <class Real>
HWY_INLINE void for_vectors_of(uint32_t cells, const std::byte* values, auto action) {
  constexpr uint32_t kAll = (1 << kLanes<Real>)-1;
  while (cells != 0) {
    const size_t lane = std::countr_zero(cells) & (kTileCells - kLanes<Real>);
    const uint32_t own = cells >> lane & kAll;
    action(lane, Flags<KeyOf<Real>>::from_bits(own), to_key(expand<Real>(own, values)));
    cells ^= own << lane, values += std::popcount(own) * sizeof(Real);
  }
}

// Escapes::add().
template <class Key>
HWY_INLINE void add_escapes(Escapes<Key, kTileCells>& escapes, size_t lane, Escape kind,
                            Flags<Key> where, Pack<Key> x, uint32_t half_way) {
  using Keys = Pack<Key>;
  const Keys seen = plus(Keys::load(&escapes.count[kind][lane]), where);
  seen.store(&escapes.count[kind][lane]);
  if (kind >= kKeyedEscapes) return;

  const Keys flip = -Key{kind == kAboveMax};
  const auto beyond = [&](Keys other) HWY_ATTR { return where & ((x ^ flip) < (other ^ flip)); };
  const Flags<Key> first = where & (seen == 1), watched = Keys(Key{kind}) == Key{kWatched};
  const Keys before = Keys::load(&escapes.key[kind][lane]);
  const Flags<Key> replaces = first | (beyond(before) & ~watched);
  const Keys kept = pick(replaces, x, before);
  kept.store(&escapes.key[kind][lane]);
  const Keys ties = plus(Keys::load(&escapes.ties[kind][lane]), where & (x == before));
  pick(replaces, Keys(0), ties).store(&escapes.ties[kind][lane]);

  Key* const rows[] = {escapes.from_waypoint[kBelowMin], escapes.from_waypoint[kAboveMax],
                       escapes.under_observed};
  Keys passed = pick(first, Keys(0), plus(Keys::load(rows[kind] + lane), beyond(before) & watched));
  if (const Flags<Key> far = where & ~watched & (seen > half_way - 1); half_way > 0 && far.any()) {
    const Flags<Key> arrives = far & (seen == half_way);
    const Keys waypoint = Keys::load(&escapes.waypoint[kind][lane]);
    passed = pick(arrives, Keys(1), plus(passed, beyond(waypoint) & (passed != 0)));
    pick(arrives, kept, waypoint).store(&escapes.waypoint[kind][lane]);
  }
  passed.store(rows[kind] + lane);
}

}  // namespace quorra::estimator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
