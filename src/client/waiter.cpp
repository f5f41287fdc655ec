#include "client/waiter.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstdio>

#include "client/fork_gate.h"
#include "platform/os/os_network.h"
#include "study/timeouts.h"

namespace quorra::client {
namespace {

// Thousands of waiting runs that each woke ten times a second would starve their own sending
// threads.
Duration between_checks(Duration waited) { return std::clamp<Duration>(waited / 4, 100ms, 1s); }

}  // namespace

void check_not_refused(AsyncTransport& transport) {
  transport.wait({}, [](const AsyncTransport::News& news) {
    if (news.outcome && !news.outcome->counted) throw Failure{QUORRA_REFUSED, news.outcome->reason};
    return false;
  });
}

void check_not_given_up(bool given_up, const quorra_options& options) {
  const AtWork at_work(false);
  if (given_up || (options.interrupted && options.interrupted(options.interrupted_context)))
    throw Failure{QUORRA_UNKNOWN, "it was interrupted while it waited for the study"};
}

void Waiter::check() {
  check_not_refused(transport_);
  check_not_given_up(given_up_, options_);
  if (transport_.wait({}, [](const AsyncTransport::News& news) { return news.study_gone; })) {
    throw Failure{QUORRA_UNKNOWN,
                  fmt::format("{} has been deleted, moved or restored since the run "
                              "attached",
                              config_.dir)};
  }
  std::string trouble;
  if (transport_.wait(
          {}, [&](const AsyncTransport::News& news) { return (trouble = news.trouble).empty(); })) {
    last_contact_ = Clock::now();
    return;
  }
  // Not once it has been admitted: that release has answered, and the greeting proves nothing.
  if (trouble.ends_with(kUseOneRelease) &&
      !transport_.wait(
          {}, [](const AsyncTransport::News& news) { return news.admitted.has_value(); })) {
    throw Failure{QUORRA_FAILED,
                  fmt::format("the study in {} is served by another release of Quorra than this "
                              "solver's, which is {} ({}). Give the solver the library or Python "
                              "package that came with the `quorra` command",
                              config_.dir, QUORRA_VERSION, trouble)};
  }
  const Duration silence = Clock::now() - last_contact_;
  if (seconds(silence) > config_.patience_s) {
    throw Failure{QUORRA_UNKNOWN,
                  fmt::format("the study in {} has not answered for {:g} s ({}). Start it with "
                              "`quorra up`, or raise QUORRA_PATIENCE_S",
                              config_.dir, config_.patience_s, trouble)};
  }
  if (silence > study::kMentionOutageAfter && !std::exchange(mentioned_, true)) {
    std::fprintf(stderr, "quorra: run %u will wait up to %g s for the study in %s (%s)\n",
                 config_.attempt.run, config_.patience_s, config_.dir.c_str(), trouble.c_str());
  }
}

void Waiter::until(const std::function<bool(const AsyncTransport::News&)>& wanted) {
  const auto over = [&](const AsyncTransport::News& news) { return wanted(news) || news.outcome; };
  const Time began = Clock::now();
  while (!transport_.wait(between_checks(Clock::now() - began), over)) check();
  check_not_refused(transport_);
}

}  // namespace quorra::client
