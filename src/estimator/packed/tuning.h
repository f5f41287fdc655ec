// Constants that affect the typical error, the size and the speed, but never the promise. They were
// fitted together: journal/packed-tiles.md. Changing one changes the bits of every state.
#pragma once

#include <cstdint>

namespace quorra::estimator::packed::tuning {

// What any block may be, and what they grow to. The warm-up is longer for a small error, but at
// most two blocks.
constexpr uint32_t kLongestBlock = 64, kLateBlock = 56, kLongestWarmUp = 65;
static_assert(kLateBlock <= kLongestBlock);
// Blocks are whole passes of the usual length, and grow as the study's BlockSchedule says. States
// are largest early in a study, so a later block's backlog adds little to the peak.
constexpr uint32_t kUsualPass = 8, kShortestBlock = 16;
constexpr uint32_t kGrowthPercent = 24;  // of the run count, from one round to the next
// A series that is to have many markers waits for more escapes than the BlockSchedule says.
constexpr uint32_t kSlotsPerEscape = 5;

// What a gap is thought to need: so much for its width, less so much for its markers' doubt.
struct Weights {
  float width, doubt, constant;
};
constexpr Weights kJoin = {0.96f, 0.31f, -1.16f}, kSplit = {0.92f, 0.52f, -2.63f};
// A gap stays short of its limit by so many roots of the ranks of error.
constexpr float kChance = 2.78f;

// Twice the share of the limit that is given up at the median, and at other answers. That ends so
// many of their standard deviations away.
constexpr float kUrgency = 0.45f, kTailUrgency = 0.28f, kReach = 8.4f;
// The share of a gap's spare ranks that a drop must leave, or that of an escape in an early round,
// less so many ranks.
constexpr float kUnused = 0.07f, kUnusedWhenEarly = 0.93f, kSlack = 2.1f;
// Counting leaves so much of a limit for each of its ranks of error, beyond so many. A drop leaves
// that so many times over beside a marker without doubt.
constexpr float kReserved = 0.35f, kUnreservedRanks = 90.0f, kSureReserve = 2.5f;

constexpr float kRounding = 0.82f;      // an escape's key may go this far toward the key before it,
constexpr float kStepRounding = 0.13f;  // and a step's either way by this share of its shorter part
// A key is long if it is so many bits finer than its gap. Its drop may then aim for this share of
// the usual width, plus so many ranks.
constexpr int kShortBits = 4;
constexpr float kLongKeyAim = 0.96f, kLongKeyRanks = 2.87f;
constexpr int kScaleBits = 2;  // a stored step's scale is about so many bits finer than the step

// A step needs the density to change less than this across the gap, and its rate less than this.
constexpr float kSmoothTrend = 16.0f, kSmoothBend = 8.0f;

}  // namespace quorra::estimator::packed::tuning
