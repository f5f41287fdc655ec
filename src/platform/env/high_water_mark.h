#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <set>
#include <string>

namespace quorra::inline platform {

// An index up to which the ledger is known to have been published. It is kept in the study's
// directory, apart from every rank and from etcd, so it shows when all their disks have been rolled
// back together. Each call blocks, and throws UserError if it fails.
class HighWaterMark {
 public:
  // The highest terms in which entries are known to have been published. An index alone could be
  // reached by a deposed leader's entries, which never were.
  struct Terms {
    uint64_t any = 0;
    uint64_t across_hosts = 0;  // by voters on several hosts, whose history nothing supersedes

    void include(const Terms& other) {
      any = std::max(any, other.any), across_hosts = std::max(across_hosts, other.across_hosts);
    }
    bool operator==(const Terms&) const = default;
  };

  virtual ~HighWaterMark() = default;
  // 0 for a study that was created here and is not known to have been founded: only then may a
  // coordinator found it. Nothing if this host has no record.
  virtual std::optional<uint64_t> read() = 0;
  virtual Terms terms() = 0;
  // Never lowers it. May be called on any thread.
  virtual void raise_to(uint64_t index, Terms terms) = 0;
  void raise(uint64_t index) { raise_to(index, {}); }

  // Every rank on which a coordinator here has set out to found the study.
  virtual std::set<std::string> founders() = 0;
  virtual void add_founders(const std::set<std::string>& ranks) = 0;
};

}  // namespace quorra::inline platform
