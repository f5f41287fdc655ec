// Settled::keys, which is all that a search needs. It is empty in the warm-up.
//
// A series that had only one value at its last round is *asleep*, and takes no part in a tile. The
// others of each group fill its tiles in order. In the warm-up, all series sleep at 0.
#if defined(QUORRA_PACKED_KEY_GROUPS) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_KEY_GROUPS
#undef QUORRA_PACKED_KEY_GROUPS
#else
#define QUORRA_PACKED_KEY_GROUPS
#endif

#include "estimator/packed/keys-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

constexpr size_t tiles_for(size_t series) { return (series + kTileCells - 1) / kTileCells; }

// Goes through a slab's groups in order. Any call may throw CorruptData.
template <class Real>
class KeyGroups {
 public:
  using Key = KeyOf<Real>;

  // The keys outlive it.
  KeyGroups(const Slab& slab, ByteView stored)
      : cells_left_(slab.cells), in_{stored}, warming_up_(stored.empty()) {
    if (!warming_up_) all_code_bytes_ = in_.take<uint64_t>();
  }

  // Makes the calls below be about the next group.
  HWY_NOINLINE void open_next() {
    cells_ = std::min(kGroupCells, cells_left_), cells_left_ -= cells_;
    first_code_ = codes_of(tiles());
    if (warming_up_) return;
    const std::byte* const start = in_.rest.data();
    awake_.read(in_, cells_);
    SomeKeys<Key> some;
    some.read(in_, cells_);
    if (has_sleepers()) constants_.fill(0);
    for (size_t i = 0; const uint8_t cell : some.set.cells()) constants_[cell] = some.keys[i++];
    const std::byte* const headers = in_.skip(tiles() * sizeof(KeysHeader));
    size_t tallest = 0;
    for (size_t i = 0; i < tiles(); ++i) {
      const auto header = load<KeysHeader>(headers, i);
      require(header.rows > 0 && header.full_rows <= header.rows);
      tiles_[i] = {header, in_.skip(PackedKeys<Real>::bytes(header))};
      tallest = std::max<size_t>(tallest, header.rows);
    }
    code_bytes_ = code_bytes_for(tallest), stored_ = {start, in_.rest.data()};
    require(in_.rest.size() >= kOverrun && codes_of(tiles()) <= all_code_bytes_);
    require(cells_left_ > 0 ||
            (in_.rest.size() == kOverrun && codes_of(tiles()) == all_code_bytes_));
  }

  size_t cells() const { return cells_; }
  const CellSet& awake() const { return awake_; }
  bool has_sleepers() const { return awake_.size() < cells_; }
  // Of those that sleep.
  const std::array<Key, kGroupCells>& constants() const { return constants_; }
  size_t tiles() const { return tiles_for(awake_.size()); }
  const PackedKeys<Real>& tile(size_t index) const { return tiles_[index]; }
  std::span<const uint8_t> cells_of(size_t tile) const {
    return awake_.cells().subspan(tile * kTileCells,
                                  std::min<size_t>(kTileCells, awake_.size() - tile * kTileCells));
  }
  ByteView stored() const { return stored_; }

  size_t code_bytes() const { return code_bytes_; }
  // Where a tile's begin in a record, and where those of the whole slab end.
  size_t codes_of(size_t tile) const { return first_code_ + tile * kTileCells * code_bytes_; }
  size_t all_code_bytes() const { return all_code_bytes_; }

 private:
  size_t cells_left_;
  Cursor in_;
  bool warming_up_;
  size_t all_code_bytes_ = 0;

  size_t cells_ = 0, first_code_ = 0, code_bytes_ = 1;
  ByteView stored_;
  CellSet awake_;
  std::array<Key, kGroupCells> constants_{};
  std::array<PackedKeys<Real>, tiles_for(kGroupCells)> tiles_;
};

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
