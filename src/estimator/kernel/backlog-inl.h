// Brings a slab's tiles up to date with its backlog, a block at a time.
#if defined(QUORRA_KERNEL_BACKLOG) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_KERNEL_BACKLOG
#undef QUORRA_KERNEL_BACKLOG
#else
#define QUORRA_KERNEL_BACKLOG
#endif

#include "estimator/block_escapes.h"
#include "estimator/kernel/count-inl.h"
#include "estimator/kernel/escapes-inl.h"
#include "estimator/sketch.h"
#include "estimator/tile_store.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::HWY_NAMESPACE {

template <class Real, class Kernel>
class Backlog {
 public:
  using Key = KeyOf<Real>;

  Backlog(const Kernel& kernel, const TileShape& shape, const SketchState& state)
      : kernel_(kernel),
        plan_(kernel.plan(state)),
        shape_(shape),
        settled_(state.settled),
        store_(shape, settled_),
        warm_(settled_.runs < kernel.warm_up()),
        tally_(kernel.codes()),
        tile_(Buffer::allocate(shape.key_bytes() + shape.count_bytes())) {
    const std::vector<ByteView> backlog = state.backlog();
    QUORRA_CHECK(backlog.size() <= kLongestBacklog);
    runs_.reserve(backlog.size());
    for (const ByteView coded : backlog) {
      runs_.emplace_back(shape.tiles, warm_ ? 0 : nibbles_for(kernel.codes()), coded);
    }
  }

  // For a state that is past its warm-up, and has no round due. Its keys stay as they are.
  HWY_NOINLINE Settled settle_counts() {
    const Buffer counts = Buffer::allocate(settled_.counts.size());
    thread_local Bytes escapes;
    escapes.clear();
    for (size_t tile = 0; tile < shape_.tiles; ++tile) {
      if (tile % kBlockTiles == 0) {
        open(tile / kBlockTiles);
        escapes_->save(blocks_of(shape_.tiles), tile / kBlockTiles, escapes);
      }
      if (store_.place(tile).constant()) continue;
      const size_t offset = store_.counts_offset(tile);
      prefetch_lines(settled_.counts.data() + offset + 4 * shape_.count_bytes(), count_bytes());
      count(tile, tile_.data());
      stream(tile_.data(), count_bytes(), counts.data() + offset);
    }
    hwy::FlushStream();
    return {.keys = settled_.keys, .counts = counts, .escapes = Buffer::copy_of(escapes)};
  }

  // In the warm-up, or for a round: the only times at which keys change.
  HWY_NOINLINE Settled rebuild() {
    TileStoreBuilder builder(shape_);
    for (size_t index = 0; index < shape_.tiles; ++index) {
      open(index / kBlockTiles);
      if (!warm_ && store_.place(index).constant() && !escapes_of(index)) {
        builder.add_constant(store_.keys(index));
        continue;
      }
      std::byte* const now = tile(index);
      if (std::memcmp(now, now + kernel_.line_of_maximum(plan_) * kLineBytes, kLineBytes) == 0) {
        builder.add_constant(now);
        continue;
      }
      const auto room = builder.add(warm_ ? 0 : word_of(kernel_.hold_round(plan_, now)));
      stream(now, key_bytes(), room.keys);
      stream(now + key_bytes(), count_bytes(), room.counts);
    }
    hwy::FlushStream();
    return builder.finish();
  }

  // All lines of a tile as of the last run, until the next call.
  HWY_INLINE std::byte* tile(size_t index) {
    std::byte* const now = counted_tile(index, 1);
    if (const TileEscapes* escapes = escapes_of(index)) kernel_.admit(plan_, *escapes, now);
    return now;
  }

  // The same for a tile that is made of the cells first, first + stride and so on, since admitting
  // escapes and reading cost the same however few of a tile's cells are wanted.
  HWY_NOINLINE std::byte* scattered(size_t first, size_t stride, size_t count) {
    if (gathered_.empty()) gathered_ = Buffer::allocate(tile_.size());
    std::byte* const now = gathered_.data();
    TileEscapes escapes = {};
    const std::byte* own = nullptr;
    for (size_t lane = 0, index = SIZE_MAX; lane < kTileCells; ++lane) {
      const size_t cell = first + std::min(lane, count - 1) * stride;
      if (std::exchange(index, cell / kTileCells) != cell / kTileCells) {
        own = counted_tile(index, std::max((cell + stride) / kTileCells - index, size_t{1}));
      }
      copy_lane(own, cell % kTileCells, now, lane, tile_.size());
      if (const TileEscapes* more = escapes_of(index)) {
        copy_lane(more, cell % kTileCells, &escapes, lane, sizeof escapes);
      }
    }
    if (!warm_) kernel_.admit(plan_, escapes, now);
    return now;
  }

 private:
  using TileEscapes = Escapes<Key, kTileCells>;
  static constexpr size_t kLineBytes = kTileCells * sizeof(Key);

  // Of the open block.
  const TileEscapes* escapes_of(size_t index) const { return escapes_->of(index % kBlockTiles); }

  static HWY_INLINE void copy_lane(const void* from, size_t from_lane, void* to, size_t to_lane,
                                   size_t bytes) {
#pragma GCC unroll 4
    for (size_t line = 0; line < bytes; line += kLineBytes) {
      std::memcpy(static_cast<std::byte*>(to) + line + to_lane * sizeof(Key),
                  static_cast<const std::byte*>(from) + line + from_lane * sizeof(Key),
                  sizeof(Key));
    }
  }

  // Before its escapes are admitted. The next call is expected for the tile `ahead` further on.
  HWY_NOINLINE std::byte* counted_tile(size_t index, size_t ahead) {
    open(index / kBlockTiles);
    std::byte* const now = tile_.data();
    if (settled_.runs == 0) {
      std::fill_n(now, tile_.size(), std::byte{0});
    } else if (store_.place(index).constant()) {
      kernel_.spread(plan_, store_.keys(index), escapes_of(index), now);
    } else {
      copy(store_.keys(index), key_bytes(), now);
      if (warm_) {
        copy(settled_.counts.data() + store_.counts_offset(index), count_bytes(),
             now + key_bytes());
      } else {
        count(index, now + key_bytes());
      }
      // Only now, or these would compete with the stores that stream out the last tile.
      if (const size_t next = index + ahead;
          next < shape_.tiles && !store_.place(next).constant()) {
        prefetch_lines(store_.keys(next), key_bytes());
        prefetch_lines(settled_.counts.data() + store_.counts_offset(next), count_bytes());
      }
    }
    if (warm_) {
      kernel_.warm(plan_, values_.data() + index % kBlockTiles * runs_.size() * kTileCells, now);
    }
    return now;
  }

  size_t key_bytes() const { return kernel_.key_lines() * kLineBytes; }
  size_t count_bytes() const { return kernel_.count_lines() * kLineBytes; }

  // Not memcpy(), which GCC would turn into a string instruction that is slow to start.
  static HWY_INLINE void copy(const std::byte* from, size_t bytes, std::byte* to) {
#pragma GCC unroll 17
    for (size_t byte = 0; byte < bytes; byte += sizeof(Pack<Key>)) {
      Pack<Key>::load(from + byte).store(to + byte);
    }
  }

  // A settled state is not read again before it has left the cache, so it bypasses it.
  static HWY_INLINE void stream(const std::byte* from, size_t bytes, std::byte* to) {
    for (size_t byte = 0; byte < bytes; byte += sizeof(Pack<Key>)) {
      hn::Stream(Pack<Key>::load(from + byte).v, kTag<Key>, reinterpret_cast<Key*>(to + byte));
    }
  }

  HWY_INLINE void count(size_t tile, std::byte* after) const {
    kernel_.count(plan_, store_.keys(tile), settled_.counts.data() + store_.counts_offset(tile),
                  {tally_, tile % kBlockTiles}, after);
  }

  HWY_INLINE void open(size_t block) {
    if (std::exchange(block_, block) != block) warm_ ? gather_values(block) : add_up(block);
  }

  // Calls escapes(header, lane, where, keys) for each vector in which any cell has one.
  HWY_INLINE void read(size_t run, size_t block, auto escapes, BlockWords* words) {
    Pack<Key> largest = 0;
    const auto spread = [&](EscapeHeader header, const std::byte* values) HWY_ATTR {
      for_vectors_of<Real>(header.lanes, values,
                           [&](size_t lane, Flags<Key> where, Pack<Key> keys) HWY_ATTR {
                             largest = max(largest, abs(keys));
                             escapes(header, lane, where, keys);
                           });
    };
    try {
      runs_[run].template read<Real>(block, spread, words);
    } catch (const CorruptData& error) {
      throw CorruptRun(run, error.what());
    }
    if ((largest > kLargestKey<Real>).any()) throw CorruptRun(run, "an escape is not finite");
  }

  HWY_NOINLINE HWY_FLATTEN void gather_values(size_t block) {
    const size_t pitch = runs_.size() * kTileCells;
    values_.resize(std::min(shape_.tiles, kBlockTiles) * pitch);
    std::ranges::fill(std::as_writable_bytes(std::span(values_)), std::byte{0});
    for (size_t run = 0; run < runs_.size(); ++run) {
      Key* const own = &values_[run * kTileCells];
      const auto keep = [=](EscapeHeader header, size_t lane, Flags<Key>, Pack<Key> keys)
                            HWY_ATTR { keys.store(own + header.tile * pitch + lane); };
      read(run, block, keep, nullptr);
    }
  }

  ByteView counts_of(size_t block) const {
    size_t first = block * kBlockTiles, end = std::min(first + kBlockTiles, shape_.tiles);
    while (first < end && store_.place(first).constant()) ++first;
    while (first < end && store_.place(end - 1).constant()) --end;
    if (first == end) return {};
    return settled_.counts.view()
        .first(store_.counts_offset(end - 1) + count_bytes())
        .subspan(store_.counts_offset(first));
  }

  HWY_NOINLINE HWY_FLATTEN void add_up(size_t block) {
    prefetch_lines(
        reinterpret_cast<const std::byte*>(&store_.place(block * kBlockTiles) + kBlockTiles),
        kBlockTiles * sizeof(TilePlace));
    escapes_->load(settled_.escapes.view(), blocks_of(shape_.tiles), block);
    const auto note = [&escapes = *escapes_, half_way = plan_.half_way](
                          EscapeHeader header, size_t lane, Flags<Key> where, Pack<Key> keys)
                          HWY_ATTR {
                            add_escapes(escapes.add_to(header.tile, header.lanes, header.kind),
                                        lane, header.kind, where, keys, half_way);
                          };
    ByteView counts = counts_of(block);
    const bool has_counts = !counts.empty();
    tally_.clear();
    for (size_t first = 0; first < runs_.size(); first += Tally::kGroup) {
      const size_t count = std::min(Tally::kGroup, runs_.size() - first);
      for (size_t i = 0; i < count; ++i) {
        read(first + i, block, note, has_counts ? &group_[i] : nullptr);
      }
      if (has_counts) tally_.add(std::span(group_).first(count), counts);
    }
  }

  const Kernel& kernel_;
  const Kernel::Plan plan_;
  const TileShape shape_;
  const Settled& settled_;
  const TileStore store_;
  const bool warm_;
  std::vector<CodeReader> runs_;
  size_t block_ = SIZE_MAX;
  // Of that block.
  Tally tally_;
  const std::unique_ptr<BlockEscapes<Key>> escapes_ = std::make_unique<BlockEscapes<Key>>();
  std::vector<Key> values_;  // in the warm-up, as [tile][run][cell]
  std::array<BlockWords, Tally::kGroup> group_ = {};
  const Buffer tile_;
  Buffer gathered_;
};

}  // namespace quorra::estimator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
