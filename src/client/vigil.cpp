#include "client/vigil.h"

#include <fmt/core.h>

#include <cstdio>

namespace quorra {
namespace {

constexpr Duration kCheckEvery = 100ms;
constexpr Duration kMentionAfter = 15s;  // longer than a failover

}  // namespace

void check_not_refused(Courier& courier) {
  courier.wait({}, [](const Courier::News& news) {
    if (news.outcome && !news.outcome->counted) throw Failure{QUORRA_REFUSED, news.outcome->reason};
    return false;
  });
}

void Vigil::check() {
  check_not_refused(courier_);
  if (options_.interrupted && options_.interrupted(options_.interrupted_context)) {
    throw Failure{QUORRA_UNKNOWN, "it was interrupted while it waited for the study"};
  }
  if (courier_.wait({}, [](const Courier::News& news) { return news.study_gone; })) {
    throw Failure{QUORRA_UNKNOWN,
                  fmt::format("{} has been deleted, moved or restored since the run "
                              "attached",
                              terms_.dir)};
  }
  std::string trouble;
  if (courier_.wait({},
                    [&](const Courier::News& news) { return (trouble = news.trouble).empty(); })) {
    last_contact_ = Clock::now();
    return;
  }
  const Duration silence = Clock::now() - last_contact_;
  if (seconds(silence) > terms_.patience_s) {
    throw Failure{QUORRA_UNKNOWN,
                  fmt::format("the study in {} has not answered for {:g} s ({}). Start it with "
                              "`quorra up`, or raise QUORRA_PATIENCE_S",
                              terms_.dir, terms_.patience_s, trouble)};
  }
  if (silence > kMentionAfter && !std::exchange(mentioned_, true)) {
    std::fprintf(stderr, "quorra: run %u will wait up to %g s for the study in %s (%s)\n",
                 terms_.attempt.run, terms_.patience_s, terms_.dir.c_str(), trouble.c_str());
  }
}

void Vigil::until(const std::function<bool(const Courier::News&)>& wanted) {
  const auto over = [&](const Courier::News& news) { return wanted(news) || news.outcome; };
  while (!courier_.wait(kCheckEvery, over)) check();
  check_not_refused(courier_);
}

}  // namespace quorra
