// Constants that affect the typical error, the size and the speed, but never the promise. They were
// fitted together: journal/packed-tiles.md. Changing one changes the bits of every state.
#pragma once

#include <cstdint>

namespace quorra::estimator::packed::tuning {

// A block is this part of the runs before it, within limits. States are largest early in a study,
// so the longer backlog of a later block adds little to the peak.
constexpr uint32_t kRunsPerBlockRun = 16, kShortestBlock = 16, kLongestBlock = 64;
constexpr uint32_t kLongestWarmUp = 65;
// A gap that cannot take any block whole gets no more room than this, so that four bits hold it.
constexpr int kMostRoom = 14;
constexpr uint32_t kGrowthPercent = 32;  // of the run count, from one round to the next
constexpr uint32_t kMostEscapes = 14;    // a series with so many has a round early

// What a gap is thought to need: so much for its width, its guessed mass and the root of that.
struct Weights {
  float width, mass, root, constant;
};
constexpr Weights kJoin = {0.62f, 0.44f, 1.59f, 0.86f}, kSplit = {0.44f, 0.75f, 0.12f, 0.29f};

// Twice the share of the limit that is given up at the median, and at other answers. That ends so
// many of their standard deviations away.
constexpr float kUrgency = 0.49f, kTailUrgency = 0.35f, kReach = 1.93f;
// The share of a gap's spare ranks that a drop must leave, or that of an escape in an early round,
// less so many ranks.
constexpr float kUnused = 0.17f, kUnusedWhenEarly = 1.11f, kSlack = 0.63f;
// Counting leaves one part in 2 to this power of them, so that escapes can become markers between
// which later ones are dropped.
constexpr int kReservedBits = 4;

constexpr float kRounding = 0.76f;      // an escape's key may go this far toward the key before it,
constexpr float kStepRounding = 0.13f;  // and a step's either way by this share of its shorter part
// A key is long if it is so many bits finer than its gap. Its drop may then aim for this share of
// the usual width, plus so many ranks.
constexpr int kShortBits = 4;
constexpr float kLongKeyAim = 0.98f, kLongKeyRanks = 3.08f;
constexpr int kScaleBits = 2;  // a stored step's scale is about so many bits finer than the step

// A step needs the density to change less than this across the gap, and its rate less than this.
constexpr float kSmoothTrend = 16, kSmoothBend = 8;

}  // namespace quorra::estimator::packed::tuning
