// Constants that affect the typical error, the overflow and the speed, but never the promise. They
// were fitted together: journal/stated-error.md. Changing one changes the bits of every study.
#pragma once

#include <cstdint>

namespace quorra::estimator::stated::tuning {

// A round comes when the run count has grown by this share, but by no more than the longest, which
// also bounds the escapes that can wait for it.
constexpr uint32_t kRunsPerRoundRun = 3, kLongestRound = 224;
constexpr uint32_t kSlotsPerMove = 8;
constexpr int kDropsAtOnce = 4;       // or half of the surplus, if that is more
constexpr float kLastMove = 0.875f;   // as a share of the study
constexpr float kWorthMoving = 1.1f;  // a split must relieve this much more than a drop adds

// A gap's pressure.
constexpr float kWidthShare = 0.07f;    // of its width, added to its guessed mass
constexpr float kEdgeUrgency = 0.3f;    // at a corridor's edge, rising by 1 to its middle,
constexpr float kMiddleUrgency = 1.4f;  // and by this much more
constexpr float kTailWeight = 0.72f;    // of the outermost corridors, against the median's
constexpr float kSpareRoom = 1.04f;     // keeps it finite in a full gap

// The most pressure that a drop may cause: at first, and rising with the share of the study that is
// done, and with its cube.
constexpr float kMostPressure = 0.6f, kMostRise = 2.2f, kMostLate = 3.2f;

// How many escapes in one gap say as much about their ranks as their values do.
constexpr float kTrust = 7;
// A step needs the density to change less than this across the gap, and its rate less than this.
constexpr float kSmoothTrend = 10, kSmoothBend = 8;

}  // namespace quorra::estimator::stated::tuning
