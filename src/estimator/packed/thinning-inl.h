// The part of a round that decides which markers stay, with what keys, and which gaps are split.
// `I` is a key, or a Pack of them. Only the last of its three loops must wait for its own results.
#if defined(QUORRA_PACKED_THINNING) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_THINNING
#undef QUORRA_PACKED_THINNING
#else
#define QUORRA_PACKED_THINNING
#endif

#include "estimator/packed/limit-inl.h"
#include "estimator/packed/rules-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

template <class Real, class I = KeyOf<Real>>
class Thinning {
 public:
  using Key = KeyOf<Real>;

  // The thresholds outlive it.
  Thinning(Moment now, std::span<const Key> thresholds, bool early)
      : now_(std::move(now)), limits_(now_), thresholds_(thresholds), early_(early) {}

  // marker_at(size) has ended. For each other after the first, it calls tell(i, marker, stays,
  // splits), where the last is about the gap below that marker.
  HWY_INLINE void judge(size_t size, auto marker_at, auto tell) {
    if (items_.size() <= size) items_.resize(2 * size), movers_.resize(2 * size);
    round_keys(survey(size, marker_at));
    const Item* const items = items_.data();
    End last = lower_end(items[0]);
    F limit = kAny, aim = kAny, last_aim = 0;
    for (size_t i = 1; i < size; ++i) {
      const Item &own = items[i], &next = items[i + 1];
      // A gap's limit is the least at any of its ranks, so it is the least of its parts' limits.
      limit = min(limit, own.limit), aim = min(aim, own.aim);
      const F width = Own::real(next.x.below) - last.up_to;
      // A gap with one sure marker may be just ahead of a sweep, so it keeps its reserve.
      const F unused = max((limit - max(last.doubt, next.doubt)) * own.unused,
                           (limit - min(last.doubt, next.doubt)) * own.reserved);
      const F join_aim = pick(Own::is_short(reinterpret<Key>(last.key), own.x.key), aim,
                              aim * tuning::kLongKeyAim + tuning::kLongKeyRanks);
      const Flag crowded = (unused - tuning::kSlack > limit - width) |
                           (need(tuning::kJoin, width, last.doubt + next.doubt) > join_aim);
      const Flag stays = (own.unused < 0) | (width > limit) | ((width > 0) & crowded);

      const F below = Own::real(own.x.below) - last.up_to;
      const Flag is_open = own.x.key - 1 > reinterpret<Key>(last.key);
      const Flag may_fill =
          need(tuning::kSplit, below, last.doubt + own.doubt) > max(aim, last_aim);
      tell(i, own.x, stays, stays & (below > 0) & is_open & may_fill);
      const End end = lower_end(own);
      last = {pick(stays, end.key, last.key), pick(stays, end.up_to, last.up_to),
              pick(stays, end.doubt, last.doubt)};
      last_aim = aim, limit = pick(stays, F(kAny), limit), aim = pick(stays, F(kAny), aim);
    }
  }

 private:
  using Own = Rules<Real, I>;
  using F = typename Own::F;
  using Flag = typename Own::Flag;

  static constexpr Real kAny = std::numeric_limits<Real>::max();

  // A marker, and the gap that there would be without it.
  struct alignas(sizeof(I)) Item {
    Bounds<I> x;
    F doubt;
    F limit, aim;  // for that gap's width
    F unused;      // the share of its spare ranks that a drop must leave, or -1 if none is allowed
    F reserved;    // the share of its limit that counting leaves, and more
    I can_move;    // 1 or 0
  };
  // All floats, of which GCC keeps fewer copies in a loop. The key is only stored as one.
  struct End {
    F key, up_to, doubt;
  };
  static HWY_INLINE End lower_end(const Item& item) {
    return {reinterpret<Real>(item.x.key), Own::real(item.x.up_to), item.doubt};
  }

  // The width that a gap may come to have. That part of it which is doubt does not grow.
  static HWY_INLINE F need(const tuning::Weights& weights, F width, F doubt) {
    return (width * weights.width + weights.constant) - min(doubt, width + width) * weights.doubt;
  }

  // Returns the number of movers.
  HWY_NOINLINE size_t survey(size_t size, auto marker_at) {
    Item* const items = items_.data();
    uint32_t* mover = movers_.data();
    for (const size_t i : {size_t{0}, size})
      items[i].x = marker_at(i), items[i].doubt = Own::real(Own::doubt(items[i].x)),
      items[i].limit = 0;
    for (size_t i = 1; i < size; ++i) {
      const Bounds<I> before = marker_at(i - 1), x = marker_at(i), next = marker_at(i + 1);
      const F under = Own::real(before.up_to), over = Own::real(I(now_.runs) - next.below);
      const F width = Own::real(next.below - before.up_to), ranks = limits_.ranks(under, over);
      Flag free = next.key != kNoKey<Key>;
      for (const Key threshold : thresholds_) free = free & (x.key != threshold);
      // Such as an escape without ties.
      const Flag lone =
          free & (x.up_to == before.up_to + 1) & negated(Own::is_short(before.key, x.key));
      const F limit = floor(ranks) * 2, reserved = limits_.reserved(ranks);
      const Flag can_move = lone & negated(width > limit);
      const F unused = pick(lone, F(early_ ? tuning::kUnusedWhenEarly : tuning::kUnused),
                            pick(free, F(tuning::kUnused), -1));
      items[i] = {x,
                  Own::real(Own::doubt(x)),
                  limit,
                  aim_at(now_.mirrored ? min(under, over) : under, width, ranks) - reserved,
                  unused,
                  reserved * tuning::kSureReserve / (limit + 1),
                  pick(can_move, I(1), 0)};
      *mover = i, mover += any(can_move);
    }
    return mover - movers_.data();
  }

  // The limit, but less near an answer, and less a margin for chance.
  HWY_INLINE F aim_at(F under, F width, F ranks) const {
    const F middle = under + width * 0.5f;
    F urgency = 0;
    for (const auto& three : now_.claims) {
#pragma GCC unroll 3
      for (const Moment::Claim& claim : three)
        urgency = max(urgency, F(claim.urgency) - abs(middle - claim.rank) * claim.decay);
    }
    return ranks * (F(2) - urgency) - sqrt(ranks) * tuning::kChance;
  }

  // Any key between two markers has the `up_to` of the lower, and the `below` of the upper.
  HWY_NOINLINE void round_keys(size_t movers) {
    while (movers-- > 0) {
      Item* const own = &items_[movers_[movers]];
      const Bounds<I> before = own[-1].x, x = own->x;
      const I lowest = to_key(to_value<Real>(x.key) * (1 - tuning::kRounding) +
                              to_value<Real>(before.key) * tuning::kRounding);
      const I rounder = Own::roundest(max(before.key, min(lowest, x.key - 1)), x.key);
      const Flag moves = (own->can_move > 0) & (rounder < x.key);
      own->x.key = pick(moves, rounder, x.key), own->x.up_to = pick(moves, before.up_to, x.up_to);
      own[1].limit = pick(moves, min(own->limit, own[1].limit), own[1].limit);
    }
  }

  const Moment now_;
  const Limits<Real, F> limits_;
  const std::span<const Key> thresholds_;
  const bool early_;
  std::vector<Item> items_;
  std::vector<uint32_t> movers_;  // the items in which some key can move
};

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
