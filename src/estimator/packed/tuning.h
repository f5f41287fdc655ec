// Constants that affect the typical error, the size and the speed, but never the promise. They were
// fitted together: journal/packed-tiles.md. Changing one changes the bits of every state.
#pragma once

#include <cstdint>

namespace quorra::estimator::packed::tuning {

// Blocks are whole passes of the usual length, and gain one for every so many
// runs. States are largest early in a study, so a later block's backlog adds little to the peak.
constexpr uint32_t kUsualPass = 8, kLongestBlock = 64, kLongestWarmUp = 65, kSlotsPerEscape = 5;
constexpr uint32_t kShortestBlock = 16, kRunsPerBlockPass = 332;
constexpr uint32_t kGrowthPercent = 31;  // of the run count, from one round to the next
// A series with so many escapes has a round early, or with more if it is to have many markers.
constexpr uint32_t kMostEscapes = 14;

// What a gap is thought to need: so much for its width, less so much for its markers' doubt.
struct Weights {
  float width, doubt, constant;
};
constexpr Weights kJoin = {0.99f, 0.29f, 0.29f}, kSplit = {0.98f, 0.56f, -1.85f};
// A gap stays short of its limit by so many roots of the ranks of error.
constexpr float kChance = 2.18f;

// Twice the share of the limit that is given up at the median, and at other answers. That ends so
// many of their standard deviations away.
constexpr float kUrgency = 0.56f, kTailUrgency = 0.13f, kReach = 5.37f;
// The share of a gap's spare ranks that a drop must leave, or that of an escape in an early round,
// less so many ranks.
constexpr float kUnused = 0.07f, kUnusedWhenEarly = 1.02f, kSlack = 3.05f;
// Counting leaves one part in 2 to this power of them, so that escapes can become markers between
// which later ones are dropped.
constexpr int kReservedBits = 8;

constexpr float kRounding = 0.86f;      // an escape's key may go this far toward the key before it,
constexpr float kStepRounding = 0.16f;  // and a step's either way by this share of its shorter part
// A key is long if it is so many bits finer than its gap. Its drop may then aim for this share of
// the usual width, plus so many ranks.
constexpr int kShortBits = 4;
constexpr float kLongKeyAim = 0.98f, kLongKeyRanks = 2.74f;
constexpr int kScaleBits = 2;  // a stored step's scale is about so many bits finer than the step

// A step needs the density to change less than this across the gap, and its rate less than this.
constexpr float kSmoothTrend = 16.0f, kSmoothBend = 8.0f;

}  // namespace quorra::estimator::packed::tuning
