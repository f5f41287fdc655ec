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
#include "estimator/stated/codes-inl.h"
#include "estimator/stated/markers.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::stated::HWY_NAMESPACE {

// Wide enough for a code, and for a series' number of markers.
template <class Word>
using CodeOf = std::conditional_t<sizeof(Word) == 4, uint16_t, uint32_t>;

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
  using Code = CodeOf<Word>;

  // Settled::keys holds the sizes, and then the keys from this index on.
  static size_t first_key(size_t cells) {
    return (cells * sizeof(Code) + sizeof(Key) - 1) / sizeof(Key);
  }

  StoredSlab(size_t cell_count, const Settled& settled)
      : cells(cell_count),
        words(items_of<Word>(settled.counts)),
        escapes(items_of<Key>(settled.escapes)) {
    if (settled.keys.empty()) return;
    sizes = items_of<Code>(settled.keys).first(cells);
    keys = items_of<Key>(settled.keys).subspan(first_key(cells));
  }

  bool is_warming_up() const { return sizes.empty(); }
  size_t size(size_t cell) const { return is_warming_up() ? 0 : sizes[cell]; }
  std::span<const Code> sizes_in(size_t block) const {
    return is_warming_up() ? sizes
                           : sizes.subspan(block * kBlockCells, cells_in_block(block, cells));
  }

  size_t cells;
  std::span<const Code> sizes;  // each series' number of markers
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
  using Code = CodeOf<Word>;

  explicit BlockTally(const SketchState& state)
      : stored(state.slab.cells, state.settled), backlog_(state.backlog()), runs_(state.runs()) {}

  // Makes the calls below valid for the cells of the block that has this one. Throws CorruptRun.
  void seek(size_t cell) {
    if (cell - first_cell_ >= cells_) load_block(cell / kBlockCells);
  }

  // Of all the block's markers, up to date. There is room to read a vector beyond them.
  std::span<const Word> words() const {
    return {words_.data(), stored.is_warming_up() ? 0 : hits_.markers()};
  }

  // All since the last round, as they are stored.
  std::span<const Key> escapes(size_t cell) const {
    const size_t i = cell - first_cell_;
    return std::span(escapes_).subspan(escapes_start_[i],
                                       escapes_start_[i + 1] - escapes_start_[i]);
  }

  // The results last until the next call.
  std::pair<const Markers<Real>&, std::span<const Key>> unpack(size_t cell) {
    const size_t first = stored.is_warming_up() ? 0 : hits_.first_marker(cell - first_cell_);
    markers_.unpack(stored.keys.subspan(first_marker_ + first, stored.size(cell)), &words_[first]);
    sort(escapes(cell));
    if (stored.is_warming_up())
      sorted_.insert(std::ranges::lower_bound(sorted_, 0), runs_ - sorted_.size(), 0);
    return {markers_, sorted_};
  }

  const StoredSlab<Real, Word> stored;

 private:
  HWY_NOINLINE void load_block(size_t block) {
    if (block * kBlockCells < first_cell_) first_cell_ = first_marker_ = first_escape_ = 0;
    for (; first_cell_ < block * kBlockCells; ++first_cell_)
      first_marker_ += stored.size(first_cell_);
    while (first_escape_ < stored.escapes.size() &&
           size_t(stored.escapes[first_escape_]) < first_cell_) {
      first_escape_ += 2 + stored.escapes[first_escape_ + 1];
    }
    cells_ = cells_in_block(block, stored.cells);
    hits_.reset(stored.sizes_in(block), cells_);
    fresh_.clear();
    for (size_t run = 0; run < backlog_.size(); ++run) {
      try {
        const CodedBlock<Real, Code> coded(backlog_[run], block, stored.cells);
        for (size_t line = 0; line < 6; ++line)
          hwy::Prefetch(coded.bytes().data() + coded.bytes().size() + line * kCacheLine);
        const size_t share = hits_.markers() / backlog_.size();
        prefetch(stored.words, first_marker_ + run * share, share);
        add(coded);
      } catch (const CorruptData& error) {
        throw CorruptRun(run, error.what());
      }
    }
    gather_escapes();
    count();
  }

  // A running sum over a series' codes gives, in turn, how many values were below each marker and
  // how many were up to it. No sum passes 255, so one multiplication makes eight of them.
  void count() {
    words_.resize(hits_.markers() + kBlock);
    if (stored.is_warming_up()) return;
    sums_.resize(2 * hits_.markers() + sizeof(uint64_t));
    for (size_t i = 0; i < cells_; ++i) {
      const size_t first = 2 * hits_.first_marker(i), end = 2 * hits_.first_marker(i + 1);
      const auto* const counts = reinterpret_cast<const std::byte*>(hits_.counts());
      uint64_t carried = -uint64_t(counts[first]);  // escapes are not counted
      for (size_t code = first; code < end; code += sizeof(uint64_t)) {
        const uint64_t sums = (load<uint64_t>(counts + code) + carried) * 0x0101010101010101;
        std::memcpy(&sums_[code], &sums, sizeof sums);
        carried = sums >> 56;
      }
    }
    const Word* const before = &stored.words[first_marker_];
    const uint8_t* const sums = sums_.data();
    Word* __restrict const words = words_.data();
    for (size_t i = 0, end = hits_.markers(); i < end; ++i) {
      words[i] =
          before[i] + sums[2 * i] * Counts<Word>::kBelow + sums[2 * i + 1] * Counts<Word>::kUpTo;
    }
  }

  void add(const CodedBlock<Real, Code>& coded) {
    BlockCodes<Code> codes;
    coded.decode(codes);
    hits_.check(codes);
    hits_.add(codes);
    ByteView values = coded.escapes();
    for_each_escape(codes, cells_, [&](size_t i) {
      const Real value = values.size() < sizeof(Real) ? NAN : load<Real>(values.data());
      if (!std::isfinite(value)) throw CorruptData("an escape is missing, or is not finite");
      fresh_.emplace_back(i, to_key(value));
      values = values.subspan(sizeof(Real));
    });
    if (!values.empty()) throw CorruptData("a block has more escapes than its codes");
  }

  void gather_escapes() {
    const size_t cells = cells_;
    std::array<std::span<const Key>, kBlockCells> earlier;
    for (auto rest = stored.escapes.subspan(first_escape_);
         !rest.empty() && size_t(rest[0]) < first_cell_ + cells; rest = rest.subspan(2 + rest[1])) {
      earlier[rest[0] - first_cell_] = rest.subspan(2, rest[1]);
    }
    for (size_t i = 0; i < cells; ++i)
      escapes_start_[i + 1] =
          escapes_start_[i] + earlier[i].size() + hits_.counts()[2 * hits_.first_marker(i)];
    escapes_.resize(escapes_start_[cells]);
    std::array<Key*, kBlockCells> next;
    for (size_t i = 0; i < cells; ++i)
      next[i] = std::ranges::copy(earlier[i], escapes_.data() + escapes_start_[i]).out;
    for (const auto& [i, key] : fresh_) *next[i]++ = key;
  }

  // For a few keys, counting those below each is quicker than a sort, since it has no branches.
  void sort(std::span<const Key> keys) {
    constexpr size_t kFew = 256;
    sorted_.assign(keys.begin(), keys.end());
    if (keys.size() < 2) return;
    if (keys.size() > kFew) return std::sort(sorted_.begin(), sorted_.end());
    std::array<uint8_t, kFew> equals{};
    for (const Key key : keys) {
      Key place = 0;
      for (const Key other : keys) place += other < key;
      sorted_[place + equals[place]++] = key;
    }
  }

  std::vector<ByteView> backlog_;
  uint32_t runs_;
  size_t first_cell_ = 0, cells_ = 0, first_marker_ = 0, first_escape_ = 0;  // of the block
  Hits<Code> hits_;
  static_assert(kLongestBacklog <= UINT8_MAX);
  std::vector<std::pair<uint32_t, Key>> fresh_;  // the backlog's escapes
  std::array<size_t, kBlockCells + 1> escapes_start_{};
  std::vector<Key> escapes_, sorted_;
  std::vector<uint8_t> sums_;
  std::vector<Word> words_;
  Markers<Real> markers_;
};

// Fills a Buffer whose size is not known in advance.
template <class T>
class BufferBuilder {
 public:
  explicit BufferBuilder(size_t expected)
      : buffer_(Buffer::allocate((expected + kBlock) * sizeof(T))) {}

  T* data() const { return reinterpret_cast<T*>(buffer_.data()); }

  // The room for so many more, and to the end of a block. It lasts until the next call.
  T* extend(size_t count) {
    if ((size_ + count + kBlock) * sizeof(T) > buffer_.size()) {
      const Buffer old =
          std::exchange(buffer_, Buffer::allocate(2 * (size_ + count + kBlock) * sizeof(T)));
      std::copy_n(old.data(), size_ * sizeof(T), buffer_.data());
    }
    return data() + std::exchange(size_, size_ + count);
  }

  Buffer finish() const {
    const Buffer used = buffer_.slice(0, size_ * sizeof(T));
    return used.size() >= buffer_.size() * (1 - kBufferRounding) ? used
                                                                 : Buffer::copy_of(used.view());
  }

 private:
  Buffer buffer_;
  size_t size_ = 0;
};

}  // namespace quorra::estimator::stated::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
