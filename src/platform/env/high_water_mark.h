#pragma once

#include <cstdint>
#include <optional>

namespace quorra::inline platform {

// An index up to which the ledger is known to have been published. It is kept in the study's
// directory, apart from every rank and from etcd, so it shows when all their disks have been rolled
// back together.
class HighWaterMark {
 public:
  virtual ~HighWaterMark() = default;
  // 0 for a study that was created here and never founded: only then may a coordinator found it.
  // Nothing if this host has no record. Throws UserError if the record cannot be read.
  virtual std::optional<uint64_t> read() = 0;
  // Never lowers it. Best effort; called on a background thread, four times a second.
  virtual void raise(uint64_t index) = 0;
};

}  // namespace quorra::inline platform
