// A tile as it is stored. It has one layout, whatever its series hold:
//
//   steps   A byte for each row and series: a change of scale plus 4 (the upper 3 bits), and a step
//           d. At the scale s, the key is the one before, rounded down to a multiple of 2^s, plus
//           d 2^s. A d of 31 says that it is the next long key, and 0 that the series has ended.
//   long    Each key that no step reaches, such as an extreme or an atom.
//   fields  A RowFields for each row.
//   counts  The fields of the rows, end to end, in a stream of words for each series. A word is as
//           wide as a key, and the 16 streams are interleaved.
#if defined(QUORRA_PACKED_FORMAT) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_FORMAT
#undef QUORRA_PACKED_FORMAT
#else
#define QUORRA_PACKED_FORMAT
#endif

#include "estimator/packed/tile-inl.h"
#include "estimator/packed/wire.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

// A row's first field is its rise. The second is its doubt, which is its width + 1 - its rise and
// changes only with a tie. If that is negative in any series, it is the width itself.
struct RowFields {
  static constexpr uint8_t kByWidth = 128;

  size_t other_bits() const { return other % kByWidth; }
  bool by_width() const { return other >= kByWidth; }

  uint8_t rise_bits, other;  // the second field's bits, and kByWidth
};

struct TileHeader {
  uint32_t rows, long_keys, words;
};

// Reading a tile touches so many bytes beyond it.
constexpr size_t kOverrun = 256;

template <class Real>
class PackedTile {
 public:
  using Key = KeyOf<Real>;

  PackedTile() = default;
  PackedTile(const TileHeader& header, const std::byte* body) : header_(header), body_(body) {}

  static size_t key_bytes(const TileHeader& header) {
    return size_t{header.rows} * kTileCells + size_t{header.long_keys} * sizeof(Key);
  }
  static size_t bytes(const TileHeader& header) {
    return key_bytes(header) + header.rows * sizeof(RowFields) + header.words * sizeof(Line<Key>);
  }
  size_t height() const { return header_.rows; }

  // Whether unpacking stays within it.
  bool is_sound() const {
    const auto is_long = [](uint8_t byte) { return (byte & kLongStep) == kLongStep; };
    size_t bits = 0;
    for (const RowFields row : std::span(fields(), height())) {
      if (row.rise_bits > kMostFieldBits || row.other_bits() > kMostFieldBits) return false;
      bits += row.rise_bits + row.other_bits();
    }
    return (bits + kBits - 1) / kBits == header_.words &&
           std::count_if(steps(), steps() + height() * kTileCells, is_long) == header_.long_keys;
  }

  // Each of these two sets the tile's height. This one returns how many values each series has
  // counted.
  HWY_NOINLINE Line<Key> unpack_counts(Tile<Key>& tile) const {
    tile.resize(height());
    Row<Key>* __restrict row = tile.rows();
    const std::byte* const words = body_ + key_bytes(header_) + height() * sizeof(RowFields);
    const std::byte* ahead = body_ + bytes(header_) + kAhead;
    std::array<Keys, kParts> totals;
    totals.fill(0);
    size_t bit = 0;
    for (const RowFields own : std::span(fields(), height())) {
      __builtin_prefetch(ahead, 0, 2), ahead += kCacheLine;
      const size_t both = own.rise_bits + own.other_bits();
#pragma GCC unroll 2
      for (size_t part = 0; part < kParts; ++part) {
        const size_t lane = part * kLanes<Key>;
        const Keys first = bits_at(words, lane, bit), rise = first & kOnes[own.rise_bits];
        Keys other = shift_down(first, kNumbers[own.rise_bits]);
        if (both > kBits) [[unlikely]]
          other = bits_at(words, lane, bit + own.rise_bits);
        other = other & kOnes[own.other_bits()];
        row->rise.set(lane, rise);
        row->width.set(lane, other + ((rise - 1) & kUnless[own.by_width()]));
        totals[part] = totals[part] + rise;
      }
      bit += both, ++row;
    }
    Line<Key> counted;
    for (size_t part = 0; part < kParts; ++part) counted.set(part * kLanes<Key>, totals[part]);
    return counted;
  }

  HWY_NOINLINE void unpack_keys(Tile<Key>& tile) const {
    tile.resize(height());
    const uint8_t* next = steps();
    const std::byte* ahead = body_ + bytes(header_);  // the next tile's
    const std::byte* long_keys = body_ + height() * kTileCells;
    std::array<Keys, kParts> keys, scales;
    keys.fill(0), scales.fill(kFirstScale);
    for (Row<Key>& row : std::span(tile.rows(), height())) {
      __builtin_prefetch(ahead, 0, 2), ahead += kCacheLine / 2;
#pragma GCC unroll 2
      for (size_t part = 0; part < kParts; ++part, next += kLanes<Key>) {
        const Keys byte = load_bytes<Key>(next), step = byte & kLongStep;
        scales[part] = scales[part] + ((byte >> kStepBits) - kMostFall);
        const Keys scale = scales[part] & (kBits - 1);
        const auto is_long = step == kLongStep;
        keys[part] = (keys[part] & pick(is_long, Keys(0), Keys(-1) << scale)) +
                     expand(is_long, long_keys, step << scale);
        row.key.set(part * kLanes<Key>, pick(step == 0, Keys(kNoKey<Key>), keys[part]));
      }
    }
    tile.end_rows(height());
  }

  // Whether these series have a marker in this row.
  HWY_INLINE Flags<Key> has_marker(size_t row, size_t lane) const {
    return (load_bytes<Key>(steps() + row * kTileCells + lane) & kLongStep) != 0;
  }

  static TileHeader pack(const Tile<Key>& tile, Writer& out) {
    TileHeader header{.rows = uint32_t(tile.height())};
    std::byte* const body = room_for(tile, out);
    header.long_keys = pack_keys(tile, body);
    auto* const fields = reinterpret_cast<RowFields*>(body + key_bytes(header));
    for (size_t i = 0; i < tile.height(); ++i) fields[i] = fields_for(tile.rows()[i]);
    header.words = pack_counts(tile, fields);
    return out.advance(bytes(header)), header;
  }

  // For a tile that has this one's keys, though it need not have unpacked them.
  TileHeader repack(const Tile<Key>& tile, Writer& out) const {
    TileHeader header = header_;
    std::byte* const body = room_for(tile, out);
    std::memcpy(body, body_, key_bytes(header) + height() * sizeof(RowFields));
    auto* const fields = reinterpret_cast<RowFields*>(body + key_bytes(header));
    refit(tile, fields);
    header.words = pack_counts(tile, fields);
    return out.advance(bytes(header)), header;
  }

 private:
  using Keys = Pack<Key>;
  using Many = Rules<Real, Keys>;

  static constexpr size_t kParts = kTileCells / kLanes<Key>, kBits = kKeyBits<Key>;
  static constexpr int kStepBits = 5, kLongStep = 31, kMostFall = 4, kMostRise = 3;
  static constexpr int kFirstScale = std::numeric_limits<Real>::digits - 8;
  static constexpr int kMostFieldBits = 24;
  static constexpr size_t kAhead = 2048;

  // A number reaches all lanes faster from memory than from a register.
  static constexpr auto table_of(auto entry) {
    std::array<Key, kBits> table;
    for (size_t i = 0; i < kBits; ++i) table[i] = entry(std::make_unsigned_t<Key>(i));
    return table;
  }
  static constexpr auto kNumbers = table_of([](auto i) { return i; });
  static constexpr std::array<Key, 2> kUnless = {-1, 0};
  static constexpr auto kOnes = table_of([](auto i) { return (decltype(i){1} << i) - 1; });

  const uint8_t* steps() const { return reinterpret_cast<const uint8_t*>(body_); }
  const RowFields* fields() const {
    return reinterpret_cast<const RowFields*>(body_ + key_bytes(header_));
  }

  static std::byte* room_for(const Tile<Key>& tile, Writer& out) {
    return out.room((tile.height() + 2) * (kTileCells + 4 * sizeof(Line<Key>)));
  }

  // A word's worth of each stream, from this bit on.
  static HWY_INLINE Keys bits_at(const std::byte* words, size_t lane, size_t bit) {
    const std::byte* const word = words + bit / kBits * sizeof(Line<Key>) + lane * sizeof(Key);
    const Keys next = Keys::load(word + sizeof(Line<Key>));
    return shift_down(Keys::load(word), kNumbers[bit % kBits]) |
           (next + next) << Keys(kNumbers[~bit % kBits]);
  }

  static HWY_INLINE RowFields fields_for(const Row<Key>& row) {
    Keys rises = 0, widths = 0, doubts = 0;
    bool by_width = false;
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      const Keys rise = row.rise.pack(lane), width = row.width.pack(lane), doubt = width + 1 - rise;
      rises = max(rises, rise), widths = max(widths, width), doubts = max(doubts, doubt);
      by_width |= (doubt < 0).any();
    }
    const auto bits_for = [](Keys counts) HWY_ATTR {
      return uint8_t(std::bit_width(uint64_t(hn::GetLane(hn::MaxOfLanes(kTag<Key>, counts.v)))));
    };
    return {bits_for(rises),
            uint8_t(by_width ? bits_for(widths) | RowFields::kByWidth : bits_for(doubts))};
  }

  // Widens the fields that their counts no longer fit.
  static HWY_NOINLINE void refit(const Tile<Key>& tile, RowFields* fields) {
    for (const Row<Key>& row : std::span(tile.rows(), tile.height())) {
      const RowFields own = *fields;
      Keys excess = 0;
#pragma GCC unroll 2
      for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
        excess = excess | shift_down(row.rise.pack(lane), kNumbers[own.rise_bits]) |
                 shift_down(second_field(row, lane, own), kNumbers[own.other_bits()]);
      }
      if ((excess != 0).any()) [[unlikely]]
        *fields = fields_for(row);
      ++fields;
    }
  }
  static HWY_INLINE Keys second_field(const Row<Key>& row, size_t lane, RowFields fields) {
    return row.width.pack(lane) - ((row.rise.pack(lane) - 1) & kUnless[fields.by_width()]);
  }

  // Returns the number of words.
  static HWY_NOINLINE uint32_t pack_counts(const Tile<Key>& tile, RowFields* fields) {
    const std::span rows(tile.rows(), tile.height());
    size_t bit = 0;
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      std::byte* const words =
          reinterpret_cast<std::byte*>(fields + rows.size()) + lane * sizeof(Key);
      Keys open = 0;
      bit = 0;
      const auto put = [&](Keys field, size_t bits) HWY_ATTR {
        const size_t used = bit % kBits;
        const Keys word = open | field << Keys(kNumbers[used]);
        word.store(words + bit / kBits * sizeof(Line<Key>));
        open = (word & kUnless[(used + bits) / kBits]) |
               shift_down(field >> 1, kNumbers[kBits - 1 - used]);
        bit += bits;
      };
      for (size_t i = 0; i < rows.size(); ++i) {
        const RowFields own = fields[i];
        const Keys rise = rows[i].rise.pack(lane), second = second_field(rows[i], lane, own);
        if (const size_t both = own.rise_bits + own.other_bits(); both < kBits) [[likely]] {
          put(rise | second << Keys(kNumbers[own.rise_bits]), both);
        } else {
          put(rise, own.rise_bits), put(second, own.other_bits());
        }
      }
      put(0, 0);
    }
    return (bit + kBits - 1) / kBits;
  }

  // Returns the number of long keys.
  static HWY_NOINLINE uint32_t pack_keys(const Tile<Key>& tile, std::byte* body) {
    auto* next = reinterpret_cast<uint8_t*>(body);
    std::byte* const long_keys = body + tile.height() * kTileCells;
    uint32_t count = 0;
    std::array<Keys, kParts> befores, scales;
    befores.fill(0), scales.fill(kFirstScale);
    for (const Row<Key>*row = tile.rows(), *end = row + tile.height(); row < end; ++row) {
#pragma GCC unroll 2
      for (size_t part = 0; part < kParts; ++part, next += kLanes<Key>) {
        const Keys key = row->key.pack(part * kLanes<Key>), before = befores[part];
        const Keys scale = scales[part];
        const auto near = [&](Keys wanted) HWY_ATTR {
          return clamp(clamp(wanted, scale - kMostFall, scale + kMostRise), 0, kBits - 2);
        };
        const auto scale_of = [](Keys a, Keys b) HWY_ATTR {
          return Many::top_bit(abs(Many::half_way(a, b)) | 1) + (1 - tuning::kScaleBits);
        };
        // As coarse as the key allows, within reason, so that the next step's scale can be reached.
        const Keys zeros = Many::top_bit(Many::lowest_bit(key));
        const Keys own = near(min(zeros, scale_of(before, key)));
        const Keys step = shift_down(key - (before & (Keys(-1) << own)), own);
        const auto fits = (own <= zeros) & (step > 0) & (step < kLongStep);
        const auto ended = key == kNoKey<Key>, is_long = ~(fits | ended);
        // After a long key, the scale moves toward that of the next step.
        scales[part] = pick(fits, own, near(scale_of(key, row[1].key.pack(part * kLanes<Key>))));
        const Keys code = pick(ended, Keys(0), pick(fits, step, kLongStep));
        store_bytes((scales[part] - scale + kMostFall) << kStepBits | code, next);
        Keys(hn::Compress(key.v, is_long.mask)).store(long_keys + count * sizeof(Key));
        count += std::popcount(is_long.bits());
        befores[part] = key;
      }
    }
    return count;
  }

  TileHeader header_{};
  const std::byte* body_ = nullptr;
};

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
