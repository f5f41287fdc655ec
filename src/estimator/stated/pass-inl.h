// Round::pass(), for as many series as a vector has lanes. Prices and choices are worked out side
// by side. Each series then makes only a few changes, so those are made to one series at a time.
#if defined(QUORRA_STATED_PASS) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_STATED_PASS
#undef QUORRA_STATED_PASS
#else
#define QUORRA_STATED_PASS
#endif

#include "estimator/stated/admit-inl.h"
#include "estimator/stated/limits-inl.h"
#include "estimator/stated/round.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::stated::HWY_NAMESPACE {

constexpr size_t kPassSeries = kLanes<float>;

template <class Real, class Word>
class Pass {
 public:
  using Key = KeyOf<Real>;

  // Series within one list of keys and words, which has room for one marker before them, and after
  // them for the tallest and a stretch. Lanes that are not used have no markers.
  struct Batch {
    const Key* keys;
    const Word* words;
    Line<int32_t> start, size;
  };

  explicit Pass(const RoundRules<Key>& rules) : rules_(rules) {}

  HWY_NOINLINE void decide(const Batch& batch, int moves) {
    batch_ = &batch;
    height_ = *std::max_element(batch.size.begin(), batch.size.begin() + kPassSeries);
    const Ints size = batch.size.pack(0);
    Ints mask = size | 15;
    for (int shift = 1; shift < 32; shift *= 2) mask = mask | mask >> shift;
    moves > 0 ? price<true>(mask) : price<false>(mask);
    spare_thresholds();
    changes_ = 0, counts_ = {};
    const auto price_of = [&](Ints entry) HWY_ATTR { return reinterpret<float>(entry & ~mask); };

    Ints surplus = size - rules_.slots;
    const Ints excess = surplus - rules_.reserve;
    const Ints bearable = surplus - max(min(excess, 1), excess >> 3);
    for (Ints left = max(surplus >> 1, min(surplus, tuning::kDropsAtOnce)); (left > 0).any();) {
      const Ints cheapest = best<false>(drops_);
      const Floats most =
          pick(surplus > bearable, Floats(tuning::kTopPressure), tuning::kMostPressure);
      const Bools taken = (left > 0) & (price_of(cheapest) <= most);
      drop(taken, cheapest & mask);
      left = pick(taken, left - 1, 0), surplus = minus(surplus, taken);
    }

    Bools moving = Bools::all(true);
    for (int move = 0; move < moves; ++move, surplus = surplus + 1) {
      const Ints fullest = best<true>(splits_), gap = fullest & mask;
      const Floats relief = price_of(fullest);
      moving = moving & (relief > 0);
      if (!moving.any()) break;
      for_each_place(moving, gap, [splits = splits_[0].data(), drops = drops_[0].data()](int i) {
        splits[i] = 0, drops[i - kRow] = drops[i] = kSpared;
      });
      if (const Bools needs_slot = moving & (surplus >= 0); needs_slot.any()) {
        const Ints cheapest = best<false>(drops_);
        const Floats price = price_of(cheapest);
        const Bools trades =
            needs_slot & (price <= tuning::kMostPressure) & (relief > price * tuning::kWorthMoving);
        drop(trades, cheapest & mask);
        moving = moving &
                 (~needs_slot | trades | (relief > tuning::kWorthMoving * tuning::kMostPressure));
        if (!moving.any()) break;
      }
      step_into(pick(moving, gap, 1), move);
      note(moving, gap, move);
    }
  }

  // Writes one series of that batch, as changed. There is room for a stretch beyond its end.
  HWY_INLINE MarkerCursor<Key, Word> apply(size_t lane, MarkerCursor<Key, Word> out) const {
    const Key* const keys = batch_->keys + batch_->start[lane];
    const Word* const words = batch_->words + batch_->start[lane];
    size_t next = 0;
    for (const Change& change : std::span(list_).first(counts_[lane])) {
      const size_t place = change.place[lane];
      const int32_t move = change.move[lane];
      out.template append<16>(keys + next, words + next, place - next);
      // A drop writes a marker too, and leaves it to be overwritten.
      const bool adds = move >= 0;
      *out.key = steps_[adds ? move : 0].key[lane], *out.word = steps_[adds ? move : 0].word[lane];
      out.skip(adds), next = place + !adds;
    }
    out.template append<kStretch>(keys + next, words + next, batch_->size[lane] - next);
    return out;
  }

 private:
  using Ints = Pack<int32_t>;
  using Floats = Pack<float>;
  using Bools = Flags<int32_t>;
  using Words = Counts<Word>;
  static constexpr int32_t kSpared = std::bit_cast<int32_t>(kNever);
  static constexpr int kRow = kTileCells;

  struct Unpacked {
    Line<float> up_to, below, first_rank, last_rank;
  };
  // For each series: the marker before which a change falls, and its move, or -1 for a drop.
  struct Change {
    Line<int32_t> place, move;
  };
  struct Step {
    Line<Key> key;
    Line<Word> word;
  };

  static HWY_INLINE void unpack(const Line<Word>& words, Unpacked& out) {
    for (size_t i = 0; i < kPassSeries; ++i) {
      out.up_to[i] = Words::up_to(words[i]), out.below[i] = Words::below(words[i]);
      out.first_rank[i] = Words::first_rank(words[i]);
      out.last_rank[i] = Words::last_rank(words[i]);
    }
  }

  template <bool kSplits>
  HWY_NOINLINE void price(Ints mask) {
    // Two more lines than any series has, so that none needs a case of its own.
    const size_t lines = size_t(height_ + 2 + 3) / 4 * 4;
    const Ints size = batch_->size.pack(0);
    const auto* const start = batch_->start.data();
    Line<Word>* const words = at_least(words_, lines);
    Line<Key>* const keys = at_least(keys_, lines);
    Unpacked* const markers = at_least(unpacked_, lines);
    Line<int32_t>* const drops = at_least(drops_, lines + 2);
    Line<int32_t>* const splits = at_least(splits_, lines + 2);
    to_lines<kPassSeries>(batch_->words, start, height_, words);
    if constexpr (kSplits) to_lines<kPassSeries>(batch_->keys, start, height_, keys);
    for (int i = 0; i < height_; ++i) unpack(words[i], markers[i]);

    for (int i = 1; i < height_; ++i) {
      const Bools has_gap = size > i, has_next = size > i + 1;
      const Floats up_to = markers[i - 1].up_to.pack(0);
      const auto entry = [&](int upper) HWY_ATTR {
        const Floats price = pressure(markers[i - 1], markers[upper], upper > i);
        return (reinterpret<int32_t>(price) & (mask ^ INT32_MAX)) | i;
      };
      pick(has_next, entry(i + 1), kSpared).store(&drops[i]);
      if constexpr (kSplits) {
        const Bools open = has_gap & (markers[i].below.pack(0) > up_to) &
                           Bools::from_bits(apart(keys[i - 1], keys[i]));
        pick(open, entry(i), 0).store(&splits[i]);
      }
    }
  }

  // Round::pressure().
  HWY_INLINE Floats pressure(const Unpacked& lower, const Unpacked& upper, bool joined) const {
    const Floats up_to = lower.up_to.pack(0), below = upper.below.pack(0);
    const Floats mass = max(upper.first_rank.pack(0) - lower.last_rank.pack(0), 0.f);
    const Floats width = below - up_to;
    const Floats ranks =
        ranks_allowed(rules_.claims, up_to, Floats(rules_.runs) - below, rules_.runs);
    Floats urgency = 0;
    for (const auto& answer : rules_.answers) {
      const Floats distance = max(max(up_to - answer.rank, Floats(answer.rank) - below), 0.f);
      urgency = max(urgency, (Floats(1) - distance * answer.per_rank) * answer.urgency);
    }
    const Floats room = ranks * (2 * tuning::kSpareRoom) + tuning::kLeastRoom - width;
    const Floats limit = limit_of(ranks), full = full_width(limit);
    const Floats open = min((mass + width * tuning::kWidthShare + 1) * (urgency + 1) / room,
                            tuning::kTopOpenPressure);
    if (!joined) return pick(width >= full, Floats(0), open);
    const Floats doubt = min(lower.below.pack(0) - up_to, below - upper.up_to.pack(0));
    const Floats paced =
        ranks_paced(rules_.claims, up_to, Floats(rules_.runs) - below, rules_.runs);
    const Floats widest = min(paced * 2, doubt + limit * tuning::kMostCertainShare + 1);
    return pick(width > min(limit, max(widest, full)), Floats(kNever),
                pick(width > full, width / (limit + 1) * tuning::kTopPressure, open));
  }

  // A bit for each series in which some key lies between these.
  static HWY_INLINE uint32_t apart(const Line<Key>& lower, const Line<Key>& upper) {
    uint32_t bits = 0;
    for (size_t lane = 0; lane < kPassSeries; lane += kLanes<Key>)
      bits |= (lower.pack(lane) + 1 < upper.pack(lane)).bits() << lane;
    return bits;
  }

  HWY_INLINE void spare_thresholds() {
    for (const Key threshold : rules_.thresholds) {
      for (size_t lane = 0; lane < kPassSeries; ++lane) {
        const std::span keys(batch_->keys + batch_->start[lane], batch_->size[lane]);
        const auto found = std::ranges::lower_bound(keys, threshold);
        if (found != keys.end() && *found == threshold)
          drops_[found - keys.begin()][lane] = kSpared;
      }
    }
  }

  template <bool kHighest>
  HWY_INLINE Ints best(const Lines<int32_t>& prices) const {
    const auto better = [](Ints a, Ints b) HWY_ATTR { return kHighest ? max(a, b) : min(a, b); };
    Ints odd = kHighest ? 0 : kSpared, even = odd;
    int i = 1;
#pragma GCC unroll 2
    for (; i + 1 < height_; i += 2)
      odd = better(odd, prices[i].pack(0)), even = better(even, prices[i + 1].pack(0));
    return better(i < height_ ? better(odd, prices[i].pack(0)) : odd, even);
  }

  // Calls visit() with the index, among all lines' entries, of each series' own place. Series that
  // are not `chosen` get one beyond all markers.
  HWY_INLINE void for_each_place(Bools chosen, Ints place, const auto& visit) const {
    Line<int32_t> indices;
    ((pick(chosen, place, height_ + 1) << 4) + hn::Iota(kTag<int32_t>, 0)).store(&indices);
    static_assert(kRow == 1 << 4);
#pragma GCC unroll 16
    for (size_t lane = 0; lane < kPassSeries; ++lane) visit(indices[lane]);
  }

  HWY_INLINE void drop(Bools chosen, Ints marker) {
    if (!chosen.any()) return;
    for_each_place(chosen, marker, [splits = splits_[0].data(), drops = drops_[0].data()](int i) {
      drops[i - kRow] = drops[i] = drops[i + kRow] = kSpared, splits[i] = splits[i + kRow] = 0;
    });
    note(chosen, marker, -1);
  }

  // Keeps each series' changes in order of place. No two have the same.
  HWY_INLINE void note(Bools chosen, Ints place, Ints move) {
    plus(counts_.pack(0), chosen).store(&counts_);
    place = pick(chosen, place, INT32_MAX);
    Change* const list = at_least(list_, changes_ + 1);
    for (Change& change : std::span(list, changes_)) {
      const Ints other_place = change.place.pack(0), other_move = change.move.pack(0);
      const Bools sooner = place < other_place;
      min(place, other_place).store(&change.place);
      pick(sooner, move, other_move).store(&change.move);
      place = max(place, other_place), move = pick(sooner, other_move, move);
    }
    place.store(&list[changes_].place), move.store(&list[changes_].move);
    ++changes_;
  }

  // Round::step_into(), and the new marker's word.
  HWY_NOINLINE void step_into(Ints gap, int move) {
    using Reals = Pack<Real>;
    using Keys = Pack<Key>;
    Line<int32_t> start;
    (batch_->start.pack(0) + gap - 2).store(&start);
    const uint32_t inner = ((gap > 1) & (gap + 1 < batch_->size.pack(0))).bits();
    Line<Key> keys[4];
    Line<Word> words[4], between;
    to_lines<kPassSeries>(batch_->keys, start.data(), 4, keys);
    to_lines<kPassSeries>(batch_->words, start.data(), 4, words);
    Line<Real> masses[3];
    for (size_t i = 0; i < kPassSeries; ++i) {
      masses[0][i] = Words::mass(words[0][i], words[1][i]) + 1;
      masses[1][i] = Words::mass(words[1][i], words[2][i]) + 1;
      masses[2][i] = Words::mass(words[2][i], words[3][i]) + 1;
      between[i] = Words::between(words[1][i], words[2][i]);
    }
    Step& step = at_least(steps_, move + 1)[move];
    for (size_t lane = 0; lane < kPassSeries; lane += kLanes<Key>) {
      const Reals left = masses[0].pack(lane), own = masses[1].pack(lane);
      const Reals right = masses[2].pack(lane), to_left = left / own, to_right = right / own;
      const auto value = [&](int i) HWY_ATTR { return to_value<Real>(keys[i].pack(lane)); };
      const auto halves = [&](int i) HWY_ATTR {
        return convert<Real>((keys[i + 1].pack(lane) >> 1) - (keys[i].pack(lane) >> 1));
      };
      const auto is_smooth = [](Reals before, Reals after) HWY_ATTR {
        const Reals bend = before * after;
        return (before < after * tuning::kSmoothTrend) & (after < before * tuning::kSmoothTrend) &
               (bend < tuning::kSmoothBend) & (bend * tuning::kSmoothBend > 1);
      };
      Reals span = value(2) - value(1);
      Reals before = to_left * (span / (value(1) - value(0)));
      Reals after = to_right * (span / (value(3) - value(2)));
      const Flags<Key> by_value = is_smooth(before, after);
      span = pick(by_value, span, halves(1));
      before = pick(by_value, before, to_left * (span / halves(0)));
      after = pick(by_value, after, to_right * (span / halves(2)));
      const Reals tilt =
          sqrt((own * after + right) * (own + left) / ((own * before + left) * (own + right)));
      const Reals way = span * (tilt / (tilt + 1));
      const Flags<Key> usable = is_smooth(before, after) & Flags<Key>::from_bits(inner >> lane);
      const Keys from = keys[1].pack(lane), to = keys[2].pack(lane);
      const Keys half = convert<Key>(pick(usable & ~by_value, way, 0));
      const Keys key = pick(by_value, to_key(value(1) + way), from + half + half);
      pick(usable & (from < key) & (key < to), key, from).store(&step.key[lane]);
    }
    for (size_t i = 0; i < kPassSeries; ++i)
      step.word[i] = step.key[i] == keys[1][i] ? words[1][i] : between[i];
  }

  const RoundRules<Key>& rules_;
  const Batch* batch_ = nullptr;
  int height_ = 0;
  Lines<Key> keys_;
  Lines<Word> words_;
  std::vector<Unpacked> unpacked_;
  Lines<int32_t> drops_, splits_;  // as in Round
  std::vector<Change> list_;
  size_t changes_ = 0;
  Line<int32_t> counts_;  // of each series' changes
  std::vector<Step> steps_{1};
};

}  // namespace quorra::estimator::stated::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
