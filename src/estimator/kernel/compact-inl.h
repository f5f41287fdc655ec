// compact_series.h for a vector of series. The reasons for each rule are given there.
#if defined(QUORRA_KERNEL_COMPACT) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_KERNEL_COMPACT
#undef QUORRA_KERNEL_COMPACT
#else
#define QUORRA_KERNEL_COMPACT
#endif

#include "estimator/compact_series.h"
#include "estimator/kernel/count-inl.h"
#include "estimator/kernel/curve-inl.h"
#include "estimator/sketch.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::HWY_NAMESPACE {

template <class Real>
class CompactVector {
 public:
  using Key = KeyOf<Real>;
  using Keys = Pack<Key>;
  using Reals = Pack<Real>;
  using Bools = Keys::Bools;
  using Model = CompactRules<Real>;

  // Every value has been `value`, `ties` times, or else has escaped.
  HWY_INLINE CompactVector(const Model& rules, Keys value, Keys ties)
      : size_(rules.percentiles.size()),
        min_(value),
        max_(value),
        ties_at_min_(ties),
        ties_at_max_(ties) {
    for (int i = 0; i < size_; ++i) iterates_[i] = value, excess_[i] = 0;
  }

  HWY_INLINE CompactVector(const Model& rules, Lines<Key> keys, Lines<Key> counts)
      : size_(rules.percentiles.size()) {
    const auto field = [&](int first_bit, int bits) HWY_ATTR {
      const int index = first_bit / kWordBits, shift = first_bit % kWordBits;
      const int here = std::min(bits, kWordBits - shift);
      const Keys low = counts[index] >> shift & ones(here);
      return here == bits ? low : low | (counts[index + 1] & ones(bits - here)) << here;
    };
    min_ = keys[0], max_ = keys[1];
    ties_at_min_ = field(0, Model::kTieBits),
    ties_at_max_ = field(Model::kTieBits, Model::kTieBits);
    for (int i = 0; i < size_; ++i) {
      constexpr int kSpareBits = kWordBits - Model::kExcessBits;
      iterates_[i] = keys[2 + i];
      excess_[i] = field(Model::excess_bit(i), Model::kExcessBits) << kSpareBits >> kSpareBits;
    }
  }

  // `first` is the first word of the vector's first series in a tile.
  HWY_INLINE void store(std::byte* first) const {
    min_.store(first), max_.store(first + kRowBytes);
    for (int i = 0; i < size_; ++i) iterates_[i].store(first + (2 + i) * kRowBytes);
    store_counts(first + (2 + size_) * kRowBytes);
  }

  HWY_INLINE void store_counts(std::byte* next) const {
    const auto put = [&next](Keys word)
                         HWY_ATTR { word.store(std::exchange(next, next + kRowBytes)); };
    Keys word = 0;
    int used = 0;
    const auto put_field = [&](Keys value, int bits) HWY_ATTR {
      value = value & ones(bits);
      word = word | value << used;
      if ((used += bits) < kWordBits) return;
      put(word);
      used -= kWordBits, word = value >> (bits - used);
    };
    put_field(ties_at_min_, Model::kTieBits), put_field(ties_at_max_, Model::kTieBits);
    for (int i = 0; i < size_; ++i) put_field(excess_[i], Model::kExcessBits);
    if (used > 0) put(word);
  }

  // `up_to(code)` of `runs` more values had at most that code, while each iterate's target rose by
  // what is `due`.
  HWY_INLINE void count(uint32_t runs, auto up_to, const Key* due) {
    ties_at_min_ = ties_at_min_ + up_to(0);
    ties_at_max_ = ties_at_max_ + pick(min_ == max_, up_to(0), Keys(runs) - up_to(size_ + 1));
    for (int i = 0; i < size_; ++i) add_excess(i, up_to(i + 1) - due[i]);
  }

  HWY_INLINE void add_excess(int i, Keys more) { excess_[i] = excess_[i] + more; }

  HWY_INLINE void admit(const Escapes<Key, kTileCells>& escapes, size_t lane) {
    const auto extend = [&](Escape kind, Keys& extreme, Keys& ties) HWY_ATTR {
      const Bools beyond = Keys::load(&escapes.count[kind][lane]) > 0;
      extreme = pick(beyond, Keys::load(&escapes.key[kind][lane]), extreme);
      ties = pick(beyond, Keys::load(&escapes.ties[kind][lane]) + 1, ties);
    };
    extend(kBelowMin, min_, ties_at_min_), extend(kAboveMax, max_, ties_at_max_);
  }

  HWY_NOINLINE void step(uint32_t runs, const Key* targets) {
    Listed list[Model::kMostCodes];
    const int listed = list_markers(runs, targets, list);
    const Marker<Real> first{min_ - 1, 0, 0, 0}, last{max_, 0, runs, 0};
    for (int i = 0; i < size_; ++i) {
      const Reals target = targets[i];
      Window<Real> gap{first, first, last, last};
      for (int j = 0; j < listed; ++j) {
        const Listed &up = list[j], &down = list[listed - 1 - j];
        const Bools below = up.present & (up.rank < target),
                    above = down.present & (down.rank >= target);
        gap = {pick(below, gap.a, gap.before), pick(below, {up.key, 0, up.rank, 0}, gap.a),
               pick(above, {down.key, 0, down.rank, 0}, gap.b), pick(above, gap.b, gap.after)};
      }
      const Bools stepping = is_open(gap.a, gap.b) & (target < gap.b.rank);
      iterates_[i] =
          stepping.any() ? pick(stepping, Curve<Real>(gap).key_at(target), gap.b.key) : gap.b.key;
      excess_[i] = 0;
    }
  }

 private:
  static constexpr int kWordBits = 8 * sizeof(Key);
  static constexpr size_t kRowBytes = kTileCells * sizeof(Key);

  // A marker between the first and the last, which some of the series leave out.
  struct Listed {
    Keys key;
    Reals rank;
    Bools present;
  };

  static constexpr Key ones(int bits) { return (Key{1} << bits) - 1; }

  HWY_INLINE int list_markers(uint32_t runs, const Key* targets, Listed* list) const {
    const Reals top = Reals(runs) - convert<Real>(ties_at_max_);
    Keys key = min_;
    Reals rank = convert<Real>(ties_at_min_);
    list[0] = {key, rank, min_ < max_};
    for (int i = 0; i < size_; ++i) {
      const Bools present = (iterates_[i] > key) & (iterates_[i] < max_ - 1);
      key = pick(present, iterates_[i], key);
      rank = pick(present, clamp(convert<Real>(excess_[i] + targets[i]), rank, top), rank);
      list[1 + i] = {key, rank, present};
    }
    list[1 + size_] = {max_ - 1, top, max_ - 1 > min_};
    return size_ + 2;
  }

  int size_;
  Keys min_, max_, ties_at_min_, ties_at_max_;
  Keys iterates_[Model::kMostCodes], excess_[Model::kMostCodes];
};

// vector_sketch.cpp says what each call of a kernel must do.
template <class Real>
class CompactKernel {
 public:
  using Key = KeyOf<Real>;
  using Keys = Pack<Key>;
  using Model = CompactRules<Real>;

  struct Plan {
    static constexpr uint32_t half_way = 0;
    uint32_t settled_runs, runs, last_round;
    // By iterate: its target, and how far that has risen in the backlog and since the last round.
    std::vector<Key> targets, due, due_since_round;
  };

  explicit CompactKernel(const EstimatorSpec& spec) : rules_(spec) {}

  uint32_t max_runs() const { return rules_.max_runs(); }
  static constexpr uint32_t warm_up() { return 1; }
  size_t codes() const { return rules_.codes(); }
  size_t key_lines() const { return 2 + iterates(); }
  size_t count_lines() const { return rules_.words() - key_lines(); }
  static uint32_t next_round(uint32_t step, uint32_t runs) {
    return Model::rounds_about(step, runs).second;
  }

  Plan plan(const SketchState& state) const {
    Plan plan{state.settled.runs, state.runs(),
              Model::rounds_about(state.slab.step, state.settled.runs).first};
    for (size_t i = 0; i < iterates(); ++i) {
      const Key target = plan.targets.emplace_back(rules_.target(i, plan.runs));
      plan.due.push_back(target - rules_.target(i, plan.settled_runs));
      plan.due_since_round.push_back(target - rules_.target(i, plan.last_round));
    }
    return plan;
  }

  // The minimum has the lowest code to itself, and the maximum the highest.
  struct Coder {
    Lines<Key> keys;
    size_t iterates;
    HWY_INLINE Keys operator()(Keys x) const {
      Keys code = 1;
      for (size_t i = 0; i < iterates; ++i) code = plus(code, keys[2 + i] < x);
      return pick(x == keys[0], Keys(0), pick(x == keys[1], Keys(iterates + 2), code));
    }
  };
  HWY_INLINE Coder coder(Lines<Key> keys) const { return {keys, iterates()}; }

  static HWY_INLINE std::array<Keys, 2> plain_range(Lines<Key> keys) { return {keys[0], keys[1]}; }

  void count(const Plan& plan, const std::byte* keys, const std::byte* before, TileTally tally,
             std::byte* after) const {
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      const size_t offset = lane * sizeof(Key);
      Vector series(rules_, Lines<Key>{keys + offset}, Lines<Key>{before + offset});
      const auto up_to = [&](size_t code) HWY_ATTR { return tally.up_to<Key>(code, lane); };
      series.count(plan.runs - plan.settled_runs, up_to, plan.due.data());
      series.store_counts(after + offset);
    }
  }

  void spread(const Plan& plan, const std::byte* values, const Escapes<Key, kTileCells>* escapes,
              std::byte* tile) const {
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      const auto count = [&](Escape kind) HWY_ATTR {
        return escapes ? Keys::load(&escapes->count[kind][lane]) : Keys(0);
      };
      const Keys not_above = Keys(plan.runs) - count(kAboveMax);
      Vector series(rules_, Keys::load(values + lane * sizeof(Key)), not_above - count(kBelowMin));
      for (size_t i = 0; i < iterates(); ++i) {
        series.add_excess(i, not_above - plan.last_round - plan.due_since_round[i]);
      }
      series.store(tile + lane * sizeof(Key));
    }
  }

  void warm(const Plan&, const Key* values, std::byte* tile) const {
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      Vector(rules_, Keys::load(values + lane), Keys(1)).store(tile + lane * sizeof(Key));
    }
  }

  static size_t line_of_maximum(const Plan&) { return 1; }

  void admit(const Plan&, const Escapes<Key, kTileCells>& escapes, std::byte* tile) const {
    edit(tile, [&](Vector& series, size_t lane) HWY_ATTR { series.admit(escapes, lane); });
  }

  CodeRow hold_round(const Plan& plan, std::byte* tile) const {
    edit(tile,
         [&](Vector& series, size_t) HWY_ATTR { series.step(plan.runs, plan.targets.data()); });
    return {};
  }

  void read(const std::byte* tile, uint32_t runs, std::span<const StatisticPlan<Real>> plans,
            TileReading<Real>* readings) const {
    CompactSeries<Real> series(rules_, 0);
    std::vector<Key> words(rules_.words());
    for (size_t lane = 0; lane < kTileCells; ++lane) {
      for (size_t line = 0; line < words.size(); ++line) {
        std::memcpy(&words[line], tile + (line * kTileCells + lane) * sizeof(Key), sizeof(Key));
      }
      series.load(words, runs);
      for (size_t i = 0; i < plans.size(); ++i) {
        const Reading<Real> reading = series.read(plans[i]);
        for (size_t plane = 0; plane < kPlanes; ++plane) readings[i][plane][lane] = reading[plane];
      }
    }
  }

 private:
  using Vector = CompactVector<Real>;

  size_t iterates() const { return rules_.percentiles.size(); }

  HWY_INLINE void edit(std::byte* tile, auto change) const {
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      const Lines<Key> lines{tile + lane * sizeof(Key)};
      Vector series(rules_, lines, lines.from(key_lines()));
      change(series, lane);
      series.store(tile + lane * sizeof(Key));
    }
  }

  const Model rules_;
};

}  // namespace quorra::estimator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
