// Approximations built only from operations that IEEE 754 rounds exactly, without branches or
// tables. They give the same bits on every processor and C library, and loops over them vectorise.
#pragma once

#include <bit>
#include <cmath>
#include <cstdint>
#include <initializer_list>

namespace quorra::synthetic {

constexpr uint64_t mix64(uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

constexpr uint64_t hash_of(std::initializer_list<uint64_t> words) {
  uint64_t hash = 0;
  for (uint64_t word : words) hash = mix64(hash + word + 0x9e3779b97f4a7c15);
  return hash;
}

constexpr uint32_t mix32(uint32_t x) {
  x = (x ^ (x >> 16)) * 0x7feb352d;
  x = (x ^ (x >> 15)) * 0x846ca68b;
  return x ^ (x >> 16);
}

// The index-th word of the random stream named by `key`.
constexpr uint32_t random_bits(uint64_t key, uint32_t index) {
  return mix32(mix32(index ^ static_cast<uint32_t>(key)) + static_cast<uint32_t>(key >> 32));
}

// Uniform strictly between 0 and 1, from the top 23 bits.
constexpr float uniform(uint32_t bits) {
  return (static_cast<float>(static_cast<int32_t>(bits >> 9)) + 0.5f) * 0x1p-23f;
}

constexpr float larger(float a, float b) { return a > b ? a : b; }
constexpr float smaller(float a, float b) { return a < b ? a : b; }
constexpr float clamp01(float x) { return smaller(larger(x, 0), 1); }
constexpr float blend(float from, float to, float share) { return from + (to - from) * share; }

// 0 up to `start`, 1 from `end`, and smooth between. `end` may be below `start`.
constexpr float ramp(float start, float end, float x) {
  const float t = clamp01((x - start) * (1 / (end - start)));
  return t * t * (3 - 2 * t);
}

// 1 at 0, falling smoothly to 0 at `reach` on either side.
constexpr float bump(float x, float reach) {
  const float scaled = x * (1 / reach);
  const float t = larger(1 - scaled * scaled, 0);
  return t * t;
}

// Highest power first.
template <typename... Rest>
constexpr float polynomial(float x, float sum, Rest... rest) {
  ((sum = sum * x + rest), ...);
  return sum;
}

// For |x| under 2^22.
constexpr float nearest_integer(float x) { return (x + 0x1.8p23f) - 0x1.8p23f; }

// How far `count` is into a cycle of `period`, from -0.5 to 0.5.
constexpr float turns(uint32_t count, uint32_t period) {
  return static_cast<float>(static_cast<int32_t>(count * (UINT32_MAX / period))) * 0x1p-32f;
}
template <uint32_t kPeriod>
constexpr float turns(uint32_t count) {
  return turns(count, kPeriod);
}

// sin(2 pi turns), to about 0.001.
inline float sine(float turns) {
  const float t = 2 * (turns - nearest_integer(turns));
  const float arch = 4 * t * (1 - std::fabs(t));
  return arch * (0.775f + 0.225f * std::fabs(arch));
}

// For positive, normal x.
inline float logarithm(float x) {
  const int32_t bits = std::bit_cast<int32_t>(x);
  const int32_t exponent = (bits - 0x3f3504f3) >> 23;
  const float mantissa = std::bit_cast<float>(bits - (exponent << 23));
  const float s = (mantissa - 1) / (mantissa + 1);
  return static_cast<float>(exponent) * 0.69314718f +
         s * polynomial(s * s, 2.f / 7, 2.f / 5, 2.f / 3, 2.f);
}

// For |x| under 80.
inline float exponential(float x) {
  const float twos = nearest_integer(x * 1.44269504f);
  const float rest = x - twos * 0.69314718f;
  const float scale = std::bit_cast<float>((static_cast<int32_t>(twos) + 127) << 23);
  return scale * polynomial(rest, 1.f / 720, 1.f / 120, 1.f / 24, 1.f / 6, 0.5f, 1.f, 1.f);
}

// The standard normal's quantile, to about 1e-6, by Giles' approximation of the inverse error
// function (2011).
inline float normal_quantile(float p) {
  const float w = -logarithm(4 * p * (1 - p));
  const float centre =
      polynomial(w - 2.5f, 2.81022636e-08f, 3.43273939e-07f, -3.5233877e-06f, -4.39150654e-06f,
                 0.00021858087f, -0.00125372503f, -0.00417768164f, 0.246640727f, 1.50140941f);
  const float tail = polynomial(std::sqrt(larger(w, 5)) - 3, -0.000200214257f, 0.000100950558f,
                                0.00134934322f, -0.00367342844f, 0.00573950773f, -0.0076224613f,
                                0.00943887047f, 1.00167406f, 2.83297682f);
  return 1.41421356f * (2 * p - 1) * (w < 5 ? centre : tail);
}

}  // namespace quorra::synthetic
