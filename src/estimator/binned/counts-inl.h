// The counts of a block's windows, end to end. In memory each is a Count, which has 16 bits while
// the runs are few enough, and otherwise 32. In a summary they are packed in groups, whose bytes do
// not depend on that. Whatever is here may touch a group's worth beyond the end.
#if defined(QUORRA_BINNED_COUNTS_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_BINNED_COUNTS_INL_H_
#undef QUORRA_BINNED_COUNTS_INL_H_
#else
#define QUORRA_BINNED_COUNTS_INL_H_
#endif

#include <bit>
#include <numeric>

#include "estimator/binned/packing-inl.h"
#include "platform/base/errors.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::binned::HWY_NAMESPACE {

// A group begins with the bits of each count. Neighbours make a pair.
constexpr size_t kGroupCounts = 2 * kPairs;
constexpr uint32_t kWholeCounts = 32;  // for any that need more than kWidest
constexpr size_t groups_in(size_t counts) { return (counts + kGroupCounts - 1) / kGroupCounts; }

HWY_INLINE Pairs load_group(const uint16_t* counts) {
  Pairs pairs;
  for (size_t v = 0; v < kPairVectors; ++v) {
    Words both;
    hwy::CopyBytes<sizeof both>(counts + 2 * kLanes * v, &both);
    pairs[v] = hn::And(both, hn::Set(kWords, UINT16_MAX));
    pairs[kPairVectors + v] = hn::ShiftRight<16>(both);
  }
  return pairs;
}

HWY_INLINE void store_group(const Pairs& pairs, uint16_t* counts) {
  for (size_t v = 0; v < kPairVectors; ++v) {
    const Words both = hn::Or(pairs[v], hn::ShiftLeft<16>(pairs[kPairVectors + v]));
    hwy::CopyBytes<sizeof both>(&both, counts + 2 * kLanes * v);
  }
}

HWY_INLINE Pairs load_group(const uint32_t* counts) {
  Pairs pairs;
  for (size_t v = 0; v < kPairVectors; ++v)
    hn::LoadInterleaved2(kWords, counts + 2 * kLanes * v, pairs[v], pairs[kPairVectors + v]);
  return pairs;
}

HWY_INLINE void store_group(const Pairs& pairs, uint32_t* counts) {
  for (size_t v = 0; v < kPairVectors; ++v)
    hn::StoreInterleaved2(pairs[v], pairs[kPairVectors + v], kWords, counts + 2 * kLanes * v);
}

// Unpacks counts straight to where they are needed.
template <class Count>
class CountReader {
 public:
  CountReader(const uint8_t* first, const uint8_t* end) : in_(first), end_(end) {}

  // Copies out the next so many. Throws CorruptData.
  HWY_INLINE void get(size_t count, Count* to) {
    std::memcpy(to, &last_[kGroupCounts - unread_], kGroupCounts * sizeof(Count));
    size_t done = unread_;
    for (; done < count; done += kGroupCounts) get_group(to + done);
    if (done > unread_) std::memcpy(last_, to + done - kGroupCounts, kGroupCounts * sizeof(Count));
    unread_ = done - count;
  }

  ByteView rest() const { return std::as_bytes(std::span(in_, end_)); }

 private:
  HWY_INLINE void get_group(Count* to) {
    const uint32_t width = *in_;
    const bool is_whole = sizeof(Count) == 4 && width == kWholeCounts;
    if ((width > kWidest && !is_whole) || ptrdiff_t{4} * width >= end_ - in_) [[unlikely]] {
      throw CorruptData("a summary's counts do not fit it");
    }
    __builtin_prefetch(in_ + 1024);
    if (is_whole) {
      std::memcpy(to, in_ + 1, kGroupCounts * sizeof(Count));
    } else {
      store_group(unpack(in_ + 1, width), to);
    }
    in_ += 1 + 4 * width;
  }

  const uint8_t *in_, *end_;
  size_t unread_ = 0;  // at the end of the last group
  Count last_[2 * kGroupCounts] = {};
};

// The last group is filled with zeros. `widths` is scratch, with a byte for each group. Returns
// where they end.
template <class Count>
HWY_NOINLINE uint8_t* put_counts(const Count* counts, size_t total, uint8_t* widths, uint8_t* out) {
  // The widths are found first, because one loop would be a long chain of dependent steps.
  for (size_t group = 0; group < groups_in(total); ++group) {
    uint64_t any = 0;
    for (size_t i = 0; i < kGroupCounts; i += sizeof any / sizeof(Count))
      any |= load<uint64_t>(counts + kGroupCounts * group + i);
    any |= any >> 32;
    if (sizeof(Count) == 2) any |= any >> 16;
    const uint32_t width = std::bit_width(static_cast<Count>(any));
    widths[group] = width > kWidest ? kWholeCounts : width;
  }
  for (size_t group = 0; group < groups_in(total); ++group, counts += kGroupCounts) {
    const uint32_t width = *out = widths[group];
    if (sizeof(Count) == 4 && width == kWholeCounts) {
      std::memcpy(out + 1, counts, kGroupCounts * sizeof(Count));
    } else {
      pack(load_group(counts), width, out + 1);
    }
    out += 1 + 4 * width;
  }
  return out;
}

// Turns counts into running sums, which may wrap.
template <class Count>
HWY_NOINLINE void accumulate(Count* counts, size_t total) {
#if HWY_TARGET != HWY_SCALAR
  if constexpr (sizeof(Count) == 2) {
    const hn::Repartition<uint16_t, decltype(kWords)> d;
    const Words lanes = hn::Iota(kWords, 0), last = hn::Set(kWords, kLanes - 1);
    auto carry = hn::Zero(d);
    for (size_t at = 0; at < total; at += 2 * kLanes) {
      // These work within each 128 bits.
      auto sums = hn::Load(d, counts + at);
      sums += hn::ShiftLeftLanes<1>(d, sums);
      sums += hn::ShiftLeftLanes<2>(d, sums);
      sums += hn::ShiftLeftLanes<4>(d, sums);
      auto ends = hn::Broadcast<7>(sums);
      const auto ends_at = [&](Words from) HWY_ATTR {
        return hn::TableLookupLanes(hn::BitCast(kWords, ends), hn::IndicesFromVec(kWords, from));
      };
      for (uint32_t by = 4; by < kLanes; by *= 2) {
        const Words before = ends_at(hn::And(lanes - hn::Set(kWords, by), last));
        const auto earlier = hn::BitCast(d, hn::IfThenZeroElse(hn::FirstN(kWords, by), before));
        sums += earlier, ends += earlier;
      }
      hn::Store(sums + carry, d, counts + at);
      carry += hn::BitCast(d, ends_at(last));
    }
    return;
  }
#endif
  std::partial_sum(counts, counts + total, counts);
}

}  // namespace quorra::estimator::binned::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
