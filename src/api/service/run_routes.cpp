#include <fmt/core.h>

#include "api/service/routes.h"
#include "platform/http/text.h"
#include "platform/os/descriptor_limit.h"
#include "study/config/weight_keys.h"
#include "study/descriptors.h"

namespace quorra::api {
namespace {

constexpr uint64_t kLongestWaitSeconds = 10;
constexpr Duration kWatchPeriod = 20ms;
// A short list is answered at once, so that no launcher waits behind readers of long ones. It has
// at most this many runs or attempts, and is found among at most this many.
constexpr size_t kShortList = 1000;
constexpr size_t kShortSearch = 10'000;

struct RunRecord {
  RunId run;
  protocol::RunState state;
  std::vector<protocol::Attempt> attempts;
};

RunRecord record_of(RunId run, const protocol::LedgerState& ledger) {
  return {run, ledger.state_of(run), ledger.attempts_at(run).all()};
}

Json run_json(const RunRecord& record, const Call& call, const study::ParameterTable& parameters) {
  Json attempts = Json::array();
  for (const protocol::Attempt& attempt : record.attempts) {
    attempts.push_back(attempt_json(attempt, call.health));
  }
  return {{"run", record.run},
          {"state", kRunStates[static_cast<size_t>(record.state)]},
          {"parameters", parameters_json(parameters, record.run)},
          {"attempts", std::move(attempts)}};
}

class RunFilter {
 public:
  explicit RunFilter(const std::optional<std::string>& states) {
    std::vector<std::string> names = kRunStates;
    names.push_back("resubmitted");
    wanted_.assign(names.size(), !states);
    if (!states) return;
    for (const auto name : http::split(*states, ',')) {
      wanted_[parse_choice(name, "state", names)] = true;
    }
  }

  // Skips the runs that cannot pass, much faster than they could be looked up.
  RunId next_candidate(RunId first, const protocol::LedgerState& ledger,
                       const RunTally& tally) const {
    using enum protocol::RunState;
    unsigned starts = 0;
    if (wants(kWaiting)) starts |= RunTally::kUnknown;
    if (wants(kCommitted)) starts |= RunTally::kCounted;
    if (starts || wants(kFailed) || wanted_.back()) starts |= RunTally::kLost;
    const auto running = ledger.running().lower_bound(first);
    const RunId count = ledger.settings().run_count;
    const bool stops = wants(kRunning) && running != ledger.running().end();
    return tally.next_with(starts, first, stops ? std::min(*running, count) : count);
  }

  bool passes(RunId run, const protocol::LedgerState& ledger) const {
    if (wants(ledger.state_of(run))) return true;
    const auto first = wanted_.back() ? ledger.attempt(run, 1) : std::nullopt;
    return first && first->state == protocol::Attempt::State::kFenced;
  }

 private:
  bool wants(protocol::RunState state) const { return wanted_[static_cast<size_t>(state)]; }

  std::vector<bool> wanted_;
};

void show_run(RouteContext& context, const CallPtr& call, const protocol::LedgerState& ledger) {
  const uint32_t count = ledger.settings().run_count;
  const RunId run = parse_whole(call->argument, "the run id", UINT32_MAX);
  if (run >= count) throw http::Error(404, fmt::format("the study has only {} runs.", count));
  context.offload(call,
                  [&study_info = context.study_info, call, count, one = record_of(run, ledger)] {
                    Json answer = run_json(one, *call, *study_info.parameters(count));
                    answer["only_weights"] = study::columns_of_weights_alone(*study_info.latest());
                    call->reply(answer);
                  });
}

// Adds a list to `page`, item by item: as one tree, it would take many times the room of its text.
template <class Item>
http::Response with_list(const Json& page, const char* name, const std::vector<Item>& items,
                         const auto& json_of) {
  std::string text = http::json_text(page);
  text.back() = ',';
  text += fmt::format("\"{}\":[", name);
  for (const Item& item : items) {
    if (&item != items.data()) text += ',';
    text += http::json_text(json_of(item));
  }
  return {.text = std::move(text += "]}")};
}

struct ChosenRuns {
  std::vector<RunId> runs;
  RunId next = 0;
  bool is_short = true;
};

// With `only_if_short`, it gives up once the list proves long.
ChosenRuns choose_runs(const Call& call, const protocol::LedgerState& ledger, RouteContext& context,
                       bool only_if_short) {
  RunTally& tally = context.tally;
  const RunFilter filter(call.text("state"));
  const uint64_t limit = call.number("limit", UINT32_MAX).value_or(UINT32_MAX);
  const RunId first = call.number("first", UINT32_MAX).value_or(0);
  ChosenRuns chosen = {.next = first};
  tally.follow(ledger);
  for (size_t searched = 0; chosen.runs.size() < limit; ++chosen.next, ++searched) {
    chosen.next = filter.next_candidate(chosen.next, ledger, tally);
    if (chosen.next >= ledger.settings().run_count) break;
    chosen.is_short = chosen.runs.size() < kShortList && searched < kShortSearch &&
                      chosen.runs.size() * context.study_info.parameter_bytes < kShortListBytes;
    if (only_if_short && !chosen.is_short) break;
    if (filter.passes(chosen.next, ledger)) chosen.runs.push_back(chosen.next);
  }
  return chosen;
}

void show_runs(RouteContext& context, const CallPtr& call, const protocol::LedgerState& ledger,
               const ChosenRuns& chosen) {
  const uint32_t count = ledger.settings().run_count;
  const auto records = std::make_shared<std::vector<RunRecord>>();
  for (const RunId run : chosen.runs) records->push_back(record_of(run, ledger));
  const Json page = {{"epoch", ledger.epoch()},
                     {"cursor", ledger.attempts_ended()},
                     {"next", chosen.next < count ? Json(chosen.next) : Json()},
                     {"settings", settings_json(ledger.settings())}};
  context.offload(call, [&study_info = context.study_info, call, count, records, page] {
    const auto parameters = study_info.parameters(count);
    call->reply(with_list(page, "runs", *records, [&](const RunRecord& record) {
      return run_json(record, *call, *parameters);
    }));
  });
}

void list_runs(RouteContext& context, const CallPtr& call, const protocol::LedgerState& ledger) {
  const ChosenRuns some = choose_runs(*call, ledger, context, /*only_if_short=*/true);
  if (some.is_short) return show_runs(context, call, ledger, some);
  context.long_lists.await_turn(call, [&context](const CallPtr& turn,
                                                 const protocol::LedgerState& later) {
    show_runs(context, turn, later, choose_runs(*turn, later, context, /*only_if_short=*/false));
  });
}

void show_attempts(RouteContext& context, const CallPtr& call, const protocol::LedgerState& ledger,
                   size_t cursor) {
  using Ended = std::pair<protocol::Attempt, protocol::RunState>;
  const auto ended = std::make_shared<std::vector<Ended>>();
  for (size_t place = cursor; place < ledger.attempts_ended(); ++place) {
    const protocol::Attempt attempt = ledger.ended(place);
    ended->emplace_back(attempt, ledger.state_of(attempt.run));
  }
  std::vector<protocol::Attempt> open;
  std::map<RunId, double> renewed_s_ago;
  for (const RunId run : ledger.running()) {
    open.push_back(ledger.open_attempt(run));
    const auto renewal = context.claim_renewals.find(run);
    if (open.back().token == 0 && renewal != context.claim_renewals.end())
      renewed_s_ago[run] = seconds(std::chrono::steady_clock::now() - renewal->second);
  }
  Json page = {{"cursor", ledger.attempts_ended()},
               {"bookmark", context.bookmark(ledger)},
               {"epoch", ledger.epoch()},
               {"commit_capacity", call->health.commit_capacity},
               {"runs", context.count_runs(ledger)},
               {"settings", settings_json(ledger.settings())},
               {"open", Json::array()}};
  context.offload(call, [call, page, ended, open, renewed_s_ago, &context,
                         runs = ledger.settings().run_count]() mutable {
    page.update(context.study_info.name_definition(runs));
    for (const protocol::Attempt& one : open) {
      Json& attempt = page["open"].emplace_back(attempt_json(one, call->health));
      if (renewed_s_ago.contains(one.run)) attempt["renewed_s_ago"] = renewed_s_ago.at(one.run);
    }
    call->reply(with_list(page, "ended", *ended, [&](const Ended& one) {
      Json attempt = attempt_json(one.first, call->health);
      attempt["run_state"] = kRunStates[static_cast<size_t>(one.second)];
      return attempt;
    }));
  });
}

// Watches the coordinator's own opinion, which costs nothing, until a read could show something
// new.
void when_ledger_grows(RouteContext& context, const CallPtr& call, uint64_t index, Time deadline,
                       Task then) {
  context.after(kWatchPeriod, call, [=, &context] {
    const coordinator::Health health = context.health();
    const bool late = std::chrono::steady_clock::now() >= deadline;
    if (late || !health.serving || health.published != index) return then();
    when_ledger_grows(context, call, index, deadline, then);
  });
}

// Otherwise one viewer's waiting requests could take the places of all other viewers.
bool may_wait(RouteContext& context, const CallPtr& call) {
  if (!call->request.from_guest) return true;
  std::erase_if(context.waiting_viewers, [](const auto& other) { return other.expired(); });
  if (context.waiting_viewers.size() >= study::most_http_connections(descriptor_limit()) / 4)
    return false;
  context.waiting_viewers.push_back(call);
  return true;
}

void follow_attempts(RouteContext& context, const CallPtr& call, Time deadline) {
  context.read(call, [=, &context](const protocol::LedgerState& ledger) {
    const size_t cursor = call->number("cursor", ledger.attempts_ended()).value_or(0);
    if (ledger.attempts_ended() - cursor > kShortList) {
      return context.long_lists.await_turn(
          call, [&context, cursor](const CallPtr& turn, const protocol::LedgerState& later) {
            show_attempts(context, turn, later, cursor);
          });
    }
    if (cursor < ledger.attempts_ended() || std::chrono::steady_clock::now() >= deadline) {
      return show_attempts(context, call, ledger, cursor);
    }
    when_ledger_grows(context, call, ledger.index(), deadline,
                      [=, &context] { follow_attempts(context, call, deadline); });
  });
}

}  // namespace

void get_table(RouteContext& context, const CallPtr& call) {
  context.read(call, [&context, call](const protocol::LedgerState& ledger) {
    context.offload(call, [&context, call, runs = ledger.settings().run_count] {
      Json answer = context.study_info.name_definition(runs);
      answer.erase("definition");
      call->reply(answer);
    });
  });
}

void get_runs(RouteContext& context, const CallPtr& call) {
  context.read(call, [&context, call](const protocol::LedgerState& ledger) {
    call->argument.empty() ? list_runs(context, call, ledger) : show_run(context, call, ledger);
  });
}

void get_attempts(RouteContext& context, const CallPtr& call) {
  if (const auto owner = call->text("owner"); owner && !call->request.from_guest)
    context.note_launcher(*owner);
  const double wait = parse_real(call->text("wait").value_or("0"), "wait");
  const double longest = wait > 0 && may_wait(context, call) ? kLongestWaitSeconds : 0;
  const std::chrono::duration<double> held(std::clamp<double>(wait, 0, longest));
  follow_attempts(context, call, call->arrived + std::chrono::duration_cast<Duration>(held));
}

}  // namespace quorra::api
