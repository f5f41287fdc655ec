// Lays out Settled::keys and Settled::counts, a group at a time.
#if defined(QUORRA_PACKED_SLAB_WRITER) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_SLAB_WRITER
#undef QUORRA_PACKED_SLAB_WRITER
#else
#define QUORRA_PACKED_SLAB_WRITER
#endif

#include "estimator/packed/slab-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

// One thread can use one at a time.
template <class Real>
class SlabWriter {
 public:
  using Key = KeyOf<Real>;

  SlabWriter(const Model& model, uint32_t runs) : codec_(counts_codec<Key>(model)) {
    keys_.clear(), keys_.put(all_code_bytes_), counts_.clear(), counts_.put(runs);
  }

  // A group begins with Escapes::write() to this, and then one of the next two calls.
  Writer& escapes() { return counts_; }
  void begin_keys(const CellSet& awake, const SomeKeys<Key>& constants) {
    begin_tiles(tiles_for(awake.size()));
    keys_.append(std::exchange(kept_, {})), awake.write(keys_), constants.write(keys_);
    next_keys_header_ = keys_.leave(tiles_ * sizeof(KeysHeader));
  }
  // They are copied only if another group's change.
  void keep_keys(const KeyGroups<Real>& old) {
    begin_tiles(old.tiles());
    kept_ = {old.stored().data() - kept_.size(), kept_.size() + old.stored().size()};
  }

  void add(const Tile<Key>& tile) {
    note(PackedKeys<Real>::pack(tile, keys_), codec_.pack(tile, counts_));
  }
  void add(const PackedKeys<Real>& keys, const PackedCounts& counts, const Hits& hits) {
    if (kept_.empty()) keys_.append(keys.body());
    note(keys.header(), codec_.repack(counts, hits, counts_));
  }

  // `old_keys` are those that keep_keys() was given.
  Settled finish(const Buffer& old_keys = {}) {
    begin_tiles(0);
    counts_.put(kZeros);
    Settled settled{.keys = old_keys, .counts = Buffer::copy_of(counts_.view())};
    if (kept_.empty() || keys_.size() > sizeof all_code_bytes_) {
      keys_.append(kept_), keys_.put(kZeros), keys_.overwrite(0, all_code_bytes_);
      settled.keys = Buffer::copy_of(keys_.view());
    }
    return settled;
  }

 private:
  static constexpr std::array<std::byte, kOverrun> kZeros{};

  static Writer& scratch(size_t which) {
    thread_local std::array<Writer, 2> writers;
    return writers[which];
  }

  void begin_tiles(size_t tiles) {
    all_code_bytes_ +=
        std::exchange(tiles_, tiles) * kTileCells * code_bytes_for(std::exchange(tallest_, 0));
    next_counts_header_ = counts_.leave(tiles * sizeof(CountsHeader));
  }

  void note(const KeysHeader& keys, const CountsHeader& counts) {
    tallest_ = std::max<size_t>(tallest_, keys.rows);
    if (kept_.empty()) keys_.overwrite(next_keys_header_, keys);
    counts_.overwrite(next_counts_header_, counts);
    next_keys_header_ += sizeof keys, next_counts_header_ += sizeof counts;
  }

  CountsCodec<Key>& codec_;
  Writer &keys_ = scratch(0), &counts_ = scratch(1);
  ByteView kept_;  // old keys that are to follow those that have been written
  uint64_t all_code_bytes_ = 0;
  size_t tiles_ = 0, tallest_ = 0;  // of the current group
  size_t next_keys_header_ = 0, next_counts_header_ = 0;
};

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
