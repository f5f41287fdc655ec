// Round::hold(), for a slab.
#if defined(QUORRA_STATED_ROUND) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_STATED_ROUND
#undef QUORRA_STATED_ROUND
#else
#define QUORRA_STATED_ROUND
#endif

#include "estimator/stated/pass-inl.h"
#include "estimator/stated/slab-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::stated::HWY_NAMESPACE {

// It works on a block at a time. Few series need thinning, so those share their passes.
template <class Real, class Word>
class SlabRound {
 public:
  using Key = KeyOf<Real>;

  SlabRound(const RoundRules<Key>& rules, const SketchState& state)
      : rules_(rules),
        tally_(state),
        pass_(rules),
        new_keys_(Stored::first_key(state.slab.cells), expected_markers()),
        new_words_(0, expected_markers()) {
    // A slab with no cells never has keys, so each of its rounds looks like the first.
    if (tally_.stored.is_warming_up() && state.slab.cells > 0 && rules.thresholds.empty())
      thin_distinct_values();
  }

  HWY_NOINLINE Settled hold() {
    for (size_t block = 0; block < blocks_in(tally_.stored.cells); ++block) {
      admit_block(block * kBlockCells, cells_in_block(block, tally_.stored.cells));
      thin();
      move_and_store(block * kBlockCells);
    }
    return {.keys = new_keys_.finish(), .counts = new_words_.finish()};
  }

 private:
  using Stored = StoredSlab<Real, Word>;
  using Size = Stored::Size;
  using Cursor = MarkerCursor<Key, Word>;
  using Batch = Pass<Real, Word>::Batch;

  static constexpr size_t kKeysAhead = 512;

  struct Series {
    int32_t start, size;
  };

  size_t expected_markers() const {
    const Stored& stored = tally_.stored;
    return stored.is_warming_up() ? stored.cells * rules_.slots : stored.keys.size() * 51 / 50;
  }

  // Thinning looks only at counts, and all series whose first values differ have the same.
  void thin_distinct_values() {
    std::vector<Key> places(size_t(rules_.runs));
    std::iota(places.begin(), places.end(), 0);
    const Markers<Real> kept = Round<Real>::thinned(rules_, Markers<Real>().admitting(places));
    kept_places_ = kept.key;
    using Wide = Counts<typename Markers<Real>::Word>;
    for (const auto word : kept.word)
      kept_words_.push_back(Wide::up_to(word) * Counts<Word>::kUpTo +
                            Wide::below(word) * Counts<Word>::kBelow);
  }

  HWY_INLINE bool is_thinned_alike(std::span<const Key> values) const {
    if (kept_places_.empty()) return false;
    Key ties = 0;
    for (size_t i = 1; i < values.size(); ++i) ties |= values[i - 1] == values[i];
    return ties == 0;
  }

  HWY_NOINLINE void admit_block(size_t first_cell, size_t cells) {
    tally_.seek(first_cell);
    const size_t pins = rules_.thresholds.size();
    // Zeros are not among the escapes of the warm-up, but are only one more marker.
    const size_t most = tally_.words().size() + tally_.escapes().size() + cells * (pins + 1);
    // A pass reads from one marker before a series, to as far beyond it as the tallest reaches.
    const size_t room = 1 + most + tally_.tallest() + size_t(rules_.runs) + pins + kStretch + 4;
    Cursor out{at_least(keys_, room) + 1, at_least(words_, room) + 1};
    series_.resize(cells);
    for (size_t i = 0; i < cells; ++i) {
      const std::span<const Key> escapes = tally_.sorted_escapes(first_cell + i);
      const Cursor own = out;
      const MarkerView<Real, Word> old = tally_.markers(first_cell + i);
      for (size_t key = 0; key < 32; key += kCacheLine / sizeof(Key))
        __builtin_prefetch(old.key + kKeysAhead + key, 0, 2);
      size_t size = kept_places_.size();
      if (is_thinned_alike(escapes)) {
        for (size_t k = 0; k < size; ++k) own.key[k] = escapes[kept_places_[k]];
        std::ranges::copy(kept_words_, own.word);
      } else {
        size = admit(old, escapes, own).key - own.key;
      }
      if (pins > 0 && !escapes.empty())
        size = pin_thresholds(own.key, own.word, size, rules_.thresholds);
      series_[i] = {int32_t(own.key - keys_.data()), int32_t(size)};
      out.skip(size);
    }
  }

  HWY_INLINE Batch batch_of(size_t count, const auto& series) const {
    Batch batch{keys_.data(), words_.data()};
    batch.start.fill(1), batch.size.fill(0);
    for (size_t lane = 0; lane < count; ++lane)
      batch.start[lane] = series(lane).start, batch.size[lane] = series(lane).size;
    return batch;
  }

  HWY_NOINLINE void thin() {
    crowded_.clear();
    for (Series& series : series_) {
      if (series.size > rules_.thinned_to) crowded_.push_back(&series);
    }
    for (size_t first = 0, count; first < crowded_.size(); first += count) {
      count = std::min(kPassSeries, crowded_.size() - first);
      const Batch batch = batch_of(count, [&](size_t lane) { return *crowded_[first + lane]; });
      pass_.decide(batch, 0);
      for (size_t lane = 0; lane < count; ++lane) {
        Series& series = *crowded_[first + lane];
        const Cursor spare{at_least(spare_keys_, series.size + kStretch),
                           at_least(spare_words_, series.size + kStretch)};
        const int32_t size = pass_.apply(lane, spare).key - spare.key;
        std::copy_n(spare.key, size, &keys_[series.start]);
        std::copy_n(spare.word, size, &words_[series.start]);
        if (std::exchange(series.size, size) > size && size > rules_.thinned_to)
          crowded_.push_back(&series);
      }
    }
  }

  HWY_NOINLINE void move_and_store(size_t first_cell) {
    for (size_t first = 0; first < series_.size(); first += kPassSeries) {
      const size_t count = std::min(kPassSeries, series_.size() - first);
      const Batch batch = batch_of(count, [&](size_t lane) { return series_[first + lane]; });
      size_t markers = 0;
      for (size_t lane = 0; lane < count; ++lane) markers += batch.size[lane];
      const bool moves = markers > count;  // constant cells have no gaps
      if (moves) pass_.decide(batch, rules_.moves);
      const size_t most = markers + count * rules_.moves + kStretch;
      const Cursor start{at_least(spare_keys_, most), at_least(spare_words_, most)};
      Cursor out = start;
      for (size_t lane = 0; lane < count; ++lane) {
        const Key* const own = out.key;
        if (moves) {
          out = pass_.apply(lane, out);
        } else {
          out.template append<16>(&keys_[batch.start[lane]], &words_[batch.start[lane]],
                                  batch.size[lane]);
        }
        const size_t size = out.key - own;
        QUORRA_CHECK(size > 0 && size <= std::numeric_limits<Size>::max() / 2);
        store<Size>(size, reinterpret_cast<std::byte*>(new_keys_.data()) +
                              (first_cell + first + lane) * sizeof(Size));
      }
      new_keys_.append({start.key, out.key}), new_words_.append({start.word, out.word});
    }
  }

  const RoundRules<Key>& rules_;
  BlockTally<Real, Word> tally_;
  Pass<Real, Word> pass_;
  BufferBuilder<Key> new_keys_;
  BufferBuilder<Word> new_words_;
  // In the first round: which of a series' sorted values stay, if no two are equal.
  std::vector<Key> kept_places_;
  std::vector<Word> kept_words_;
  // Of one block, with its escapes admitted.
  std::vector<Key> keys_, spare_keys_;
  std::vector<Word> words_, spare_words_;
  std::vector<Series> series_;
  std::vector<Series*> crowded_;
};

}  // namespace quorra::estimator::stated::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
