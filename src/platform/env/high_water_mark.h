#pragma once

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
  virtual ~HighWaterMark() = default;
  // 0 for a study that was created here and is not known to have been founded: only then may a
  // coordinator found it. Nothing if this host has no record.
  virtual std::optional<uint64_t> read() = 0;
  // Never lowers it. May be called on any thread.
  virtual void raise(uint64_t index) = 0;

  // Every rank on which a coordinator here has set out to found the study.
  virtual std::set<std::string> founders() = 0;
  virtual void add_founders(const std::set<std::string>& ranks) = 0;
};

}  // namespace quorra::inline platform
