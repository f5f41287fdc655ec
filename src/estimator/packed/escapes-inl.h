// The values that no marker has counted yet. Each waits for its series' next round.
#if defined(QUORRA_PACKED_ESCAPES) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_ESCAPES
#undef QUORRA_PACKED_ESCAPES
#else
#define QUORRA_PACKED_ESCAPES
#endif

#include "estimator/packed/key_groups-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

// Those of one group's earlier blocks, by ascending cell. The i-th sets the bit i + its cell.
struct WaitingEscapes {
  static size_t bit_bytes(size_t escapes) {
    return escapes == 0 ? 0 : (escapes + kGroupCells + 63) / 64 * sizeof(uint64_t);
  }
  static WaitingEscapes take(Cursor& in, size_t key_bytes) {
    const size_t escapes = in.take<uint32_t>();
    return {in.view(bit_bytes(escapes)), in.view(escapes * key_bytes)};
  }

  ByteView bits, keys;
};

// Goes through a slab's groups, beside a KeyGroups. Any call may throw CorruptData.
template <class Real>
class Escapes {
 public:
  using Key = KeyOf<Real>;

  // To before the first group. The records' bytes outlive it.
  void rewind(std::span<const ByteView> records, const KeyGroups<Real>& groups) {
    records_.clear();
    for (const ByteView record : records) {
      Cursor in{record};
      records_.push_back({in.skip(groups.all_code_bytes()), {in.view(in.take<uint32_t>())}, in});
    }
  }
  bool is_at_end() const {
    return std::ranges::all_of(records_, [](const Record& one) {
      return one.asleep.rest.empty() && one.awake.rest.empty();
    });
  }

  void skip(const KeyGroups<Real>& group) {
    for (Record& record : records_) take_asleep(group, record), take_awake(group, record);
  }

  // Makes the calls below be about this group.
  HWY_NOINLINE void gather(const KeyGroups<Real>& group, const WaitingEscapes& waiting) {
    cells_.clear(), keys_.clear();
    add_waiting(waiting);
    for (Record& record : records_) {
      const auto [cells, keys] = take_asleep(group, record);
      cells_.append(cells), keys_.append(keys), keys_.append(take_awake(group, record));
      if (keys_.size() == cells_.size() * sizeof(Key)) continue;
      with_code_type(group.code_bytes(), [&]<class Code>(Code) HWY_ATTR {
        add_cells(group, reinterpret_cast<const Code*>(record.codes + group.codes_of(0)));
      });
      require(keys_.size() == cells_.size() * sizeof(Key));
    }
    sort();
    require(starts_[group.cells()] == cells_.size());
  }

  std::span<const Key> of(size_t cell) const {
    return {sorted_.data() + starts_[cell], sorted_.data() + starts_[cell + 1]};
  }
  uint32_t most() const { return most_; }  // that one cell has

  // As WaitingEscapes, those of the cells that have fewer than `due_from`.
  HWY_NOINLINE void write(size_t due_from, Writer& out) const {
    CellSet due;
    size_t escapes = due_from > 0 ? starts_.back() : 0;
    for (size_t cell = 0; cell < kGroupCells && most_ >= due_from && escapes > 0; ++cell) {
      if (of(cell).size() >= due_from) due.add(cell), escapes -= of(cell).size();
    }
    out.put(uint32_t(escapes));
    if (escapes == 0) return;
    // There is a 0 after each cell's ones.
    std::byte* const bits = out.room(WaitingEscapes::bit_bytes(escapes));
    std::memset(bits, UINT8_MAX, WaitingEscapes::bit_bytes(escapes));
    uint64_t zeros = 0;
    size_t word = 0, bit = 0;
    for (size_t cell = 0; cell < kGroupCells; ++cell, ++bit) {
      bit += of(cell).size() < due_from ? of(cell).size() : 0;
      zeros = (zeros & -uint64_t{std::exchange(word, bit / 64) == bit / 64}) | uint64_t{1}
                                                                                   << bit % 64;
      store(~zeros, bits, word);
    }
    store(~zeros & (std::bit_floor(zeros) - 1), bits, word);
    out.advance(WaitingEscapes::bit_bytes(escapes));
    const Key* next = sorted_.data();
    for (const uint8_t cell : due.cells())
      out.append(std::as_bytes(std::span(next, of(cell).data()))),
          next = of(cell).data() + of(cell).size();
    out.append(std::as_bytes(std::span(next, sorted_.data() + starts_.back())));
  }

 private:
  // With cursors at the next group's escapes, of either kind of series.
  struct Record {
    const std::byte* codes;
    Cursor asleep, awake;
  };

  // Their cells, and their keys.
  HWY_INLINE std::pair<ByteView, ByteView> take_asleep(const KeyGroups<Real>& group,
                                                       Record& record) {
    if (!group.has_sleepers()) return {};
    const ByteView cells = CellSet::take(record.asleep, group.cells(), scratch_);
    const ByteView keys = record.asleep.view(cells.size() * sizeof(Key));
    __builtin_prefetch(record.asleep.rest.data() + kCacheLine);
    return {cells, keys};
  }
  static HWY_INLINE ByteView take_awake(const KeyGroups<Real>& group, Record& record) {
    if (group.tiles() == 0) return {};
    const ByteView keys = record.awake.view(record.awake.template take<uint16_t>() * sizeof(Key));
    __builtin_prefetch(record.awake.rest.data() + kCacheLine);
    return keys;
  }

  void add_waiting(const WaitingEscapes& waiting) {
    std::byte* const cells = cells_.room(8 * waiting.bits.size());
    size_t count = 0;
    for (size_t word = 0; word < waiting.bits.size() / sizeof(uint64_t); ++word) {
      for (auto bits = load<uint64_t>(waiting.bits.data(), word); bits != 0; bits &= bits - 1)
        cells[count] = std::byte(64 * word + std::countr_zero(bits) - count), ++count;
    }
    require(count * sizeof(Key) == waiting.keys.size());
    cells_.advance(count), keys_.append(waiting.keys);
  }

  // Those whose code is 0.
  template <class Code>
  HWY_INLINE void add_cells(const KeyGroups<Real>& group, const Code* codes) {
    const std::span<const uint8_t> awake = group.awake().cells();
    std::byte* const cells = cells_.room(kGroupCells);
    size_t count = 0;
    for (size_t first = 0; first < awake.size(); first += 64) {
      const size_t slots = std::min<size_t>(64, awake.size() - first);
      uint64_t zeros = 0;
      const auto find = [&](auto tag) HWY_ATTR {
        for (size_t slot = 0; slot < slots; slot += hn::Lanes(tag))
          zeros |= bits_of(tag, hn::Eq(hn::LoadU(tag, codes + first + slot), hn::Zero(tag)))
                   << slot;
      };
      slots == 64 ? find(hn::ScalableTag<Code>()) : find(kTag<Code>);
      for (zeros &= UINT64_MAX >> (64 - slots); zeros != 0; zeros &= zeros - 1)
        cells[count++] = std::byte(awake[first + std::countr_zero(zeros)]);
    }
    cells_.advance(count);
  }

  HWY_NOINLINE void sort() {
    const std::span<const uint8_t> cells = cells_.as<uint8_t>();
    const std::span<const Key> keys = keys_.as<Key>();
    Key lowest = 0, highest = 0;
    for (const Key key : keys) lowest = std::min(lowest, key), highest = std::max(highest, key);
    require(lowest >= -kLargestKey<Real> && highest <= kLargestKey<Real>);
    starts_ = {};
    for (const uint8_t cell : cells) ++starts_[cell];
    uint32_t most = 0;
    for (uint32_t all = 0; uint32_t & own : starts_) most = std::max(most, own), own = all += own;
    most_ = most, sorted_.resize(std::max(sorted_.size(), keys.size()));
    for (size_t i = 0; i < keys.size(); ++i) sorted_[--starts_[cells[i]]] = keys[i];
  }

  std::vector<Record> records_;
  CellSet scratch_;
  Writer cells_, keys_;  // as they were found
  std::vector<Key> sorted_;
  std::array<uint32_t, kGroupCells + 1> starts_{};
  uint32_t most_ = 0;
};

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
