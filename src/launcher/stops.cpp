#include "launcher/stops.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

namespace quorra::launcher {

bool Stops::may_go_on(RunBook& book) {
  refusal_.clear();
  const uint32_t count = book.settings().run_count;
  if (runs_.stop_at.empty() || count >= runs_.count) return false;
  // The runs in flight are the slow ones, and no fair sample can leave them out.
  if (!book.open().empty()) return true;
  if (book.committed_runs() == 0) return false;  // the solver is broken
  if (std::ranges::binary_search(runs_.stop_at, count)) {
    if (verdict_.runs != book.committed_runs()) {
      verdict_ = servers_.judge();
      spdlog::info(verdict_.text);
    }
    if (verdict_.runs != book.committed_runs()) return true;  // the book is out of date
    if (verdict_.met) return false;
  }
  const uint32_t next = runs_.count_after(count);
  try {
    servers_.extend(next);
  } catch (const api::ApiError& error) {
    if (error.temporary()) throw;
    book.follow(servers_);
    if (book.settings().run_count < next) {  // unless someone has gone further already
      refusal_ = fmt::format("{} runs are not enough, and an extension to {} was refused: {}",
                             count, next, error.what());
      return false;
    }
  }
  book.follow(servers_);
  spdlog::info("the study goes on to {} runs", book.settings().run_count);
  return true;
}

}  // namespace quorra::launcher
