#include "launcher/core_time.h"

#include <fmt/core.h>

#include <algorithm>

#include "platform/env/loop.h"

namespace quorra::launcher {

void CoreTime::pass(Duration span, size_t slots) {
  total_s += seconds(span) * static_cast<double>(slots);
}

void CoreTime::add_counted(Duration held, const std::optional<Finish>& finish) {
  if (!finish) {
    unreported_s += seconds(held);
    return;
  }
  // The solver's clock is not ours, so its spans are cut to fit.
  const double until_notice = seconds(std::min(held, finish->after));
  const double attached = finish->attaches_late
                              ? until_notice
                              : std::min(until_notice, finish->notice.attached_ms / 1e3);
  const double in_calls = std::min(attached, finish->notice.in_calls_ms / 1e3);
  starting_s += until_notice - attached;
  computing_s += attached - in_calls;
  in_calls_s += in_calls;
  finishing_s += seconds(held) - until_notice;
}

void CoreTime::add_lost(Duration held) { lost_s += seconds(held); }

CoreTime& CoreTime::operator+=(const CoreTime& other) {
  for (const auto part :
       {&CoreTime::total_s, &CoreTime::computing_s, &CoreTime::starting_s, &CoreTime::in_calls_s,
        &CoreTime::finishing_s, &CoreTime::lost_s, &CoreTime::unreported_s}) {
    this->*part += other.*part;
  }
  return *this;
}

std::string CoreTime::describe() const {
  const double used = computing_s + starting_s + in_calls_s + finishing_s + lost_s + unreported_s;
  if (computing_s + starting_s + in_calls_s == 0) return {};
  const double total = std::max(total_s, used);
  const auto share = [total](double part) { return fmt::format("{:.1f}%", 100 * part / total); };
  return fmt::format(
      "The solvers' cores spent {} of their time computing. The "
      "rest went to starting solvers until they attached ({}), attach and send ({}), finishing "
      "and exiting ({}), lost attempts ({}){} and standing idle ({}).",
      share(computing_s), share(starting_s), share(in_calls_s), share(finishing_s), share(lost_s),
      unreported_s > 0 ? fmt::format(", runs that did not say ({})", share(unreported_s)) : "",
      share(total - used));
}

}  // namespace quorra::launcher
