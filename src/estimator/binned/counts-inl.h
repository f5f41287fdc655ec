// The counts of a block's windows, end to end. In memory each is a Count, which has 16 bits while
// the runs are few enough, and otherwise 32. In a summary they are packed in groups, whose bytes do
// not depend on that. Whatever is here may touch a group's worth beyond the end.
#if defined(QUORRA_BINNED_COUNTS_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_BINNED_COUNTS_INL_H_
#undef QUORRA_BINNED_COUNTS_INL_H_
#else
#define QUORRA_BINNED_COUNTS_INL_H_
#endif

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
    const Words both = load_words(counts + 2 * kLanes * v);
    pairs[v] = hn::And(both, hn::Set(kWords, UINT16_MAX));
    pairs[kPairVectors + v] = hn::ShiftRight<16>(both);
  }
  return pairs;
}

HWY_INLINE void store_group(const Pairs& pairs, uint16_t* counts) {
  for (size_t v = 0; v < kPairVectors; ++v) {
    const Words both = hn::Or(pairs[v], hn::ShiftLeft<16>(pairs[kPairVectors + v]));
    store_words(both, counts + 2 * kLanes * v);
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

  // Unpacks only the last group of them.
  HWY_INLINE void skip(size_t count) {
    size_t done = unread_;
    for (; done + kGroupCounts <= count; done += kGroupCounts) in_ += 1 + 4 * next_width();
    if (done < count) get_group(last_), done += kGroupCounts;
    unread_ = done - count;
  }

  ByteView rest() const { return std::as_bytes(std::span(in_, end_)); }

 private:
  static constexpr bool is_whole(uint32_t width) {
    return sizeof(Count) == 4 && width == kWholeCounts;
  }

  HWY_INLINE uint32_t next_width() const {
    const uint32_t width = *in_;
    if ((width > kWidest && !is_whole(width)) || ptrdiff_t{4} * width >= end_ - in_) [[unlikely]] {
      throw CorruptData("a summary's counts do not fit it");
    }
    __builtin_prefetch(in_ + 1024);
    return width;
  }

  HWY_INLINE void get_group(Count* to) {
    const uint32_t width = next_width();
    if (is_whole(width)) {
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

// put_counts() looks at so many groups at a time, and may load that far beyond the end.
constexpr size_t kGroupsAtOnce = kLanes;

// The last group is filled with zeros. Returns where they end.
template <class Count>
HWY_NOINLINE uint8_t* put_counts(const Count* counts, size_t total, uint8_t* out) {
  for (size_t left = groups_in(total); left > 0;) {
    std::array<Words, kGroupsAtOnce> bits;
    for (size_t group = 0; group < kGroupsAtOnce; ++group) {
      bits[group] = hn::Zero(kWords);
      for (size_t at = 0; at < kGroupCounts; at += sizeof(Words) / sizeof(Count))
        bits[group] = hn::Or(bits[group], load_words(counts + group * kGroupCounts + at));
    }
    uint32_t all_bits[kGroupsAtOnce];
    join_lanes(
        kWords, bits, [](Words a, Words b) HWY_ATTR { return hn::Or(a, b); }, all_bits);
    for (const uint32_t any : std::span(all_bits).first(std::min(left, kGroupsAtOnce))) {
      uint32_t width = width_of(sizeof(Count) == 2 ? (any | any >> 16) & UINT16_MAX : any);
      if (sizeof(Count) == 4 && width > kWidest) {
        width = kWholeCounts;
        std::memcpy(out + 1, counts, kGroupCounts * sizeof(Count));
      } else {
        pack(load_group(counts), width, out + 1);
      }
      *out = static_cast<uint8_t>(width);
      out += 1 + 4 * width, counts += kGroupCounts, --left;
    }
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
