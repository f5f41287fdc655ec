// The part of Launcher that decides when its work is over, and says why.
#include <fmt/core.h>

#include <algorithm>

#include "launcher/launcher.h"
#include "platform/env/loop.h"

namespace quorra::launcher {
namespace {

using State = JobStatus::State;

constexpr size_t kLogLinesInEnding = 25;

}  // namespace

Ending Launcher::out_of_time() const {
  return {Ending::Outcome::kOutOfTime,
          fmt::format("No other run would finish before the allocation ends. Each is allowed "
                      "{:.0f} s, which runs.packed.duration can change.",
                      seconds(time_for_a_run()))};
}

const char* Launcher::how_it_gives_up() const {
  return is_first() ? "the study was stopped" : "this allocation has left the study";
}

Ending Launcher::refused(const StartRefused& refusal) const {
  return {Ending::Outcome::kBroken, fmt::format("{}, because no run can start: {}.\n  No run has "
                                                "been lost. Mend this, and run the study again.",
                                                how_it_gives_up(), refusal.what())};
}

std::optional<Ending> Launcher::ending(const Jobs& jobs) {
  const auto is_queued = [](const auto& job) { return job.second.state == State::kQueued; };
  if (const auto obstacle = scheduler_.obstacle();
      obstacle && obstacle->lasting && std::ranges::all_of(jobs, is_queued)) {
    if (!jobs.empty()) stop();
    return refused(*obstacle);
  }
  if (!watched_.empty() || !victims_.empty()) return std::nullopt;
  if (refusal_ && refusal_->lasting) return refused(*refusal_);
  const bool leaving = !is_first() && too_late_for(config_.end);
  if (book_.waiting().empty() && !leaving) {
    if (stops_.may_go_on(book_)) return std::nullopt;
    if (!stops_.refusal().empty()) {
      return Ending{Ending::Outcome::kBroken,
                    fmt::format("{}, because {}\n  No run has been lost. Mend this, and run the "
                                "study again.",
                                how_it_gives_up(), stops_.refusal())};
    }
  }
  if (!is_first()) return ending_of_further();
  if (!book_.open().empty()) return std::nullopt;
  const bool finished = book_.waiting().empty();
  // Further launchers leave when no run is waiting, but may first excuse one that has failed.
  if (finished && peers_.present > 0) return std::nullopt;
  const bool none_succeeded = book_.committed_runs() == 0 && !streak_.since_last_success().empty();
  if (config_.runs.stop_early && (finished ? none_succeeded : streak_.is_exhausted(book_))) {
    return give_up_on_the_solver();
  }
  if (!finished && too_late_for(config_.end)) {
    return out_of_time();
  }
  if (!finished) return std::nullopt;
  if (book_.failed_runs() == 0) return Ending{};
  return Ending{Ending::Outcome::kSomeFailed,
                fmt::format("{} of {} runs failed, which may bias the maps.", book_.failed_runs(),
                            book_.settings().run_count)};
}

std::optional<Ending> Launcher::ending_of_further() {
  if (config_.runs.stop_early && streak_.is_exhausted(book_)) return give_up_on_the_solver();
  if (book_.waiting().empty())
    return Ending{.message = "No run is waiting, so this allocation is no longer needed."};
  if (!too_late_for(config_.end)) return std::nullopt;
  return out_of_time();
}

// The fault is the solver's and not the runs', so they keep their attempts for when it is mended.
Ending Launcher::give_up_on_the_solver() {
  std::vector<RunId> runs = streak_.since_last_success();
  const RunId example = runs.front();
  const std::string& reason = book_[example].last_reason;
  const std::string message = fmt::format(
      "{}, because the solver fails on every run: {} in a row have used up "
      "their attempts.\n  Run {}{}: {}{}\n  Mend the solver and run the study again: these runs "
      "will be tried afresh.\n  If failures are to be expected, set runs.stop_early = false.",
      how_it_gives_up(),
      std::ranges::count_if(runs, [this](RunId run) { return book_.failed(run); }), example,
      workspace_.describe_parameters(example), reason.substr(0, reason.find('\n')),
      workspace_.quote_log({example, book_[example].attempts}, kLogLinesInEnding));
  if (book_.committed_runs() == 0) {  // then the streak may have begun under an earlier launcher
    runs.clear();
    for (RunId run = 0; run < book_.settings().run_count; ++run) {
      if (book_[run].attempts > 0 && !book_[run].cancelled) runs.push_back(run);
    }
  }
  servers_.reset_failures(runs);
  return {Ending::Outcome::kBroken, message};
}

// Its acknowledgment cannot be taken back, but the other runs would count in the same way.
Ending Launcher::stop_for_partial_run() {
  stop();
  return {Ending::Outcome::kBroken,
          fmt::format("{}, because run {} finished, and then asked to be continued.\n  It has "
                      "counted as it stood. If it had not ended, the maps hold only its first "
                      "part, and the study must begin again in a new directory.\n  Let the solver "
                      "exit without finishing when it is to be continued, and with 0 once it has "
                      "finished.",
                      how_it_gives_up(), partial_run_.value())};
}

}  // namespace quorra::launcher
