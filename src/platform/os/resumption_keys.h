#pragma once

#include <optional>
#include <vector>

#include "platform/os/credentials.h"

namespace quorra::inline platform {

// The keys with which a link can be opened without a key exchange (docs/guide/security.md). A key
// is random, owes nothing to the study's secret, and exists only in memory. The two ends of every
// link tell each other theirs, so one key soon reaches every process of the study.
class ResumptionKeys {
 public:
  static constexpr size_t kMost = 8;
  using Name = uint64_t;  // no secret
  struct Key {
    Name name;
    Digest secret;
  };

  // The one that a dialer offers.
  std::optional<Key> preferred() const;
  std::optional<Key> find(Name name) const;
  void make_one_if_empty();

  // For the other end of a link.
  Bytes told() const;
  // A dialer puts the listener's keys before its own, and a listener the dialer's after. So all
  // come to prefer the leader's. Throws CorruptData.
  void learn(ByteView told, bool from_listener);

 private:
  std::vector<Key> keys_;
};

}  // namespace quorra::inline platform
