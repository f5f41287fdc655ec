#include <fmt/core.h>

#include "api/service/routes.h"
#include "study/config/study_file.h"
#include "study/directory/claim.h"
#include "study/sampling/design.h"

namespace quorra::api {
namespace {

// Every rank keeps the ledger for ever, and etcd limits the size of an entry.
constexpr size_t kMostOperations = 1000;
constexpr size_t kMostOwnerBytes = 256;
constexpr size_t kMostReasonBytes = 1000;

const Json& list_member(const Json& body, const std::string& name) {
  if (!body.contains(name) || !body[name].is_array() || body[name].size() > kMostOperations) {
    throw http::Error(400, fmt::format("'{}' must be a list of up to {}.", name, kMostOperations));
  }
  return body[name];
}

template <class Operation>
std::vector<Operation> one_for_each_run(const Json& body) {
  std::vector<Operation> operations;
  for (const Json& run : list_member(body, "runs"))
    operations.push_back({whole_member({{"run", run}}, "run")});
  return operations;
}

std::string owner_in(const Json& object) {
  std::string owner = object.value("owner", "");
  if (owner.empty() || owner.size() > kMostOwnerBytes) {
    throw http::Error(400, fmt::format("a claim needs an 'owner' of 1 to {} bytes, by which you "
                                       "can tell it from another's.",
                                       kMostOwnerBytes));
  }
  return owner;
}

std::string why_refused(const protocol::Claim& claim, const protocol::LedgerState& ledger) {
  if (claim.run >= ledger.settings().run_count) return "the study has no such run";
  if (const auto attempt = ledger.attempt(claim.run, claim.attempt)) {
    return attempt->open() ? "another has that attempt" : "that attempt has ended";
  }
  if (const protocol::RunState state = ledger.state_of(claim.run);
      state != protocol::RunState::kWaiting) {
    return "the run is " + kRunStates[static_cast<size_t>(state)];
  }
  if (ledger.settings().paused) return "the study is paused";
  return fmt::format("the next attempt is {}", ledger.attempts_at(claim.run).size() + 1);
}

void submit_claims(RouteContext& context, const CallPtr& call,
                   const std::vector<protocol::Claim>& claims) {
  const auto under_way = std::make_shared<const std::vector<protocol::Claim>>(claims);
  std::erase_if(context.claims_under_way, [](const auto& some) { return some.expired(); });
  context.claims_under_way.push_back(under_way);
  context.submit(
      call, {claims.begin(), claims.end()}, [=, &context](const protocol::LedgerState& ledger) {
        if (context.claim_renewals.size() > 2 * ledger.running().size()) {
          std::erase_if(context.claim_renewals,
                        [&](const auto& run) { return !ledger.running().contains(run.first); });
        }
        const StudyInfo& study_info = context.study_info;
        Json answer = {{"timeline", context.credentials.study_id},
                       {"bookmark", context.bookmark(ledger)},
                       {"granted", Json::array()},
                       {"refused", Json::array()}};
        for (const protocol::Claim& claim : *under_way) {
          const auto attempt = ledger.attempt(claim.run, claim.attempt);
          if (attempt && attempt->open() && attempt->owner == claim.owner) {
            context.claim_renewals[claim.run] = call->arrived;
            answer["granted"].push_back(attempt_json(*attempt, call->health));
            answer["granted"].back()["claim"] =
                study::claim_for(context.credentials, claim.run, claim.attempt);
          } else {
            answer["refused"].push_back({{"run", claim.run},
                                         {"attempt", claim.attempt},
                                         {"reason", why_refused(claim, ledger)}});
          }
        }
        context.offload(call,
                        [call, answer, &study_info, runs = ledger.settings().run_count]() mutable {
                          const auto table = study_info.parameters(runs);
                          answer.update(study_info.name_definition(runs));
                          for (Json& one : answer["granted"])
                            one["parameters"] = parameters_json(*table, one["run"]);
                          call->reply(answer);
                        });
      });
}

std::vector<protocol::Claim> choose_claims(const protocol::LedgerState& ledger,
                                           const RouteContext& context, size_t count,
                                           const std::string& owner) {
  const protocol::Settings& settings = ledger.settings();
  std::set<RunId> taken = ledger.running();
  for (const auto& some : context.claims_under_way) {
    if (const auto claims = some.lock())
      for (const protocol::Claim& claim : *claims) taken.insert(claim.run);
  }
  const size_t room = settings.concurrency - std::min<size_t>(settings.concurrency, taken.size());
  const size_t wanted = settings.paused ? 0 : std::min({count, room, kMostOperations});
  std::vector<protocol::Claim> claims;
  if (wanted == 0) return claims;
  const auto order = context.study_info.order(settings.run_count);
  for (const RunId run : *order) {
    if (taken.contains(run) || ledger.state_of(run) != protocol::RunState::kWaiting) continue;
    claims.push_back({run, static_cast<uint32_t>(ledger.attempts_at(run).size() + 1), owner});
    if (claims.size() == wanted) break;
  }
  return claims;
}

protocol::Amend amend_in(const Json& changes) {
  const auto whole = [&](const std::string& name, uint32_t least) {
    return changes.contains(name) ? std::optional(whole_member(changes, name, least))
                                  : std::nullopt;
  };
  protocol::Amend amend{whole("run_count", 0), whole("concurrency", 1), whole("max_attempts", 1)};
  if (changes.contains("paused")) amend.paused = changes["paused"].get<bool>();
  return amend;
}

void check_table_has(uint32_t count, const protocol::LedgerState& ledger) {
  if (ledger.revision().number == 0 && ledger.rows().count > 0 && count > ledger.rows().count)
    throw http::Error(503, "the ledger has yet to be given the study's table. Try again.");
  if (const uint32_t rows = ledger.revision().terms.rows; rows > 0 && count > rows) {
    throw http::Error(
        400, fmt::format("the file of parameters or weights had only {} rows when the study "
                         "was last started. Add rows, raise runs.count, and restart it.",
                         rows));
  }
}

}  // namespace

void post_claims(RouteContext& context, const CallPtr& call) {
  const Json body = call->body({"claims", "count", "owner"});
  if (!body.contains("claims")) {
    const auto choose = [&context, call, count = whole_member(body, "count"),
                         owner = owner_in(body)](const protocol::LedgerState& ledger) {
      for (const RunId run : ledger.running()) {
        if (ledger.open_attempt(run).owner == owner) context.claim_renewals[run] = call->arrived;
      }
      submit_claims(context, call, choose_claims(ledger, context, count, owner));
    };
    return context.read(call, choose);
  }
  check_members(body, {"claims"});
  std::vector<protocol::Claim> claims;
  for (const Json& one : list_member(body, "claims")) {
    check_members(one, {"run", "attempt", "owner"});
    claims.push_back({whole_member(one, "run"), whole_member(one, "attempt", 1), owner_in(one)});
  }
  unless_superseded(context, call, claims.empty() ? "" : claims.front().owner,
                    [=, &context] { submit_claims(context, call, claims); });
}

void post_fences(RouteContext& context, const CallPtr& call) {
  const Json body = call->body({"fences"});
  std::vector<protocol::Fence> fences;
  for (const Json& one : list_member(body, "fences")) {
    check_members(one, {"run", "attempt", "reason", "counts", "doubtful"});
    fences.push_back({whole_member(one, "run"), whole_member(one, "attempt", 1),
                      one.value("reason", "its launcher ended it").substr(0, kMostReasonBytes),
                      one.value("counts", true), false, one.value("doubtful", false)});
  }
  std::vector<protocol::Operation> operations(fences.begin(), fences.end());
  for (const protocol::Fence& fence : fences) {
    // The leader may have ended it first, knowing less about why.
    if (!fence.counts)
      operations.push_back(protocol::ResetFailures{fence.run, fence.attempt, fence.doubtful});
  }
  context.submit(call, operations, [=](const protocol::LedgerState& ledger) {
    Json attempts = Json::array();
    for (const protocol::Fence& fence : fences) {
      const auto attempt = ledger.attempt(fence.run, fence.attempt);
      if (!attempt) {
        throw http::Error(404, fmt::format("run {} has had no attempt {}. The others were ended.",
                                           fence.run, fence.attempt));
      }
      attempts.push_back(attempt_json(*attempt, call->health));
      attempts.back()["run_state"] = kRunStates[static_cast<size_t>(ledger.state_of(fence.run))];
    }
    call->reply(Json{{"attempts", attempts}});
  });
}

void post_cancellations(RouteContext& context, const CallPtr& call) {
  const auto cancels = one_for_each_run<protocol::Cancel>(call->body({"runs"}));
  context.submit(call, {cancels.begin(), cancels.end()}, [=](const protocol::LedgerState& ledger) {
    Json runs = Json::array();
    for (const auto& [run] : cancels) {
      if (run >= ledger.settings().run_count) {
        throw http::Error(404,
                          fmt::format("the study has no run {}. Any others were cancelled.", run));
      }
      runs.push_back(
          {{"run", run}, {"state", kRunStates[static_cast<size_t>(ledger.state_of(run))]}});
    }
    call->reply(Json{{"runs", runs}});
  });
}

void post_retries(RouteContext& context, const CallPtr& call) {
  const Json body = call->body({"runs"});
  const auto resets = one_for_each_run<protocol::ResetFailures>(body);
  context.submit(call, {resets.begin(), resets.end()},
                 [=](const protocol::LedgerState&) { call->reply(body); });
}

void post_settings(RouteContext& context, const CallPtr& call) {
  const Json changes = call->body({"run_count", "concurrency", "max_attempts", "paused"});
  const auto confirm = [call, changes](const protocol::LedgerState& ledger) {
    const Json settings = settings_json(ledger.settings());
    for (const auto& [name, value] : changes.items()) {
      if (settings[name] != value)
        throw http::Error(503, "another change came between. Try again.");
    }
    call->reply(settings);
  };
  context.read(call, [=, &context, amend = amend_in(changes)](const protocol::LedgerState& ledger) {
    if (amend.run_count) {
      check_growth(*amend.run_count, ledger, context);
      check_table_has(*amend.run_count, ledger);
    }
    context.submit(call, {amend}, confirm);
  });
}

static std::optional<http::Error> objection_to(const protocol::Drain& drain, RouteContext& context,
                                               const protocol::LedgerState& ledger) {
  if (!ledger.members().contains(drain.rank)) return std::nullopt;
  const size_t staying = coordinator::count_heirs(ledger, context.health(), drain.rank);
  const uint32_t replicas = study::fewest_replicas(context.study_info.latest()->server);
  if (!drain.draining || staying >= replicas) return std::nullopt;
  return http::Error(400, fmt::format("without {}, {} ranks would have to hold {} replicas. "
                                      "Add a rank first, or bring back one that is down.",
                                      drain.rank, staying, replicas));
}

void post_drain(RouteContext& context, const CallPtr& call) {
  const Json body = call->body({"rank", "draining", "expected"});
  const protocol::Drain drain = {body.at("rank"), body.value("draining", true)};
  const bool expected = drain.draining && body.value("expected", false);
  const auto confirm = [&context, call, rank = drain.rank](const protocol::LedgerState& ledger) {
    uint32_t handoffs = 0;
    uint32_t shards = ledger.loads().contains(rank) ? ledger.loads().at(rank) : 0;
    for (const coordinator::RankHealth& health : context.health().ranks) {
      if (health.card.name != rank) continue;
      handoffs = health.handoffs;
      shards = std::max(shards, health.needed_copies);
    }
    call->reply(Json{{"rank", rank},
                     {"handoffs", handoffs},
                     {"draining", ledger.members().at(rank).draining},
                     {"shards", shards},
                     {"votes", ledger.voters().contains(rank)}});
  };
  context.read(call, [=, &context](const protocol::LedgerState& ledger) {
    // It has waited for a takeover, so its sender may have given up, and be taken to have failed.
    if (!call->health.serving)
      throw http::Error(503, "the study has just begun to serve. Ask again.");
    const bool has_joined = ledger.members().contains(drain.rank);
    if (!has_joined && !expected) {
      throw http::Error(404, fmt::format("no rank is called '{}'. See the status.", drain.rank));
    }
    if (const auto refusal = objection_to(drain, context, ledger)) throw http::Error(*refusal);
    const bool is_new = has_joined && !ledger.members().at(drain.rank).draining;
    context.submit(call, {drain}, [=, &context](const protocol::LedgerState& later) {
      const auto refusal = objection_to(drain, context, later);
      if (!is_new || !refusal) return confirm(later);
      // Another drain was accepted at the same time, and counted on this rank.
      context.submit(call, {protocol::Drain{drain.rank, false}},
                     [refusal](const protocol::LedgerState&) { throw http::Error(*refusal); });
    });
  });
}

}  // namespace quorra::api
