#include "api/service/route_context.h"

#include <fmt/core.h>

#include "api/service/bookmark.h"
#include "api/service/weights.h"

namespace quorra::api {
namespace {

constexpr size_t kAnswerBudget = 3 * kMostAnswerBytes;
constexpr long kMostKeeping = 8;  // requests to keep an epoch that the ranks have yet to answer
constexpr Duration kLongestWait = 10s;      // for room to gather
constexpr Duration kRelayRemembered = 10s;  // a reader tries every coordinator before it complains

// Requests with the same one get the same body at the same epoch.
std::string question_of(const http::Request& request) {
  Json question = {request.path, request.parameters};
  for (const char* name : {"epoch", kBookmarkParameter, kStandbysParameter})
    question[1].erase(name);
  return http::json_text(question);
}

}  // namespace

std::string waiting_for(const coordinator::Health& health) {
  return health.waiting_for.empty() ? "a leader to confirm that it leads" : health.waiting_for;
}

http::Error unavailable(const coordinator::Health& health) {
  return {503, fmt::format("the study is waiting for {}.", waiting_for(health))};
}

Epoch epoch_asked(const Call& call, const protocol::LedgerState& ledger) {
  const Epoch epoch = call.number("epoch", UINT32_MAX).value_or(ledger.epoch());
  if (epoch > ledger.epoch()) {
    throw http::Error(
        404, fmt::format("there is no epoch {} yet: the newest is {}.", epoch, ledger.epoch()));
  }
  return epoch;
}

RouteContext::RouteContext(const StudyInfo& study_info, const Credentials& credentials,
                           Loop& coordinator_loop, coordinator::Coordinator& coordinator,
                           Task reclaim)
    : study_info(study_info),
      credentials(credentials),
      long_lists(*this, coordinator_loop, reclaim),
      coordinator_loop_(coordinator_loop),
      coordinator_(coordinator),
      network_(loop_, credentials),
      gatherer_(
          loop_, network_, [this] { refresh_placement(); },
          std::bind_front(&RouteContext::note_unreadable, this)),
      answer_cache_(loop_, gatherer_, kAnswerBudget, std::move(reclaim)),
      thread_([this] { loop_.run(); }) {}

RouteContext::~RouteContext() {
  loop_.stop();
  thread_.join();
  loop_.finish_work();
}

// What was worked out from the ledger holds only for one term. Between two, others may have edited
// the study, or the history that this process served may have been dropped.
void RouteContext::follow(const protocol::LedgerState& ledger) {
  const uint64_t term = coordinator_.published_head(ledger.index()).value().term;
  if (std::exchange(term_, term) != term) {
    tally = {};
    placement_.reset();
  }
  study_info.follow(ledger);
  study_info.set_leading(true);
}

coordinator::Coordinator::Reader RouteContext::reader(const CallPtr& call, LedgerStep step,
                                                      Task otherwise) {
  return lifetime_.guard([=, this](const protocol::LedgerState* ledger) {
    call->run_or_fail([&] {
      if (ledger) {
        check_not_behind(*call, coordinator_);
        follow(*ledger);
        return step(*ledger);
      }
      if (otherwise) return otherwise();
      throw unavailable(health());
    });
  });
}

void RouteContext::read(const CallPtr& call, LedgerStep step, Task otherwise) {
  coordinator_.read(reader(call, std::move(step), std::move(otherwise)));
}

void RouteContext::submit(const CallPtr& call, std::vector<protocol::Operation> operations,
                          LedgerStep step) {
  if (operations.empty()) return read(call, std::move(step));
  if (health().serving) check_not_behind(*call, coordinator_);  // otherwise nothing is appended
  coordinator_.submit(std::move(operations), reader(call, std::move(step), {}));
}

std::string RouteContext::bookmark(const protocol::LedgerState& ledger) const {
  return bookmark_of(coordinator_.published_head(ledger.index()).value());
}

std::string RouteContext::bookmark(const protocol::LedgerState& ledger, Epoch epoch) const {
  return bookmark_of(coordinator_.published_head(ledger.at(epoch).index).value());
}

Snapshot RouteContext::snapshot(const Call& call, const protocol::LedgerState& ledger,
                                Duration pin_lifetime) {
  const Epoch epoch = epoch_asked(call, ledger);
  coordinator_.pin(epoch, pin_lifetime);
  // These holders keep the epoch for this pin, even once their shards have moved.
  if (!ledger.holders(0).empty()) share_placement(ledger);
  return {epoch,
          ledger.at(epoch).proposal,
          manifests.of(ledger.manifest(epoch)),
          epoch + 1 >= ledger.epoch(),
          ledger.rounded_fields(epoch),
          tally.uncounted(ledger, epoch, study_info.layout.scenarios)};
}

Snapshot RouteContext::with_weights(Snapshot snapshot, const Call& call) const {
  snapshot.weights = study_info.weights();
  check_weights_digest(call, *snapshot.weights);
  return snapshot;
}

void RouteContext::keep_in_memory(const Snapshot& snapshot) {
  const Time now = coordinator_loop_.now();
  const bool has_just_asked = snapshot.epoch == kept_in_memory_ && now - kept_at_ < kBriefPin;
  if (!snapshot.recent || snapshot.epoch == 0 || has_just_asked ||
      keeping_.use_count() > kMostKeeping)
    return;
  kept_in_memory_ = snapshot.epoch;
  kept_at_ = now;
  Gatherer::Job job = {.epoch = snapshot.epoch,
                       .proposal = snapshot.proposal,
                       .done = [counted = keeping_](const std::optional<http::Error>&) {}};
  for (ShardId shard = 0; shard < study_info.layout.shards(); ++shard)
    job.parts.push_back({.shard = shard});
  loop_.after({}, [this, job = std::move(job)] { gatherer_.start(job); });
}

void RouteContext::answer_query(const CallPtr& call, MakeQuery make) {
  read(call, [=, this](const protocol::LedgerState& ledger) {
    const Snapshot taken = snapshot(*call, ledger, kBriefPin);
    share_placement(ledger);
    loop_.after({}, [=, this] { call->run_or_fail([&] { gather(call, make, taken); }); });
  });
}

void RouteContext::gather(const CallPtr& call, MakeQuery make, Snapshot snapshot) {
  const auto receive = [call](const http::Response& response) {
    if (response.status != 410 || call->text("epoch")) return call->reply(response);
    call->fail({503, "the newest epoch was let go while it was being read. Ask again."});
  };
  const auto ask_again = [=, this] {
    if (loop_.now() - call->arrived < kLongestWait)
      return after({}, call, [=, this] { answer_query(call, make); });
    call->fail({503, "too many answers are being gathered or sent. Ask again, or for less."});
  };
  std::unique_ptr<Query> query = make(study_info, *call);
  snapshot = with_weights(std::move(snapshot), *call);
  std::string question = question_of(call->request) + snapshot.weights->digest + query->premises();
  if (call->text("box")) {  // which means other cells once the grid has been corrected
    for (const auto now = study_info.latest(); const study::PlaceSpec& place : now->places) {
      question += Json(place.mesh.value_or(study::MeshSpec()).value_shape()).dump();
    }
  }
  answer_cache_.get(question, std::move(snapshot), std::move(query), receive, ask_again);
}

void RouteContext::offload(const CallPtr& call, Task step) {
  loop_.after({}, [this, call, step = std::move(step)]() mutable {
    loop_.offload(
        Lane::kCompute, [call, step = std::move(step)] { call->run_or_fail(step); }, [] {});
  });
}

void RouteContext::after(Duration delay, const CallPtr& call, Task step) {
  coordinator_loop_.after(delay, lifetime_.guard([call, step] { call->run_or_fail(step); }));
}

std::shared_ptr<const Placement> RouteContext::share_placement(
    const protocol::LedgerState& ledger) {
  if (placement_ && placement_->version == ledger.placement_version()) return placement_;
  auto placement =
      std::make_shared<Placement>(Placement{.version = ledger.placement_version(), .term = term_});
  for (ShardId shard = 0; shard < study_info.layout.shards(); ++shard) {
    if (ledger.holders(shard).empty()) throw http::Error(503, "the study has no ranks yet.");
    std::vector<Address>& addresses = placement->holders.emplace_back();
    for (const RankName& rank : ledger.holders(shard)) {
      addresses.push_back(ledger.members().at(rank).card.address);
    }
  }
  for (const auto& [name, member] : ledger.members()) {
    if (!ledger.retired(name)) placement->ranks[name] = member.card.address;
  }
  loop_.after({}, [this, placement] { gatherer_.learn(placement); });
  return placement_ = placement;
}

void RouteContext::note_unreadable(const std::vector<Address>& holders, Time since) {
  coordinator_loop_.after(
      {}, lifetime_.guard([=, this] { coordinator_.note_unreadable(holders, since); }));
}

void RouteContext::note_failed_relay(const std::string& leader) {
  coordinator_loop_.after({}, lifetime_.guard([this, leader] {
    relay_failed_to_ = leader;
    relay_failed_at_ = coordinator_loop_.now();
  }));
}

bool RouteContext::relay_has_failed(const std::string& leader) const {
  return leader == relay_failed_to_ &&
         coordinator_loop_.now() - relay_failed_at_ < kRelayRemembered;
}

void RouteContext::refresh_placement() {
  coordinator_loop_.after({}, lifetime_.guard([this] {
    coordinator_.read(lifetime_.guard([this](const protocol::LedgerState* ledger) {
      if (ledger) share_placement(*ledger);
    }));
  }));
}

}  // namespace quorra::api
