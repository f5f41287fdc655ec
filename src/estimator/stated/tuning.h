// Constants that affect the typical error, the overflow and the speed, but never the promise. They
// were fitted together: journal/stated-error.md. Changing one changes the bits of every study.
#pragma once

#include <cstdint>

namespace quorra::estimator::stated::tuning {

// A series' slots, for each gap that there would be if all were full, and besides.
constexpr double kSlotsPerFullGap = 2.14, kSpareSlots = 4;

// The share of a gap's limit that counting leaves unused. When many values come into one gap, the
// first of them become markers that are this far from full, and the rest can be dropped between
// those. A series keeps half as many of them as it has slots, and at least so many.
constexpr float kReservedShare = 5.f / 32;
constexpr uint32_t kLeastReserve = 24;
// Two rules keep drops from using up that share where values are still to come, since each of those
// would then be a marker for good. So much of the limit is granted by the run count alone, which
// every value raises. And a gap beyond full may exceed the doubt in its surer marker's rank by only
// so much of the limit, which spares the gap that a sorted sweep is about to enter.
constexpr float kPacedShare = 0.75f * kReservedShare, kMostCertainShare = 0.7f;

// A round comes when the run count has grown by this share. But no more values wait for it than fit
// in the slots' own bytes, even if all escape, nor more than a gap's byte of room can count.
constexpr uint32_t kRunsPerRoundRun = 3, kLongestRoundPerSlot = 2, kLongestRound = 224;
constexpr int kSlotsPerMove = 5;
constexpr int kDropsAtOnce = 4;        // or half of the surplus, if that is more
constexpr float kWorthMoving = 1.05f;  // a split must relieve this much more than a drop adds

// A gap's pressure.
constexpr float kWidthShare = 0.06f;                     // of its width, added to its guessed mass
constexpr float kSpareRoom = 1.06f, kLeastRoom = 0.35f;  // keep it finite in a full gap
// Beyond this, a series had better take another marker now than many later.
constexpr float kMostPressure = 5;
// Any gap that can still count values is below the first. Wider ones rise by width to the second.
constexpr float kTopOpenPressure = 64, kTopPressure = 1024;

// At the median's answer the pressure rises by this share, and at the outermost by a part of that.
constexpr float kUrgency = 1, kTailWeight = 0.8f;
// The rise ends this far from the answer: in errors, and in its standard deviations.
constexpr float kReachPerError = 0.5f, kReachPerSpread = 0.3f;

// How many escapes in one gap say as much about their ranks as their values do.
constexpr float kTrust = 7;
// A step needs the density to change less than this across the gap, and its rate less than this.
constexpr float kSmoothTrend = 10, kSmoothBend = 8;

}  // namespace quorra::estimator::stated::tuning
