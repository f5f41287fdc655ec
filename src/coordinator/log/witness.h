#pragma once

#include <optional>
#include <set>
#include <string>

#include "platform/env/high_water_mark.h"
#include "platform/env/loop.h"

namespace quorra::coordinator {

// One coordinator's keeping of the high-water mark. The mark may trail the published ledger by a
// second or so, but it never stops unnoticed.
class Witness {
 public:
  struct Reading {
    std::optional<uint64_t> index;   // as of HighWaterMark, or what has been noted if that is more
    std::set<std::string> founders;  // if the index is 0
  };

  // `founded` is called when has_seen_the_founding() becomes true.
  Witness(Loop& loop, HighWaterMark& mark, Task founded)
      : loop_(loop), mark_(mark), founded_(std::move(founded)) {}

  // Both block. They fail by returning nothing or false, and problem() then says why.
  std::optional<Reading> read();
  bool add_founders(const std::set<std::string>& ranks);

  // The ledger has been published this far, or no later leader can undo that it will be.
  void note(uint64_t index) { published_ = std::max(published_, index); }
  uint64_t published() const { return published_; }
  // Each of these raises the mark to published(). Only the last blocks.
  void raise();
  void every_second();
  void raise_before_stopping();

  // The mark is above 0.
  bool has_seen_the_founding() const { return has_seen_the_founding_; }
  // Why the mark cannot be read or raised; or empty.
  const std::string& problem() const { return problem_; }

 private:
  void set_problem(std::string problem);

  Loop& loop_;
  HighWaterMark& mark_;
  Task founded_;
  uint64_t published_ = 0;
  uint64_t raised_to_ = 0;
  std::optional<uint32_t> seconds_raising_;
  bool has_seen_the_founding_ = false;
  std::string problem_;
};

}  // namespace quorra::coordinator
