// Two ways to log what moments need, timed on one core with a state too big for any cache:
//   byte   a level among 255 in the series' range, found at each commit. Quorra does this.
//   gap    a level among 16 in the gap between two of the percentiles' markers. It is given its
//   best
//          case: it is found while the run is classified, with 24 runs at once, and never again.
// Neither pays for its log here, or for escapes. See journal/moments.md.
//
//   g++ -std=c++20 -O3 -march=native -ffp-contract=off main.cpp && ./a.out
//
// That has `bracketed`'s 16 markers. Add -DKEYS=32 for as many as `error = 2` has.
#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <ctime>
#include <limits>
#include <random>
#include <vector>

#ifndef KEYS
#define KEYS 16
#endif

namespace {

#ifdef __AVX512F__
constexpr int kLanes = 16;
#else
constexpr int kLanes = 8;
#endif
using Floats [[gnu::vector_size(4 * kLanes)]] = float;
using Ints [[gnu::vector_size(4 * kLanes)]] = int32_t;
// Each lane has a few runs' codes, so that neither design spends time on packing.
using Words = Ints;

constexpr size_t kVectors = (1 << 22) / kLanes;
constexpr size_t kSlab = 10'432 / kLanes;  // Lockgate's
constexpr int kRuns = 24, kKeys = KEYS;
constexpr int kGapBits = std::bit_width(kKeys - 1u), kBits = kGapBits + 4,
              kRunsPerWord = 32 / kBits;
constexpr float kMarkers[16] = {-5.9f, -2.5f, -2.33f, -2.1f, -1.8f, -1.64f, -1.4f, -0.2f,
                                0.2f,  1.4f,  1.64f,  1.8f,  2.1f,  2.33f,  2.5f,  5.9f};

struct Range {
  Floats low, high;
};
struct Keys {
  Floats at[kKeys];
};
struct Sums {
  double powers[4][kLanes];

  void add(const Floats (&values)[kRuns]) {
    for (const Floats& run : values) {
#pragma GCC unroll 1
      for (int lane = 0; lane < kLanes; ++lane) {
        const double y = run[lane], square = y * y;
        powers[0][lane] += y, powers[1][lane] += square;
        powers[2][lane] += square * y, powers[3][lane] += square * square;
      }
    }
  }
};

Ints level_in(Range range, Floats x, float top, float dither) {
  return __builtin_convertvector((x - range.low) / (range.high - range.low) * top + dither, Ints);
}
Floats value_in(Range range, Ints level, float top) {
  return range.low +
         __builtin_convertvector(level, Floats) * ((range.high - range.low) * (1 / top));
}

// The gap after the last key for which `passed` holds.
Range gap_of(const Keys& keys, auto passed) {
  Range gap{keys.at[0], keys.at[1]};
#pragma GCC unroll 32
  for (int key = 1; key < kKeys - 1; ++key) {
    const Ints beyond = passed(key);
    gap = {beyond ? keys.at[key] : gap.low, beyond ? keys.at[key + 1] : gap.high};
  }
  return gap;
}

class Trial {
 public:
  Trial() {
    std::mt19937 random(1);
    std::normal_distribution<float> normal;
    for (Floats& values : pool_) {
      for (int lane = 0; lane < kLanes; ++lane)
        values[lane] = std::clamp(normal(random), -5.f, 5.f);
    }
    for (float& dither : dithers_) dither = float(random() % 4096) / 4096;
    for (Keys& keys : keys_) {
      for (int key = 0; key < kKeys; ++key) {
        const float place = 15.f * key / (kKeys - 1);
        const int below = std::min(int(place), 14);
        keys.at[key] = Floats{} + std::lerp(kMarkers[below], kMarkers[below + 1], place - below);
      }
    }
  }

  void code_bytes() {
    for (int run = 0; run < kRuns; ++run) {
      for (size_t i = 0; i < kVectors; ++i) {
        const Ints level = level_in(ranges_[i], value(run, i), 254, dithers_[run]);
        using Bytes [[gnu::vector_size(kLanes)]] = uint8_t;
        reinterpret_cast<Bytes*>(log_.data())[place(run, i)] =
            __builtin_convertvector(level, Bytes);
      }
    }
  }

  void sum_bytes() {
    using Bytes [[gnu::vector_size(kLanes)]] = uint8_t;
    for (size_t i = 0; i < kVectors; ++i) {
      Floats values[kRuns];
      for (int run = 0; run < kRuns; ++run) {
        const Bytes level = reinterpret_cast<const Bytes*>(log_.data())[place(run, i)];
        Ints wide;
#pragma GCC unroll 1
        for (int lane = 0; lane < kLanes; ++lane) wide[lane] = level[lane];
        values[run] = value_in(ranges_[i], wide, 254);
      }
      add(i, values);
    }
  }

  // Without `kLevels`, this is what the percentiles cost anyway.
  template <bool kLevels>
  void classify() {
    for (size_t i = 0; i < kVectors; ++i) {
      const Keys keys = keys_[i];
      for (int first = 0; first < kRuns; first += kRunsPerWord) {
        Words word{};
        for (int run = first; run < first + kRunsPerWord; ++run) {
          const Floats x = value(run, i);
          Ints code{};
#pragma GCC unroll 32
          for (int key = 1; key < kKeys - 1; ++key) code -= x > keys.at[key];
          if (kLevels) {
            const Range gap = gap_of(keys, [&](int key) { return x > keys.at[key]; });
            code |= level_in(gap, x, 15, dithers_[run]) << kGapBits;
          }
          word |= code << kBits * (run - first);
        }
        log_[(i * kRuns + first) / kRunsPerWord] = word;
      }
    }
  }

  void sum_gaps() {
    for (size_t i = 0; i < kVectors; ++i) {
      const Keys keys = keys_[i];
      Floats values[kRuns];
      for (int run = 0; run < kRuns; ++run) {
        const Ints both = log_[(i * kRuns + run) / kRunsPerWord] >> kBits * (run % kRunsPerWord);
        const Ints code = both & (kKeys - 1);
        values[run] =
            value_in(gap_of(keys, [&](int key) { return code >= key; }), both >> kGapBits & 15, 15);
      }
      add(i, values);
    }
  }

  // The root mean square error of the means, in standard errors.
  double error() const {
    double squares = 0;
    for (size_t i = 0; i < kVectors; ++i) {
      double exact = 0;
      for (int run = 0; run < kRuns; ++run) exact += value(run, i)[0];
      squares += std::pow(sums_[i].powers[0][0] - exact, 2) / kRuns;
    }
    return std::sqrt(squares / kVectors);
  }

  void clear_sums() { std::ranges::fill(sums_, Sums{}); }

 private:
  static size_t place(int run, size_t i) { return (i / kSlab * kRuns + run) * kSlab + i % kSlab; }
  Floats value(int run, size_t i) const { return pool_[run * (kVectors + 17) + i]; }
  void add(size_t i, const Floats (&values)[kRuns]) {
    Sums sums = sums_[i];
    sums.add(values);
    sums_[i] = sums;
  }

  std::vector<Floats> pool_ = std::vector<Floats>(kRuns * (kVectors + 17));
  std::vector<Range> ranges_{kVectors, {Floats{} + kMarkers[0], Floats{} + kMarkers[15]}};
  std::vector<Keys> keys_ = std::vector<Keys>(kVectors);
  std::vector<Sums> sums_ = std::vector<Sums>(kVectors);
  std::vector<Words> log_ = std::vector<Words>((kVectors + kSlab) * kRuns / kRunsPerWord);
  float dithers_[kRuns];
};

// The least of several, since other work on the machine only adds to it.
double ns_per_value(Trial& trial, void (Trial::*pass)()) {
  clock_t least = std::numeric_limits<clock_t>::max();
  for (int repeat = 0; repeat < 9; ++repeat) {
    trial.clear_sums();
    const clock_t start = clock();
    (trial.*pass)();
    least = std::min(least, clock() - start);
  }
  return double(least) * 1e9 / CLOCKS_PER_SEC / (kVectors * kLanes * kRuns);
}

}  // namespace

int main() {
  Trial trial;
  const double code = ns_per_value(trial, &Trial::code_bytes);
  const double sum = ns_per_value(trial, &Trial::sum_bytes);
  std::printf("byte: %.2f + %.2f ns a value, error %.3f;  ", code, sum, trial.error());
  const double anyway = ns_per_value(trial, &Trial::classify<false>);
  const double more = ns_per_value(trial, &Trial::classify<true>) - anyway;
  const double sum_gaps = ns_per_value(trial, &Trial::sum_gaps);
  std::printf("gap: %.2f + %.2f, error %.3f\n", more, sum_gaps, trial.error());
}
