// A world in which one seed decides everything: the same seed and the same calls give the same
// events, in the same order, at the same simulated times. It all runs on the caller's thread.
//
//   World world(seed);
//   Fabric fabric(world);
//   Node node(fabric, "a:1");  // a Loop and a Network
//   node.start([&] { return std::make_unique<Program>(node, node); });
//   world.run_until([&] { return done; }, 10s);
#pragma once

#include <algorithm>
#include <iterator>
#include <random>
#include <vector>

#include "platform/env/loop.h"

namespace quorra::simulated {

class World {
 public:
  explicit World(uint64_t seed) : generator_(seed) {}

  Duration creep{};  // of the clock, at each reading

  Time now() const { return now_; }
  // What a program reads. Like a real clock it need never show the same time twice.
  Time read_clock() { return now_ = std::min(now_ + creep, deadline_); }
  Duration elapsed() const { return now_ - kStart; }
  // Tasks due at the same time run in the order given.
  void after(Duration delay, Task task);
  void run_for(Duration duration);
  // Asks after every event. False if `limit` passes first.
  bool run_until(const std::function<bool()>& condition, Duration limit);

  uint64_t random() { return generator_(); }
  // In [0, bound).
  uint64_t below(uint64_t bound) { return random() % bound; }
  // In [low, high].
  uint32_t between(uint32_t low, uint32_t high) { return low + below(high - low + 1); }
  bool chance(double probability) { return (random() >> 11) * 0x1p-53 < probability; }
  // Mostly up to twice `typical`, and now and then twenty times as long.
  Duration around(Duration typical);
  auto& pick(auto& items) { return *std::next(std::begin(items), below(std::size(items))); }

  // Equal in two worlds only if they have had the same history.
  uint64_t fingerprint() const { return fingerprint_; }
  void mix_into_fingerprint(uint64_t value);

  double stall_chance = 0.02;  // that around() draws from a range twenty times as long

 private:
  static constexpr Time kStart{1000h};

  struct Event {
    Time due;
    uint64_t order;
    Task task;
  };
  static bool later(const Event& a, const Event& b) {
    return std::pair(a.due, a.order) > std::pair(b.due, b.order);
  }

  std::mt19937_64 generator_;
  Time now_ = kStart;
  Time deadline_ = kStart;     // of the last run_until()
  std::vector<Event> events_;  // a heap
  uint64_t scheduled_ = 0;
  uint64_t fingerprint_ = 0;
};

}  // namespace quorra::simulated
