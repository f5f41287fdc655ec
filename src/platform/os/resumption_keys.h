#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "platform/env/loop.h"
#include "platform/os/credentials.h"

namespace quorra::inline platform {

// The keys with which a link can be opened without a key exchange (docs/operating/security.md). A
// key is random, owes nothing to the study's secret, and exists only in memory. The two ends of
// every link tell each other theirs, so one key soon reaches every process of the study.
//
// When a key's time is up, each holder replaces it by a digest of itself. So they go on sharing a
// key without a word, and whoever learns that one cannot read the links that were opened before.
class ResumptionKeys {
 public:
  static constexpr size_t kMost = 8;
  static constexpr Duration kLifetime = 1h;
  using Name = uint64_t;  // no secret
  struct Key {
    Name name;
    Digest secret;
  };

  explicit ResumptionKeys(std::function<Time()> clock = Time::clock::now)
      : clock_(std::move(clock)) {}

  // The one that a dialer offers.
  std::optional<Key> preferred();
  std::optional<Key> find(Name name);
  void make_one_if_empty();

  // For the other end of a link.
  Bytes told();
  // A dialer puts the listener's keys before its own, and a listener the dialer's after. So all
  // come to prefer the leader's. Throws CorruptData.
  void learn(ByteView told, bool from_listener);

 private:
  struct Held : Key {
    Time until;
  };

  // Replaces those whose time is up, and returns the time.
  Time renew();

  std::function<Time()> clock_;
  std::vector<Held> keys_;
};

}  // namespace quorra::inline platform
