// compact_series.h for a vector of series. The reasons for each rule are given there.
#if defined(QUORRA_KERNEL_COMPACT) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_KERNEL_COMPACT
#undef QUORRA_KERNEL_COMPACT
#else
#define QUORRA_KERNEL_COMPACT
#endif

#include "estimator/compact_series.h"
#include "estimator/kernel/curve-inl.h"
#include "estimator/kernel/observations-inl.h"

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

  // `first` is the first word of the vector's first series in a tile, or null before the first run.
  HWY_INLINE CompactVector(const Model& rules, const std::byte* first)
      : size_(rules.percentiles.size()) {
    const auto word = [first](int i)
                          HWY_ATTR { return first ? Keys::load(first + i * kRowBytes) : Keys(0); };
    const auto field = [&](int first_bit, int bits) HWY_ATTR {
      const int index = 2 + size_ + first_bit / kWordBits, shift = first_bit % kWordBits;
      const int here = std::min(bits, kWordBits - shift);
      const Keys low = word(index) >> shift & ones(here);
      return here == bits ? low : low | (word(index + 1) & ones(bits - here)) << here;
    };
    min_ = word(0), max_ = word(1);
    ties_at_min_ = field(0, Model::kTieBits),
    ties_at_max_ = field(Model::kTieBits, Model::kTieBits);
    for (int i = 0; i < size_; ++i) {
      constexpr int kSpareBits = kWordBits - Model::kExcessBits;
      iterates_[i] = word(2 + i);
      excess_[i] = field(Model::excess_bit(i), Model::kExcessBits) << kSpareBits >> kSpareBits;
    }
  }

  HWY_INLINE void store(std::byte* next) const {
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
    put(min_), put(max_);
    for (int i = 0; i < size_; ++i) put(iterates_[i]);
    put_field(ties_at_min_, Model::kTieBits), put_field(ties_at_max_, Model::kTieBits);
    for (int i = 0; i < size_; ++i) put_field(excess_[i], Model::kExcessBits);
    if (used > 0) put(word);
  }

  HWY_INLINE Keys classify(Keys x) const {
    Keys code = 1;
    for (int i = 0; i < size_; ++i) code = plus(code, iterates_[i] < x);
    return pick(x == min_, Keys(0), pick(x == max_, Keys(size_ + 2), code));
  }

  HWY_INLINE Bools escapes(Keys x) const { return (x < min_) | (x > max_); }

  HWY_INLINE void start(Keys x) {
    min_ = max_ = x;
    for (int i = 0; i < size_; ++i) iterates_[i] = x;
  }

  // `due` is how far each iterate's target rises with this run.
  HWY_INLINE void count(Keys code, const Key* due) {
    ties_at_min_ = plus(ties_at_min_, code == 0);
    ties_at_max_ = plus(ties_at_max_, (code == size_ + 2) | (min_ == max_));
    for (int i = 0; i < size_; ++i, code = code - 1) add(i, code < 2, due[i]);
  }

  HWY_NOINLINE void count(Keys code, const Key* due, Bools escaped, Keys x) {
    const Keys at_min = pick(x <= min_, Keys(1), ties_at_min_);
    const Keys at_max = pick(x >= max_, Keys(1), ties_at_max_);
    ties_at_min_ = pick(escaped, at_min, plus(ties_at_min_, code == 0));
    ties_at_max_ = pick(escaped, at_max, plus(ties_at_max_, (code == size_ + 2) | (min_ == max_)));
    for (int i = 0; i < size_; ++i) {
      add(i, (escaped & (x <= iterates_[i])) | (~escaped & (code < i + 2)), due[i]);
    }
    min_ = pick(escaped, min(min_, x), min_), max_ = pick(escaped, max(max_, x), max_);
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

  HWY_INLINE void add(int i, Bools counted, Key due) {
    excess_[i] = clamp(plus(excess_[i], counted) - due, -Model::kMostExcess, Model::kMostExcess);
  }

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

template <class Real>
class CompactKernel {
 public:
  using Key = KeyOf<Real>;
  using Model = CompactRules<Real>;

  // By run and then by iterate: the targets, and how far they rose with that run.
  struct Plan {
    Plan(const Model& model, const Advance& advance) : rules(model) {
      for (uint32_t run = 1; run <= advance.runs; ++run) {
        for (size_t i = 0; i < rules.percentiles.size(); ++i) {
          targets.push_back(rules.target(i, advance.runs_before + run));
          due.push_back(targets.back() - rules.target(i, advance.runs_before + run - 1));
        }
      }
    }
    const Model& rules;
    std::vector<Key> targets, due;
  };

  explicit CompactKernel(const EstimatorSpec& spec)
      : model(spec), scalar_(make_scalar_sketch<Real>(spec)) {}

  template <class Source>
  static void update_tile(const Advance& advance, const Plan& plan, size_t cell, Source source,
                          TileLog& log) {
    const uint32_t phase = phase_of(advance.slab.first_cell + cell, advance.slab.step);
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Real>) {
      const size_t offset = (cell * plan.rules.words() + lane) * sizeof(Key);
      CompactVector<Real> series(plan.rules, advance.before ? advance.before + offset : nullptr);
      for (uint32_t run = 0; run < advance.runs; ++run) {
        const uint32_t runs = advance.runs_before + run + 1;
        const size_t row = run * plan.rules.percentiles.size();
        Pack<Key> code, x = source.keys(run, lane);
        Flags<Key> escaped;
        if constexpr (Source::kHasCodes) {
          code = load_bytes<Key>(&log.rows[run][lane]), escaped = log.escapes<Key>(run, lane);
        } else {
          store_bytes(code = series.classify(x), &log.rows[run][lane]);
          escaped = runs == 1 ? cells_in_slab(advance.slab, cell, lane) : series.escapes(x);
          if (escaped.any()) log.add_escapes(run, lane, escaped);
        }
        if (runs == 1) series.start(pick(escaped, x, 0));
        escaped.any() ? series.count(code, &plan.due[row], escaped, x)
                      : series.count(code, &plan.due[row]);
        if (Model::steps_at(runs, phase)) series.step(runs, &plan.targets[row]);
      }
      series.store(advance.after + offset);
    }
  }

  void read(const std::byte* tile, uint32_t runs, std::span<const StatisticPlan<Real>> plans,
            TileReading<Real>* readings) const {
    scalar_->read(tile, runs, plans, readings);
  }

  const Model model;

 private:
  static HWY_INLINE Flags<Key> cells_in_slab(const Slab& slab, size_t cell, size_t lane) {
    return Flags<Key>::from_bits(((1 << std::min<size_t>(slab.cells - cell, kTileCells)) - 1) >>
                                 lane);
  }

  std::unique_ptr<const Sketch<Real>> scalar_;
};

}  // namespace quorra::estimator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
