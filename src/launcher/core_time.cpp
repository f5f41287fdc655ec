#include "launcher/core_time.h"

#include <fmt/core.h>

#include <algorithm>

#include "platform/env/loop.h"

namespace quorra::launcher {

void CoreTime::pass(Duration span, size_t slots) {
  total_ += seconds(span) * static_cast<double>(slots);
}

void CoreTime::add_counted(Duration held, const std::optional<Finish>& finish) {
  if (!finish) {
    unreported_ += seconds(held);
    return;
  }
  // The solver's clock is not ours, so its spans are cut to fit.
  const double until_notice = seconds(std::min(held, finish->after));
  const double attached = std::min(until_notice, finish->notice.attached_ms / 1e3);
  const double in_calls = std::min(attached, finish->notice.in_calls_ms / 1e3);
  starting_ += until_notice - attached;
  computing_ += attached - in_calls;
  in_calls_ += in_calls;
  finishing_ += seconds(held) - until_notice;
}

void CoreTime::add_lost(Duration held) { lost_ += seconds(held); }

std::string CoreTime::describe() const {
  const double used = computing_ + starting_ + in_calls_ + finishing_ + lost_ + unreported_;
  if (computing_ + starting_ + in_calls_ == 0) return {};
  const double total = std::max(total_, used);
  const auto share = [total](double part) { return fmt::format("{:.1f}%", 100 * part / total); };
  return fmt::format(
      "Since the launcher last started, the solvers' cores spent {} of their time computing. The "
      "rest went to starting solvers until they attached ({}), attach and send ({}), finishing "
      "and exiting ({}), lost attempts ({}){} and standing idle ({}).",
      share(computing_), share(starting_), share(in_calls_), share(finishing_), share(lost_),
      unreported_ > 0 ? fmt::format(", runs that did not say ({})", share(unreported_)) : "",
      share(total - used));
}

}  // namespace quorra::launcher
