#include "classify.h"

#include "estimator/estimator.h"
#include "estimator/keys.h"

#ifdef __x86_64__
#define QUORRA_FOR_EACH_TARGET [[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]]
#else
#define QUORRA_FOR_EACH_TARGET
#endif

namespace quorra::experiment {
namespace {

constexpr int kMarkers = 15;
using Row = int32_t[estimator::kTileCells];
struct Tile {
  Row least, most, keys[kMarkers], words[kMarkers];
};

const Tile* tiles_of(ByteView state) { return reinterpret_cast<const Tile*>(state.data()); }

// Returns how many values it has put in `escapes`.
QUORRA_FOR_EACH_TARGET size_t classify_tiles(const Tile* tiles, const float* values, size_t count,
                                             uint8_t* __restrict codes, float* __restrict escapes) {
  size_t escaped = 0;
  for (const Tile* tile = tiles; tile < tiles + count; ++tile, values += estimator::kTileCells) {
    for (int row = 0; row < 2 + kMarkers; ++row) __builtin_prefetch(&tile[2].least + row);
    Row code, beyond;
    int32_t any = 0;
#pragma GCC unroll 1
    for (size_t lane = 0; lane < estimator::kTileCells; ++lane) {
      const int32_t x = estimator::to_key(values[lane]);
      code[lane] = 0;
#pragma GCC unroll 15
      for (const Row& key : tile->keys) code[lane] += key[lane] < x;
      any |= beyond[lane] = (x < tile->least[lane]) | (x > tile->most[lane]);
    }
    for (size_t lane = 0; lane < estimator::kTileCells / 2; ++lane) {
      *codes++ = code[lane] | code[lane + estimator::kTileCells / 2] << 4;
    }
    for (size_t lane = 0; any && lane < estimator::kTileCells; ++lane) {
      escapes[escaped] = values[lane];
      escaped += beyond[lane];
    }
  }
  return escaped;
}

}  // namespace

void classify(ByteView state, std::span<const float> values, Bytes& staged) {
  thread_local std::vector<float> escapes;
  escapes.resize(values.size());
  staged.resize(values.size() / 2);
  const size_t escaped =
      classify_tiles(tiles_of(state), values.data(), values.size() / estimator::kTileCells,
                     reinterpret_cast<uint8_t*>(staged.data()), escapes.data());
  const ByteView whole = std::as_bytes(std::span(escapes).first(escaped));
  staged.insert(staged.end(), whole.begin(), whole.end());
}

size_t series_with_moved_markers(ByteView before, ByteView after, size_t cells) {
  size_t moved = 0;
  for (size_t cell = 0; cell < cells; ++cell) {
    const size_t tile = cell / estimator::kTileCells, lane = cell % estimator::kTileCells;
    bool differs = false;
    for (int i = 0; i < kMarkers; ++i) {
      differs |= tiles_of(before)[tile].keys[i][lane] != tiles_of(after)[tile].keys[i][lane];
    }
    moved += differs;
  }
  return moved;
}

}  // namespace quorra::experiment
