#pragma once

#include <optional>
#include <set>
#include <string>

#include "platform/env/high_water_mark.h"
#include "platform/env/loop.h"

namespace quorra::coordinator {

// One coordinator's keeping of the high-water mark. Unless somebody awaits it, the mark may trail
// the published ledger by a second or so. It never stops unnoticed.
class Witness {
 public:
  struct Reading {
    std::optional<uint64_t> index;  // as of HighWaterMark, or what has been noted if that is more
    HighWaterMark::Terms terms;
    std::set<std::string> founders;  // if the index is 0
  };

  // `raised` is called when the mark rises, if await() has said no since it last did.
  Witness(Loop& loop, HighWaterMark& mark, Task raised)
      : loop_(loop), mark_(mark), raised_(std::move(raised)) {}

  // Both block. They fail by returning nothing or false, and problem() then says why.
  std::optional<Reading> read();
  bool add_founders(const std::set<std::string>& ranks);

  // The ledger has been published this far, or no later leader can undo that it will be.
  void note(uint64_t index) { published_ = std::max(published_, index); }
  void note_terms(const HighWaterMark::Terms& terms) { terms_.include(terms); }
  uint64_t published() const { return published_; }
  // Both raise the mark to published(). Only the second blocks.
  void every_second();
  void raise_before_stopping();

  // Whether the mark is known to be this high. If not, it is raised to published() at once.
  bool await(uint64_t index);
  // Why the mark cannot be read or raised; or empty.
  const std::string& problem() const { return problem_; }

 private:
  void raise();
  void set_problem(std::string problem);

  Loop& loop_;
  HighWaterMark& mark_;
  Task raised_;
  uint64_t published_ = 0;
  HighWaterMark::Terms terms_;
  uint64_t raised_to_ = 0;
  std::optional<uint32_t> seconds_raising_;
  uint64_t read_as_ = 0;
  bool awaited_ = false;
  bool raise_has_failed_ = false;
  std::string problem_;
};

}  // namespace quorra::coordinator
