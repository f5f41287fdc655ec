#include "estimator/old_formats/slotted.h"

#include <optional>

#include "estimator/old_formats/slotted_codes.h"
#include "estimator/stated/series.h"

namespace quorra::estimator::stated {
namespace {

using packed::Cursor;
using packed::require;

void put(const auto& value, Bytes& out) {
  const ByteView bytes = std::as_bytes(std::span(&value, 1));
  out.insert(out.end(), bytes.begin(), bytes.end());
}

// The same counts in a word of another size.
template <class To, class From>
To resized(From word) {
  return Counts<From>::up_to(word) * Counts<To>::kUpTo +
         Counts<From>::below(word) * Counts<To>::kBelow +
         (To(word >> 2 * Counts<From>::kBits) << 2 * Counts<To>::kBits);
}

// Those of the series' sizes, which come first in Settled::keys.
template <class Key>
size_t bytes_of_sizes(size_t cells, bool wide) {
  return (cells * (wide ? 4 : 2) + sizeof(Key) - 1) / sizeof(Key) * sizeof(Key);
}

// Gives a slab's series, by ascending cell. Throws CorruptData.
template <class Real>
class Unpacker {
 public:
  using One = Series<Real>;

  Unpacker(const One::Model& model, const Slab& slab, const Settled& settled)
      : empty_(model, slab.step, settled.runs),
        wide_(model.promise.has_wide_counts()),
        warming_up_(settled.keys.empty()),
        sizes_{settled.keys.view()},
        keys_(sizes_),
        words_{settled.counts.view()},
        escapes_{settled.escapes.view()} {
    if (!warming_up_) keys_.skip(bytes_of_sizes<Key>(slab.cells, wide_));
  }

  size_t next_cell() const { return cell_; }
  bool is_at_end() const {
    return keys_.rest.empty() && words_.rest.empty() && escapes_.rest.empty();
  }

  One series(size_t cell) {
    while (cell_ < cell) next();
    const auto [size, escaped, keys, words, escapes] = next();
    One series = empty_;
    series.markers.key.resize(size), series.markers.word.resize(size);
    for (size_t i = 0; i < size; ++i) {
      series.markers.key[i] = packed::load<Key>(keys, i);
      series.markers.word[i] = wide_ ? packed::load<uint64_t>(words, i)
                                     : resized<uint64_t>(packed::load<uint32_t>(words, i));
    }
    for (size_t i = 0; i < escaped; ++i) series.escapes.push_back(packed::load<Key>(escapes, i));
    return series;
  }

 private:
  using Key = KeyOf<Real>;
  struct Stored {
    size_t size, escaped;
    const std::byte *keys, *words, *escapes;
  };

  Stored next() {
    const size_t size = warming_up_ ? 0 : wide_ ? sizes_.take<uint32_t>() : sizes_.take<uint16_t>();
    size_t escaped = 0;
    if (Cursor in = escapes_; !in.rest.empty() && size_t(in.take<Key>()) == cell_)
      escaped = in.take<Key>(), escapes_ = in;
    require(escaped <= escapes_.rest.size());
    ++cell_;
    return {size, escaped, keys_.skip(size * sizeof(Key)), words_.skip(size * (wide_ ? 8 : 4)),
            escapes_.skip(escaped * sizeof(Key))};
  }

  const One empty_;
  const bool wide_, warming_up_;
  Cursor sizes_, keys_, words_, escapes_;
  size_t cell_ = 0;
};

// The reverse.
template <class Real>
class Packer {
 public:
  explicit Packer(bool wide) : wide_(wide) {}

  void add(const Series<Real>& series) {
    const size_t size = series.markers.size();
    wide_ ? put(uint32_t(size), sizes_) : put(uint16_t(size), sizes_);
    for (const Key key : series.markers.key) put(key, keys_);
    for (const uint64_t word : series.markers.word)
      wide_ ? put(word, words_) : put(resized<uint32_t>(word), words_);
    if (!series.escapes.empty())
      put(Key(cells_), escapes_), put(Key(series.escapes.size()), escapes_);
    for (const Key key : series.escapes) put(key, escapes_);
    ++cells_;
  }

  Settled finish() {
    sizes_.resize(keys_.empty() ? 0 : bytes_of_sizes<Key>(cells_, wide_));
    sizes_.insert(sizes_.end(), keys_.begin(), keys_.end());
    return {.keys = Buffer::copy_of(sizes_),
            .counts = Buffer::copy_of(words_),
            .escapes = Buffer::copy_of(escapes_)};
  }

 private:
  using Key = KeyOf<Real>;

  const bool wide_;
  Bytes sizes_, keys_, words_, escapes_;
  size_t cells_ = 0;
};

template <class Real>
class SlottedReader final : public SketchReader<Real> {
 public:
  SlottedReader(const Series<Real>::Model& model, const SketchState& state)
      : start_(model, state.slab, state.settled),
        reader_(model.promise, model.thresholds, state.runs()) {
    QUORRA_CHECK(state.runs() == state.settled.runs);
  }

  void read(size_t first, size_t stride, size_t count, std::span<const StatisticPlan<Real>> plans,
            TileReading<Real>* readings) override {
    if (!stored_ || stored_->next_cell() > first) stored_.emplace(start_);
    for (size_t lane = 0; lane < count; ++lane) {
      const Markers<Real> markers = stored_->series(first + lane * stride).admitted();
      reader_.open(markers.view());
      for (size_t i = 0; i < plans.size(); ++i) {
        const Reading<Real> reading = reader_.read(plans[i]);
        for (size_t plane = 0; plane < kPlanes; ++plane) readings[i][plane][lane] = reading[plane];
      }
    }
  }

 private:
  const Unpacker<Real> start_;
  std::optional<Unpacker<Real>> stored_;
  Reader<Real> reader_;
};

template <class Real>
class SlottedSketch final : public Sketch<Real> {
 public:
  explicit SlottedSketch(const EstimatorSpec& spec) : model_(spec) {}

  uint32_t max_runs() const override { return model_.promise.max_runs(); }
  size_t bytes_per_series() const override { return model_.promise.slotted_bytes(sizeof(Real)); }
  uint32_t next_round(uint32_t step, uint32_t runs) const override {
    return model_.promise.next_round(step, runs);
  }
  Outlook outlook(size_t) const override { return {.runs = 0, .afresh = true}; }

  void classify(const SketchState& state, std::span<const std::byte* const> values,
                std::span<const ByteView>, std::span<Bytes> out, std::any&) const override {
    std::vector<Bytes> blocks(values.size());
    const size_t table = blocks_in(state.slab.cells) * sizeof(uint32_t);
    for_each_block(state, [&](size_t first, std::span<One> series) {
      for (size_t run = 0; run < values.size(); ++run) {
        BlockCodes codes{};
        Bytes escapes;
        for (size_t i = 0; i < series.size(); ++i) {
          const Real value = packed::load<Real>(values[run], first + i);
          codes[i] = series[i].add(to_key(value));
          if (codes[i] == 0) put(value, escapes);
        }
        write_codes(codes, series.size(), blocks[run]);
        blocks[run].insert(blocks[run].end(), escapes.begin(), escapes.end());
        put(uint32_t(table + blocks[run].size()), out[run]);
      }
    });
    for (size_t run = 0; run < values.size(); ++run)
      out[run].insert(out[run].end(), blocks[run].begin(), blocks[run].end());
  }

  Settled settle(const SketchState& state) const override {
    Packer<Real> out(model_.promise.has_wide_counts());
    for_each_block(state, [&](size_t, std::span<One> block) {
      for (const One& series : block) out.add(series);
    });
    return out.finish();
  }

  void check(const Slab& slab, const Settled& settled) const override {
    const bool warming_up = settled.runs < next_round(slab.step, 0);
    Unpacker<Real> stored(model_, slab, settled);
    for (size_t cell = 0; cell < slab.cells; ++cell) {
      const One series = stored.series(cell);
      require((series.markers.size() == 0) == warming_up && series.escapes.size() <= settled.runs);
      packed::PlainMarker a{-kLargestKey<Real> - 1};
      for (const auto b : series.admitted().template bounds<packed::PlainMarker>()) {
        require(a.key < b.key && a.up_to <= std::min(b.up_to, b.below) && b.below <= settled.runs);
        a = b;
      }
      require(a.key <= kLargestKey<Real> && a.up_to == settled.runs);
    }
    require(stored.is_at_end());
  }

  std::unique_ptr<SketchReader<Real>> reader(const SketchState& state) const override {
    return std::make_unique<SlottedReader<Real>>(model_, state);
  }

 private:
  using One = Series<Real>;

  // Calls visit(first cell, series), with series that have taken in the backlog. Throws CorruptRun.
  void for_each_block(const SketchState& state, const auto& visit) const {
    const size_t cells = state.slab.cells;
    const std::vector<ByteView> backlog = state.backlog();
    Unpacker<Real> stored(model_, state.slab, state.settled);
    for (size_t first = 0; first < cells; first += kBlockCells) {
      std::vector<One> block;
      for (size_t cell = first; cell < std::min(first + kBlockCells, cells); ++cell)
        block.push_back(stored.series(cell));
      for (size_t run = 0; run < backlog.size(); ++run) {
        try {
          replay({block_of(backlog[run], first / kBlockCells, blocks_in(cells))}, block);
        } catch (const CorruptData& error) {
          throw CorruptRun(run, error.what());
        }
      }
      visit(first, block);
    }
  }

  static void replay(Cursor in, std::span<One> block) {
    const BlockCodes codes = read_codes(in, block.size());
    for (size_t i = 0; i < block.size(); ++i) {
      const auto& keys = block[i].markers.key;
      const Real escape = codes[i] == 0 ? in.take<Real>() : 0;
      require(codes[i] > 0
                  ? codes[i] == 1 || codes[i] < 2 * keys.size()
                  : std::isfinite(escape) && !std::ranges::binary_search(keys, to_key(escape)));
      block[i].take(codes[i], to_key(escape));
    }
    require(in.rest.empty());
  }

  const One::Model model_;
};

}  // namespace

template <class Real>
std::unique_ptr<const Sketch<Real>> make_slotted_sketch(const EstimatorSpec& spec) {
  return std::make_unique<SlottedSketch<Real>>(spec);
}

template <class Real>
Settled to_packed(const EstimatorSpec& spec, const Slab& slab, const Settled& slotted) {
  const typename Series<Real>::Model model(spec);
  Unpacker<Real> stored(model, slab, slotted);
  Settled settled = packed::make_sketch<Real>(spec)->adopt(slab, slotted.runs, [&](size_t cell) {
    return stored.series(cell).admitted().template bounds<packed::PlainMarker>();
  });
  settled.kept = slotted.kept;
  return settled;
}

template std::unique_ptr<const Sketch<float>> make_slotted_sketch(const EstimatorSpec&);
template std::unique_ptr<const Sketch<double>> make_slotted_sketch(const EstimatorSpec&);
template Settled to_packed<float>(const EstimatorSpec&, const Slab&, const Settled&);
template Settled to_packed<double>(const EstimatorSpec&, const Slab&, const Settled&);

}  // namespace quorra::estimator::stated
