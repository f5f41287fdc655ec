// Constants that affect the typical error, the size and the speed, but never the promise. They were
// fitted together: journal/packed-tiles.md. Changing one changes the bits of every state.
#pragma once

#include <cstdint>

namespace quorra::estimator::packed::tuning {

// Blocks are whole passes of the usual length. From some run on, they gain one for every so many
// runs. States are largest early in a study, so a later block's backlog adds little to the peak.
constexpr uint32_t kUsualPass = 8, kLongestBlock = 64, kLongestWarmUp = 65;
constexpr uint32_t kShortestBlock = 16, kBlocksGrowFrom = 93, kRunsPerBlockPass = 232;
// In percent of the run count, from one round to the next: at first, and more after each.
constexpr uint32_t kFirstGrowth = 31, kMoreGrowth = 0, kMostGrowth = 89;
constexpr uint32_t kMostEscapes = 14;  // a series with so many has a round early

// What a gap is thought to need: so much for its width, less so much for its markers' doubt.
struct Weights {
  float width, doubt, constant;
};
constexpr Weights kJoin = {1.14f, 0.37f, 0.96f}, kSplit = {1.04f, 0.37f, -1.52f};
// A gap stays short of its limit by so many roots of the ranks of error.
constexpr float kChance = 1.54f;

// Twice the share of the limit that is given up at the median, and at other answers. That ends so
// many of their standard deviations away.
constexpr float kUrgency = 0.52f, kTailUrgency = 0.21f, kReach = 4.25f;
// The share of a gap's spare ranks that a drop must leave, or that of an escape in an early round,
// less so many ranks.
constexpr float kUnused = 0.19f, kUnusedWhenEarly = 1.01f, kSlack = 2.59f;
// Counting leaves one part in 2 to this power of them, so that escapes can become markers between
// which later ones are dropped.
constexpr int kReservedBits = 8;

constexpr float kRounding = 0.8f;       // an escape's key may go this far toward the key before it,
constexpr float kStepRounding = 0.13f;  // and a step's either way by this share of its shorter part
// A key is long if it is so many bits finer than its gap. Its drop may then aim for this share of
// the usual width, plus so many ranks.
constexpr int kShortBits = 4;
constexpr float kLongKeyAim = 0.94f, kLongKeyRanks = 3.76f;
constexpr int kScaleBits = 2;  // a stored step's scale is about so many bits finer than the step

// A step needs the density to change less than this across the gap, and its rate less than this.
constexpr float kSmoothTrend = 16.0f, kSmoothBend = 8.0f;

}  // namespace quorra::estimator::packed::tuning
