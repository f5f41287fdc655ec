// A tile's keys as they are stored. Most take one byte, which is a step from the key before. Any
// other, such as an extreme or an atom, is *long*. docs/internals/packed-tiles.md has the format.
#if defined(QUORRA_PACKED_KEYS) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_KEYS
#undef QUORRA_PACKED_KEYS
#else
#define QUORRA_PACKED_KEYS
#endif

#include "estimator/packed/tile-inl.h"
#include "estimator/packed/wire.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

struct KeysHeader {
  uint32_t rows, full_rows, long_keys;  // no series has ended in a full row
};

template <class Real>
class PackedKeys {
 public:
  using Key = KeyOf<Real>;

  PackedKeys() = default;
  PackedKeys(const KeysHeader& header, const std::byte* body) : header_(header), body_(body) {}

  static size_t bytes(const KeysHeader& header) {
    return size_t{header.rows} * kTileCells + size_t{header.long_keys} * sizeof(Key);
  }
  const KeysHeader& header() const { return header_; }
  ByteView body() const { return {body_, bytes(header_)}; }
  size_t height() const { return header_.rows; }

  // The markers of each series. A lane without any counts as having one.
  HWY_INLINE Line<uint32_t> sizes() const {
    Line<uint32_t> sizes;
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<int32_t>) {
      Pack<int32_t> size = header_.full_rows;
      for (size_t row = header_.full_rows; row < height(); ++row)
        size = plus(size,
                    (load_narrow<int32_t>(steps() + row * kTileCells + lane) & kEnded) != kEnded);
      max(size, 1).store(&sizes[lane]);
    }
    return sizes;
  }
  void fetch_last_rows() const {
    for (size_t row = header_.full_rows; row < height() + 3; row += kCacheLine / kTileCells)
      __builtin_prefetch(steps() + row * kTileCells);
  }

  // Whether unpacking stays within it, and within a key's bits.
  bool is_sound() const {
    Line<uint8_t> scales = Line<uint8_t>::of(kFirstScale);
    uint32_t long_keys = 0, faults = 0;
    for (size_t row = 0; row < height(); ++row) {
      for (size_t lane = 0; lane < kTileCells; ++lane) {
        const int8_t byte = steps()[row * kTileCells + lane];
        scales[lane] += byte >> kStepBits, long_keys += (byte & kEnded) == 0;
        faults |= (scales[lane] >= kKeyBits<Key>) |
                  ((row < header_.full_rows) & ((byte & kEnded) == kEnded));
      }
    }
    return faults == 0 && long_keys == header_.long_keys;
  }

  // Sets the tile's height, and leaves its counts alone.
  HWY_NOINLINE void unpack(Tile<Key>& tile) const {
    tile.resize(height());
    const int8_t* next = steps();
    const std::byte* long_keys = body_ + height() * kTileCells;
    const std::byte* ahead = body_;
    const size_t stride = uint32_t(bytes(header_)) / header_.rows + 1;
    std::array<Keys, kParts> keys, scales;
    keys.fill(0), scales.fill(kFirstScale);
    const auto fill = [&](std::span<Row<Key>> rows, bool are_full) HWY_ATTR {
#pragma GCC unroll 2
      for (Row<Key>& row : rows) {
        fetch_ahead(ahead += stride);
#pragma GCC unroll 2
        for (size_t part = 0; part < kParts; ++part, next += kLanes<Key>) {
          const Keys byte = load_narrow<Key>(next), step = byte & kEnded;
          const Keys scale = scales[part] = scales[part] + shift_down<kStepBits>(byte);
          keys[part] =
              (keys[part] & Keys(-1) << scale) + expand(step == 0, long_keys, step << scale);
          row.key.set(part * kLanes<Key>,
                      are_full ? keys[part] : pick(step == kEnded, Keys(kNoKey<Key>), keys[part]));
        }
      }
    };
    const std::span rows(tile.rows(), height());
    const size_t full_rows = header_.full_rows;
    fill(rows.first(full_rows), true), fill(rows.subspan(full_rows), false);
#pragma GCC unroll 16
    for (size_t i = 0; i < kSpareRows * kParts; ++i)
      rows.data()[rows.size() + i / kParts].key.set(i % kParts * kLanes<Key>, kNoKey<Key>);
  }

  static HWY_NOINLINE KeysHeader pack(const Tile<Key>& tile, Writer& out) {
    std::byte* const body = out.room((tile.height() + 1) * (kTileCells + sizeof(Line<Key>)));
    auto* next = reinterpret_cast<uint8_t*>(body);
    std::byte* const long_keys = body + tile.height() * kTileCells;
    KeysHeader header{uint32_t(tile.height()), 0, 0};
    // The scale that would suit a step between two keys.
    const auto scale_of = [](Keys a, Keys b) HWY_ATTR {
      return Many::top_bit(abs(Many::half_way(a, b)) | 1) + (1 - tuning::kScaleBits);
    };
    std::array<Keys, kParts> befores, scales, suited;
    befores.fill(0), scales.fill(kFirstScale);
    for (size_t part = 0; part < kParts; ++part)
      suited[part] = scale_of(0, tile.rows()->key.pack(part * kLanes<Key>));
    for (const Row<Key>*row = tile.rows(), *end = row + tile.height(); row < end; ++row) {
      bool is_full = true;
#pragma GCC unroll 2
      for (size_t part = 0; part < kParts; ++part, next += kLanes<Key>) {
        const Keys key = row->key.pack(part * kLanes<Key>), before = befores[part];
        const Keys scale = scales[part];
        const auto near = [&](Keys wanted) HWY_ATTR {
          return clamp(max(wanted, 0), scale - kMostFall, scale + kMostRise);
        };
        // As coarse as the key allows, within reason, so that the next step's scale can be reached.
        const Keys zeros = Many::top_bit(Many::lowest_bit(key));
        const Keys own = near(min(zeros, suited[part]));
        const Keys step = shift_down(key - (before & (Keys(-1) << own)), own);
        const auto fits = (own <= zeros) & (step > 0) & (step < kEnded);
        const auto ended = key == kNoKey<Key>, is_long = ~(fits | ended);
        // After a long key, the scale moves toward that of the next step.
        suited[part] = scale_of(key, row[1].key.pack(part * kLanes<Key>));
        scales[part] = pick(fits, own, near(suited[part]));
        const Keys code = pick(ended, Keys(kEnded), pick(fits, step, 0));
        store_bytes((scales[part] - scale) << kStepBits | code, next);
        header.long_keys += compress(is_long, key - (before & Keys(-1) << scales[part]),
                                     long_keys + header.long_keys * sizeof(Key));
        befores[part] = key, is_full &= !ended.any();
      }
      header.full_rows += is_full;
    }
    return out.advance(bytes(header)), header;
  }

 private:
  using Keys = Pack<Key>;
  using Many = Rules<Real, Keys>;

  static constexpr size_t kParts = kTileCells / kLanes<Key>;
  static constexpr int kStepBits = 5, kEnded = 31, kMostFall = 4, kMostRise = 3;
  static constexpr int kFirstScale = std::numeric_limits<Real>::digits - 8;

  const int8_t* steps() const { return reinterpret_cast<const int8_t*>(body_); }

  KeysHeader header_{};
  const std::byte* body_ = nullptr;
};

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
