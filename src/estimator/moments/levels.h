// How one run is written in the log for the moments of one slab. A value's level is its place among
// 255 even ones, from its series' minimum to its maximum as they were when last settled. It is
// rounded up or down at random, so that sums have no bias. A value outside that range escapes.
// `CodedRun` has the bytes.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

#include "estimator/estimator.h"

namespace quorra::estimator::moments {

constexpr uint8_t kTopLevel = 254;
constexpr uint8_t kEscape = 255;
// A level stands for a value that is less than this share of the range away: 1/254, and rounding.
constexpr double kMostMoved = 0.004;

// The sums are settled, and the ranges move, after so many runs. Steps take turns.
constexpr uint32_t kRunsPerSettling = 24;

// Ranges grow quickly at first, so they are also settled after 1, 2, 4, 8 and 16 runs.
constexpr uint32_t next_settling(uint32_t step, uint32_t runs) {
  if (std::bit_ceil(runs + 1) < kRunsPerSettling) return std::bit_ceil(runs + 1);
  return runs + kRunsPerSettling - (runs + step) % kRunsPerSettling;
}

// In [0, 1). Added to each of the run's levels before they are rounded down.
inline float dither_of(uint64_t seed, uint32_t run_id) {
  return float(checksum(std::as_bytes(std::span(&run_id, 1)), seed) >> 52) * 0x1p-12f;
}

using Levels = std::array<uint8_t, kTileCells>;

inline int escapes_in(const Levels& levels) {
  int count = 0;
  for (uint64_t word : std::bit_cast<std::array<uint64_t, 2>>(levels)) {
    constexpr uint64_t kLowBits = 0x7f7f'7f7f'7f7f'7f7f, kOnes = 0x0101'0101'0101'0101;
    count += std::popcount(((word & kLowBits) + kOnes) & word & ~kLowBits);
  }
  return count;
}

// A block has a bit for each of its tiles, which is clear if all of the tile's levels are 0, as
// they are where it is dry. Each other tile follows: its levels, and then the values that escaped.
using TileMask = uint64_t;
constexpr size_t kTilesPerBlock = 64;
using BlockOffset = uint32_t;

// A run's inputs' quantiles, where each of its blocks begins, and then the blocks.
class CodedRun {
 public:
  static size_t header_bytes(size_t inputs, size_t blocks) {
    return inputs * sizeof(Quantile) + blocks * sizeof(BlockOffset);
  }

  CodedRun(ByteView bytes, size_t inputs) : bytes_(bytes), inputs_(inputs) {}

  Quantile quantile(size_t input) const { return at<Quantile>(input * sizeof(Quantile)); }
  size_t offset_of(size_t block) const { return at<BlockOffset>(header_bytes(inputs_, block)); }
  TileMask mask_of(size_t block) const { return at<TileMask>(offset_of(block)); }
  const std::byte* tiles_of(size_t block) const {
    return bytes_.data() + offset_of(block) + sizeof(TileMask);
  }

  // Throws CorruptData unless it has exactly this many tiles.
  void check(size_t tiles, size_t value_bytes) const {
    const size_t blocks = (tiles + kTilesPerBlock - 1) / kTilesPerBlock;
    size_t end = header_bytes(inputs_, blocks);
    const auto require = [](bool holds) {
      if (!holds) throw CorruptData("a run's levels do not fit their slab");
    };
    for (size_t block = 0; block < blocks; ++block) {
      require(end + sizeof(TileMask) <= bytes_.size() && offset_of(block) == end);
      require(block * kTilesPerBlock + std::bit_width(mask_of(block)) <= tiles);
      end += sizeof(TileMask);
      for (int left = std::popcount(mask_of(block)); left > 0; --left) {
        require(end + sizeof(Levels) <= bytes_.size());
        int escapes = escapes_in(at<Levels>(end));
        for (end += sizeof(Levels); escapes > 0; --escapes, end += value_bytes) {
          require(end + value_bytes <= bytes_.size());
          require(std::isfinite(value_bytes == sizeof(float) ? at<float>(end) : at<double>(end)));
        }
      }
    }
    require(end == bytes_.size());
  }

 private:
  template <class T>
  T at(size_t offset) const {
    T value;
    std::memcpy(&value, bytes_.data() + offset, sizeof value);
    return value;
  }

  ByteView bytes_;
  size_t inputs_;
};

}  // namespace quorra::estimator::moments
