// A slab's series as they are stored (docs/internals/formats.md), and brought up to date with the
// backlog. Each has as many markers as it needs, so a series that overflows is like any other.
#if defined(QUORRA_STATED_SLAB) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_STATED_SLAB
#undef QUORRA_STATED_SLAB
#else
#define QUORRA_STATED_SLAB
#endif

#include <numeric>

#include "estimator/sketch.h"
#include "estimator/stated/admit-inl.h"
#include "estimator/stated/codes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::stated::HWY_NAMESPACE {

// Wide enough for a series' number of markers, and for any code.
template <class Word>
using SizeOf = std::conditional_t<sizeof(Word) == 4, uint16_t, uint32_t>;

// Calls visit() with a code that is no wider than series of so many markers need.
template <class Word>
HWY_INLINE auto with_code(uint32_t tallest, const auto& visit) {
  return tallest <= UINT8_MAX / 2 ? visit(uint8_t()) : visit(SizeOf<Word>());
}

template <class T>
std::span<const T> items_of(const Buffer& buffer) {
  return {reinterpret_cast<const T*>(buffer.data()), buffer.size() / sizeof(T)};
}

// Asks for those of items [first, first + count) that exist.
template <class T>
HWY_INLINE void prefetch(std::span<const T> items, size_t first, size_t count) {
  for (size_t i = first; i < std::min(first + count, items.size()); i += kCacheLine / sizeof(T)) {
    __builtin_prefetch(&items[i], 0, 2);
  }
}

template <class Real, class Word>
struct StoredSlab {
  using Key = KeyOf<Real>;
  using Size = SizeOf<Word>;

  // Settled::keys holds the sizes, and then the keys from this index on.
  static size_t first_key(size_t cells) {
    return (cells * sizeof(Size) + sizeof(Key) - 1) / sizeof(Key);
  }

  StoredSlab(size_t cell_count, const Settled& settled)
      : cells(cell_count),
        words(items_of<Word>(settled.counts)),
        escapes(items_of<Key>(settled.escapes)) {
    if (settled.keys.empty()) return;
    sizes = items_of<Size>(settled.keys).first(cells);
    keys = items_of<Key>(settled.keys).subspan(first_key(cells));
  }

  bool is_warming_up() const { return sizes.empty(); }
  size_t size(size_t cell) const { return is_warming_up() ? 0 : sizes[cell]; }
  std::span<const Size> sizes_in(size_t block) const {
    return is_warming_up() ? sizes
                           : sizes.subspan(block * kBlockCells, cells_in_block(block, cells));
  }

  HWY_INLINE TileSeries tile(size_t first_cell) const {
    return TileSeries(sizes.subspan(first_cell, std::min<size_t>(kTileCells, cells - first_cell)));
  }
  // The most markers of any series in the group that begins with this cell.
  size_t tallest(size_t first_cell) const {
    Size most = 0;
    for (const Size size : sizes.subspan(first_cell, std::min(kGroupCells, cells - first_cell)))
      most = std::max(most, size);
    return most;
  }

  size_t cells;
  std::span<const Size> sizes;  // each series' number of markers
  std::span<const Key> keys;    // all series' in turn
  std::span<const Word> words;  // likewise
  // For each series that has any: its cell, how many, and their keys in the manifest's order. In
  // the warm-up, all values are escapes, except that zeros are left out.
  std::span<const Key> escapes;
};

// Adds up the backlog for one block at a time. It is quickest for ascending blocks.
template <class Real, class Word>
class BlockTally {
 public:
  using Key = KeyOf<Real>;

  explicit BlockTally(const SketchState& state)
      : stored(state.slab.cells, state.settled), backlog_(state.backlog()), runs_(state.runs()) {}

  // Makes the calls below valid for the cells of the block that has this one. Throws CorruptRun.
  void seek(size_t cell) {
    if (cell - first_cell_ >= cells_) load_block(cell / kBlockCells);
  }

  // Of all the block's markers, up to date. There is room to read a vector beyond them.
  std::span<const Word> words() const { return {words_.data(), start_[cells_]}; }

  // The block's part of StoredSlab::escapes, up to date.
  std::span<const Key> escapes() const { return {escapes_.data(), escapes_end_.back()}; }
  size_t tallest() const { return tallest_; }

  // Up to date but for the escapes. There is room to read a stretch beyond them, and one key more.
  HWY_INLINE MarkerView<Real, Word> markers(size_t cell) const {
    const size_t i = cell - first_cell_;
    return {keys_ + start_[i], &words_[start_[i]], start_[i + 1] - start_[i]};
  }

  // In the warm-up, with the zeros. The result lasts until the next call.
  HWY_INLINE std::span<const Key> sorted_escapes(size_t cell) {
    const size_t i = cell - first_cell_;
    const std::span<const Key> own(&escapes_[escapes_end_[i] - escaped_[i]], escaped_[i]);
    return own.size() < 2 && !stored.is_warming_up() ? own : sorted(own);
  }

  const StoredSlab<Real, Word> stored;

 private:
  template <class Code>
  struct alignas(kCacheLine) GroupHits : std::array<Code, kGroupCells> {};
  struct Escape {
    uint32_t cell;  // of the block
    Key key;
  };

  HWY_NOINLINE void load_block(size_t block) {
    if (block * kBlockCells < first_cell_) first_cell_ = first_marker_ = first_escape_ = 0;
    for (; first_cell_ < block * kBlockCells; ++first_cell_)
      first_marker_ += stored.size(first_cell_);
    while (first_escape_ < stored.escapes.size() &&
           size_t(stored.escapes[first_escape_]) < first_cell_) {
      first_escape_ += 2 + stored.escapes[first_escape_ + 1];
    }
    cells_ = cells_in_block(block, stored.cells);
    size_t tallest = 0;
    for (size_t i = 0; i < cells_; ++i) {
      const size_t size = stored.size(first_cell_ + i);
      start_[i + 1] = start_[i] + size, tallest = std::max(tallest, size);
    }
    tallest_ = tallest;
    keys_ = padded(stored.keys.subspan(first_marker_), start_[cells_] + kStretch + 1, spare_keys_);
    fresh_count_ = 0;
    with_code<Word>(tallest, [&]<class Code>(Code) { add_up<Code>(block, tallest); });
    gather_escapes();
  }

  template <class Code>
  HWY_NOINLINE void add_up(size_t block, size_t tallest) {
    thread_local std::vector<RunCodes<Code>> decoded;
    thread_local std::vector<GroupHits<Code>> hits;  // by code
    const std::span runs(at_least(decoded, backlog_.size()), backlog_.size());
    BlockCodes<Code> highest{};
    for (size_t i = 0; i < cells_; ++i)
      highest[i] = stored.is_warming_up() ? 1 : 2 * (start_[i + 1] - start_[i]) - 1;
    for (size_t run = 0; run < runs.size(); ++run) decode(run, block, highest, runs[run]);
    at_least(words_, start_[cells_] + tallest + kStretch);
    if (stored.is_warming_up()) return;
    // The stored words are added a group later, when reading the new ones waits for no store.
    size_t done = 0;
    for (size_t group = 0; group < cells_; group += kGroupCells) {
      count_hits<Code>(runs, group, at_least(hits, 2 * tallest));
      add_stored_words(std::exchange(done, start_[group]), start_[group]);
      for (size_t first = group; first < std::min(group + kGroupCells, cells_); first += kTileCells)
        sum_hits(first, hits.data());
    }
    add_stored_words(done, start_[cells_]);
  }

  template <class Code>
  HWY_INLINE void decode(size_t run, size_t block, const BlockCodes<Code>& highest,
                         BlockCodes<Code>& codes) try {
    const CodedBlock<Real, Code> coded(backlog_[run], block, stored.cells);
    prefetch_block(coded.bytes().data() + coded.bytes().size());
    const ByteView values = coded.decode(codes);
    constexpr auto kTag = kCodes<Code>;
    auto excess = hn::Zero(kTag);
#pragma GCC unroll 8
    for (size_t i = 0; i < kBlockCells; i += hn::Lanes(kTag)) {
      const auto most = hn::Load(kTag, &highest[i]);
      excess = hn::Or(excess, hn::Xor(hn::Max(hn::Load(kTag, &codes[i]), most), most));
    }
    if (!hn::AllTrue(kTag, hn::Eq(excess, hn::Zero(kTag))))
      throw CorruptData("a code names a marker that its series lacks");
    Escape* const escapes = at_least(fresh_, fresh_count_ + kBlockCells) + fresh_count_;
    size_t count = 0;
    for_each_escape(codes, cells_, [&](size_t i) { escapes[count++].cell = i; });
    if (values.size() != count * sizeof(Real))
      throw CorruptData("a block's escapes do not match its codes");
    bool finite = true;
    for (size_t i = 0; i < count; ++i) {
      const Real value = load<Real>(values.data(), i);
      finite &= std::isfinite(value), escapes[i].key = to_key(value);
    }
    if (!finite) throw CorruptData("an escape is not finite");
    fresh_count_ += count;
  } catch (const CorruptData& error) {
    throw CorruptRun(run, error.what());
  }

  // Escapes are not counted. It waits for no memory, so it can fetch the group's stored words.
  template <class Code>
  HWY_INLINE void count_hits(std::span<const RunCodes<Code>> runs, size_t group,
                             GroupHits<Code>* hits) const {
    constexpr auto kTag = kCodes<Code>;
    const size_t end = 2 * stored.tallest(first_cell_ + group);
    const size_t stride = std::min(
        kCacheLine, kCountedAtOnce * hn::Lanes(kTag) * sizeof(Word) / (runs.size() + 1) + 1);
    for (size_t lane = 0; lane < kGroupCells; lane += hn::Lanes(kTag)) {
      const size_t cell = group + lane;
      const auto store = [&](size_t code, auto counts)
                             HWY_ATTR { hn::Store(counts, kTag, &hits[code][lane]); };
      const auto* words = reinterpret_cast<const std::byte*>(&stored.words[first_marker_] +
                                                             start_[std::min(cell, cells_)]);
      store(0, hn::Zero(kTag));
      count_codes(runs, cell, 2, end, store,
                  [&] { __builtin_prefetch(std::exchange(words, words + stride), 0, 2); });
      auto used = hn::Zero(kTag);
      for (const auto& run : runs) used = hn::Or(used, hn::Load(kTag, &run[cell]));
      const bool ties = !hn::AllFalse(kTag, hn::TestBit(used, hn::Set(kTag, 1)));
      count_codes(runs.first(ties ? runs.size() : 0), cell, 1, end, store, [] {});
    }
  }

  // A running sum over a series' codes gives, in turn, how many values were below each marker and
  // how many were up to it.
  template <class Code>
  HWY_INLINE void sum_hits(size_t first, const GroupHits<Code>* hits) {
    const TileSeries tile = stored.tile(first_cell_ + first);
    Line<Word>* const added = at_least(added_, tile.lines());
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Word>) {
      Pack<Word> up_to = 0;
      for (size_t line = 0, i = first % kGroupCells + lane; line < tile.tallest; ++line) {
        const Pack<Word> below = up_to + widened<Word>(&hits[2 * line][i]);
        up_to = below + widened<Word>(&hits[2 * line + 1][i]);
        ((below << Counts<Word>::kBits) + up_to).store(&added[line][lane]);
      }
    }
    from_lines(tile, added, &words_[start_[first]]);
  }

  HWY_INLINE void add_stored_words(size_t first, size_t end) {
    const Word* const before = &stored.words[first_marker_];
    Word* __restrict const words = words_.data();
    for (size_t i = first; i < end; ++i) words[i] += before[i];
  }

  HWY_NOINLINE void gather_escapes() {
    const auto for_each_earlier = [&](const auto& visit) {
      auto rest = stored.escapes.subspan(first_escape_);
      for (; !rest.empty() && size_t(rest[0]) < first_cell_ + cells_;
           rest = rest.subspan(2 + rest[1])) {
        visit(rest[0] - first_cell_, rest.subspan(2, rest[1]));
      }
    };
    escaped_ = {};
    for_each_earlier([&](size_t i, std::span<const Key> keys) { escaped_[i] = keys.size(); });
    const std::span fresh = std::span(fresh_).first(fresh_count_);
    for (const auto& [i, key] : fresh) ++escaped_[i];
    size_t total = 0;
    for (const uint32_t count : escaped_) total += count + (count > 0 ? 2 : 0);
    Key* const entries = at_least(escapes_, total + 2);
    std::array<uint32_t, kBlockCells> next;
    for (uint32_t i = 0, end = 0; i < kBlockCells; ++i) {
      const uint32_t count = escaped_[i];
      entries[end] = first_cell_ + i, entries[end + 1] = count;  // overwritten, if there are none
      next[i] = end + 2;
      escapes_end_[i] = end += count + 2 * (count > 0);
    }
    for_each_earlier([&](size_t i, std::span<const Key> keys) {
      keys.size() == 1 ? void(entries[next[i]] = keys[0])
                       : void(std::ranges::copy(keys, entries + next[i]));
      next[i] += keys.size();
    });
    for (const auto& [i, key] : fresh) entries[next[i]++] = key;
  }

  // For a few keys, counting those below each is quicker than a sort, since it has no branches.
  HWY_NOINLINE std::span<const Key> sorted(std::span<const Key> keys) {
    constexpr size_t kFew = 256;
    const size_t count = stored.is_warming_up() ? runs_ : keys.size();
    Key* const out = at_least(sorted_, count);
    if (keys.empty() || count > kFew) {
      std::fill(std::ranges::copy(keys, out).out, out + count, 0);
      if (!keys.empty()) std::sort(out, out + count);
      return {out, count};
    }
    std::array<Key, kFew + kTileCells> all;
    std::fill(std::ranges::copy(keys, all.data()).out, all.data() + count, 0);
    std::array<Key, kFew + kTileCells> places;
    for (size_t first = 0; first < count; first += kLanes<Key>) {
      const Pack<Key> own = Pack<Key>::load(&all[first]);
      Pack<Key> lower = 0;
      for (size_t i = 0; i < count; ++i) lower = plus(lower, own > all[i]);
      lower.store(&places[first]);
    }
    // Equal keys have the same place, and leave those after it empty.
    std::fill_n(out, count, std::numeric_limits<Key>::min());
    for (size_t i = 0; i < count; ++i) out[places[i]] = all[i];
    for (size_t i = 1; i < count; ++i) out[i] = std::max(out[i], out[i - 1]);
    return {out, count};
  }

  std::vector<ByteView> backlog_;
  uint32_t runs_;
  size_t first_cell_ = 0, cells_ = 0, first_marker_ = 0, first_escape_ = 0;  // of the block
  std::array<uint32_t, kBlockCells + 1> start_{};  // each series' first marker in the block
  static_assert(kLongestBacklog <= UINT8_MAX);
  std::vector<Escape> fresh_;  // the backlog's, of which the first so many are this block's
  size_t fresh_count_ = 0;
  std::array<uint32_t, kBlockCells> escaped_{}, escapes_end_{};  // of each series
  std::vector<Key> escapes_, sorted_, spare_keys_;
  Lines<Word> added_;
  std::vector<Word> words_;
  const Key* keys_ = nullptr;
  size_t tallest_ = 0;
};

// Fills a Buffer whose size is not known in advance.
template <class T>
class BufferBuilder {
 public:
  // The first `reserved` items are zeros, for the caller to fill in.
  BufferBuilder(size_t reserved, size_t expected)
      : buffer_(Buffer::allocate((reserved + expected) * sizeof(T))), size_(reserved) {
    std::fill_n(data(), reserved, 0);
  }

  T* data() const { return reinterpret_cast<T*>(buffer_.data()); }

  // A settled state is not read again before it has left the cache, so it bypasses it.
  void append(std::span<const T> items) {
    if ((size_ + items.size()) * sizeof(T) > buffer_.size()) {
      const Buffer old =
          std::exchange(buffer_, Buffer::allocate((size_ + items.size()) * 3 / 2 * sizeof(T)));
      std::copy_n(old.data(), size_ * sizeof(T), buffer_.data());
    }
    T* const to = data() + size_;
    size_t i = std::min(items.size(), -size_ % (kCacheLine / sizeof(T)));
    std::copy_n(items.data(), i, to);
    for (; i + kLanes<T> <= items.size(); i += kLanes<T>)
      hn::Stream(Pack<T>::load(&items[i]).v, kTag<T>, to + i);
    std::ranges::copy(items.subspan(i), to + i);
    size_ += items.size();
  }

  Buffer finish() const {
    hwy::FlushStream();
    const Buffer used = buffer_.slice(0, size_ * sizeof(T));
    return used.size() >= buffer_.size() * (1 - kBufferRounding) ? used
                                                                 : Buffer::copy_of(used.view());
  }

 private:
  Buffer buffer_;
  size_t size_;
};

}  // namespace quorra::estimator::stated::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
