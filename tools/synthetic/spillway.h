// Water depth, in metres, as a flood passes over a dam's spillway. It is a picture, not a solution
// of any equation. Seen from above, x runs downstream from 0 to 2, and y across from -0.5 to 0.5.
//
// At every place and time the depth rises with one standard normal variable, the local severity,
// so its quantiles are the depths at that variable's quantiles. The severity mixes the run's flood,
// its tailwater, eddies and a little noise, so different places rank the runs differently.
#pragma once

#include <array>

#include "synthetic/portable_math.h"

namespace quorra::synthetic::spillway {

inline constexpr float kDamFace = 0.52f;
inline constexpr float kChuteTop = 0.60f;
inline constexpr float kPierTail = 0.64f;
inline constexpr float kChuteFoot = 0.98f;
inline constexpr float kEndSill = 1.24f;
inline constexpr float kCrestHalfWidth = 0.16f;
inline constexpr float kBasinHalfWidth = 0.11f;
inline constexpr float kPierSpacing = 0.08f;

struct Place {
  float x;
  float y;
};

// Independent standard normal draws, shared by all the cells of one timestep of one run.
struct Weather {
  float flood;
  float tailwater;
  std::array<float, 8> eddies;
};

// Smooth irregular ground, between -1 and 1.
inline float hummocks(Place at) {
  return 0.5f * sine(2.3f * at.x + 0.3f * sine(2.9f * at.y)) * sine(3.1f * at.y + 0.9f * at.x) +
         0.3f * sine(5.9f * at.x - 3.7f * at.y + 0.2f * sine(4.3f * at.x + 5.1f * at.y)) +
         0.2f * sine(9.7f * at.y + 3.1f * at.x) * sine(11.3f * at.x - 2.2f * at.y);
}

// Distance across the stream to the nearest pier's centre line.
inline float off_pier(float y) {
  return std::fabs(y - kPierSpacing * nearest_integer(smaller(larger(y / kPierSpacing, -1), 1)));
}

inline bool inside_pier(Place at) {
  const float nose = larger((kDamFace + 0.01f - at.x) * 0.35f, (at.x - kChuteTop) * 0.2f);
  const float along = larger(nose, 0);
  const float across = off_pier(at.y);
  return along * along + across * across < 0.008f * 0.008f;
}

// A drowned valley, with an apron that rises to the crest.
inline float reservoir_depth(Place at, float ground, float head) {
  const float across =
      (at.y - 0.5f * (kDamFace - at.x) * sine(1.3f * at.x + 0.1f) * 0.45f) / (0.17f + 0.36f * at.x);
  const float valley = (3.2f + 3.5f * at.x) * (1 - across * across) + 0.9f * ground;
  const float apron = ramp(kDamFace - 0.13f, kDamFace, at.x) *
                      ramp(kCrestHalfWidth + 0.08f, kCrestHalfWidth - 0.01f, std::fabs(at.y));
  return blend(valley, 0, apron) + head;
}

// Fast, thin flow, crossed by the shock waves and rooster tails that the piers shed.
inline float chute_depth(Place at, float half_width, float head) {
  const float thinning = blend(1, 0.62f, ramp(kDamFace, kChuteTop, at.x)) *
                         blend(1, 0.5f, ramp(kChuteTop - 0.04f, kChuteFoot - 0.1f, at.x));
  const float lane = at.y * (kCrestHalfWidth / kPierSpacing) / half_width;
  const float run = (at.x - kPierTail) * 7.5f;
  const float left = lane - run;
  const float right = lane + run;
  const float shocks =
      bump(left - nearest_integer(left), 0.2f) + bump(right - nearest_integer(right), 0.2f);
  const float strength =
      ramp(kPierTail - 0.015f, kPierTail + 0.01f, at.x) * ramp(kChuteFoot + 0.25f, kPierTail, at.x);
  return head * thinning * (1 + 0.55f * strength * shocks);
}

// The crest, the chute and the stilling basin. Rising tailwater pushes the jump up the chute.
inline float structure_depth(Place at, float ground, float head) {
  const float half_width =
      blend(kCrestHalfWidth, kBasinHalfWidth, ramp(kPierTail - 0.04f, kChuteFoot, at.x));
  const float toe = kChuteFoot + 0.07f - 0.028f * head + 0.9f * at.y * at.y + 0.012f * ground;
  const float baffles = bump(at.x - 1.14f, 0.014f) * clamp01(3 * sine(at.y * 22.7f + 0.25f));
  const float pool = (2.2f + 1.25f * head) * (1 + 0.14f * bump(at.x - 1.08f, 0.06f)) -
                     1.3f * baffles - 1.2f * ramp(kEndSill - 0.03f, kEndSill, at.x);
  const float depth = blend(chute_depth(at, half_width, head), pool, ramp(0, 0.06f, at.x - toe));
  return std::fabs(at.y) < half_width ? depth : 0;
}

// A meandering river in a floodplain that only the larger floods reach.
inline float river_depth(Place at, float ground, float head) {
  const float along = at.x - kEndSill;
  const float centre = 0.14f * ramp(0, 0.3f, along) * sine(1.75f * along - 0.12f);
  const float off_centre = std::fabs(at.y - centre);
  const float bank = blend(kBasinHalfWidth + 0.02f, 0.075f, ramp(0.03f, 0.25f, along));
  const float plain_width = blend(kBasinHalfWidth + 0.01f, 0.46f, ramp(-0.1f, 0.36f, along));
  const float hillside = larger(std::fabs(at.y) / plain_width - 0.6f, 0);
  const float plain = 3.1f + 0.55f * ground + 1.2f * off_centre + 9 * hillside * hillside;
  const float scour = 1.1f * bump(along - 0.07f, 0.09f);
  const float channel = ramp(bank + 0.015f, bank - 0.06f, off_centre);
  return 1.15f * head - blend(plain, -1 - scour, channel) + 0.2f * ground * channel;
}

// The head of water over the crest. The flood wave reaches places downstream later.
inline float head_at(Place at, float time, float severity) {
  const float since = larger(time - 0.03f - 0.09f * at.x, 0) * (1 / 0.32f);
  const float rise = since * exponential(1 - since);
  return (0.55f + 1.75f * rise * rise * rise) * exponential(0.3f * severity);
}

// `time` runs from 0 to 1 over the run.
inline float depth(Place at, float time, float severity) {
  const float head = head_at(at, time, severity);
  const float ground = hummocks(at);
  const float upstream = reservoir_depth(at, ground, head);
  const float between = structure_depth(at, ground, head);
  const float downstream = river_depth(at, ground, head);
  const float water = at.x < kDamFace ? upstream : at.x < kEndSill ? between : downstream;
  return inside_pier(at) ? 0 : larger(water, 0);
}

// Standard normal at every place, because each weighted sum here has squared weights that add to 1.
inline float severity(Place at, const Weather& weather, float noise) {
  const float warp = 0.8f * hummocks({1.7f * at.x, 1.7f * at.y});
  const auto wave = [&](size_t draw, float along, float across) {
    const float phase = along * at.x + across * at.y + warp;
    return weather.eddies[draw] * sine(phase) + weather.eddies[draw + 1] * sine(phase + 0.25f);
  };
  const float eddies =
      0.5f * (wave(0, 13, 9) + wave(2, 17, -12) + wave(4, 29, 4) + wave(6, -7, 27));

  constexpr float kNoise = 0.01f;
  const float churn = 0.04f + 0.1f * ramp(kDamFace, kChuteFoot, at.x) +
                      0.3f * bump(at.x - kChuteFoot - 0.12f, 0.25f);
  const float tail = 0.45f * ramp(kChuteFoot - 0.1f, 1.8f, at.x);
  const float flood = std::sqrt(1 - kNoise * kNoise - churn * churn - tail * tail);
  return flood * weather.flood + tail * weather.tailwater + churn * eddies + kNoise * noise;
}

}  // namespace quorra::synthetic::spillway
