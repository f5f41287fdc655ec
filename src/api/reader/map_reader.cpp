#include "api/reader/map_reader.h"

#include <fmt/core.h>

#include "api/client/access.h"
#include "api/client/definition.h"
#include "api/service/bookmark.h"
#include "api/service/routes.h"
#include "api/service/weights.h"

namespace quorra::api {
namespace {

constexpr std::chrono::milliseconds kLeaderTimeout = 3s;
constexpr Duration kLookoutPeriod = 2s;
constexpr char kCutShort[] = "the reading was given up";

std::shared_ptr<const Placement> placement_in(const Json& answer, const study::Layout& layout) {
  auto placement = std::make_shared<Placement>(Placement{answer.at("placement_version")});
  for (const Json& holders : answer.at("holders")) {
    std::vector<Address>& addresses = placement->holders.emplace_back();
    for (const size_t rank : holders) addresses.push_back(answer.at("ranks").at(rank));
  }
  answer.at("addresses").get_to(placement->ranks);
  if (placement->holders.size() != layout.shards() ||
      std::ranges::any_of(placement->holders, &std::vector<Address>::empty)) {
    throw ApiError::bad_answer("/v1/holders", "it does not place every shard");
  }
  return placement;
}

}  // namespace

MapReader::MapReader(const study::StudyDirectory& directory, const StudyInfo& study_info,
                     std::function<bool()> hurry)
    : directory_(directory),
      study_info_(study_info),
      hurry_(std::move(hurry)),
      leader_(api_access(directory), kLeaderTimeout, hurry_),
      refresher_(api_access(directory), kLeaderTimeout, hurry_),
      network_(loop_, directory.credentials()),
      gatherer_(loop_, network_, [this] { refresh_placement(); }) {}

MapReader::~MapReader() { loop_.finish_work(); }

void MapReader::learn_of(Epoch epoch, const std::string& bookmark) {
  leader_.note_bookmark(bookmark);
  const Json answer = leader_.get(fmt::format("/v1/holders?epoch={}", epoch));
  gatherer_.learn(placement_in(answer, study_info_.layout));
  placement_version_ = answer.at("placement_version");
  snapshot_ = {.epoch = epoch,
               .proposal = answer.at("proposal"),
               .manifest = Manifest(answer.at("manifest").get<std::vector<RunId>>()),
               .rounded_fields = answer.at("rounded_fields"),
               .uncounted = {answer.at("uncounted_runs"), answer.at("uncounted_by_scenario")},
               .weights = weights_named(answer.value("weights_digest", study::Weights().digest))};
}

// The directory's may be older than the ledger's, or an edit that it has yet to take.
std::shared_ptr<const study::Weights> MapReader::weights_named(const std::string& digest) {
  const study::Weights& known = study_info_.study.weights;
  return std::make_shared<study::Weights>(
      known.digest == digest ? known : published_study(leader_, directory_).weights);
}

// Any placement will do, even a stale one, because a rank answers only from the state that is
// named.
void MapReader::refresh_placement() {
  if (std::exchange(refreshing_, true)) return;
  const auto placement = std::make_shared<std::shared_ptr<const Placement>>();
  const auto ask = [this, placement,
                    target = fmt::format("/v1/holders?epoch={}", snapshot_->epoch)] {
    try {
      *placement = placement_in(refresher_.get(target), study_info_.layout);
    } catch (const std::exception&) {
      return;  // the gatherer asks again while it is in trouble
    }
  };
  loop_.offload(Lane::kQuery, ask, [this, placement] {
    refreshing_ = false;
    if (*placement) gatherer_.learn(*placement);
  });
}

Buffer MapReader::get(const std::string& target) try {
  // The gatherer still has that call's job, whose query is gone.
  if (cut_short_) throw ApiError(0, kCutShort);
  http::Request request;
  http::parse_target(target, request);
  Call call(std::move(request), [](const http::Response&) {});
  const std::optional<uint64_t> epoch = call.number("epoch", UINT32_MAX);
  const std::string& path = call.request.path;
  const std::string route = path.substr(0, path.rfind('/') + 1);
  const auto make_query = route == "/v1/maps/"     ? map_query
                          : route == "/v1/values/" ? values_query
                          : path == "/v1/accuracy" ? accuracy_query
                                                   : nullptr;
  if (!make_query || !epoch) {
    throw http::Error(
        400, "only maps, values and accuracy at a named epoch can be read from the ranks.");
  }
  call.argument = path.substr(route.size());
  if (!snapshot_ || snapshot_->epoch != *epoch) {
    learn_of(*epoch, call.text(kBookmarkParameter).value_or(""));
  }

  check_weights_digest(call, *snapshot_->weights);
  const std::unique_ptr<Query> query = make_query(study_info_, call);
  std::optional<http::Error> failure;
  gatherer_.start({.epoch = snapshot_->epoch,
                   .proposal = snapshot_->proposal,
                   .parts = query->plan(*snapshot_),
                   .take = std::bind_front(&Query::take, query.get()),
                   .done = [&](std::optional<http::Error> error) {
                     failure = std::move(error);
                     loop_.stop();
                   }});
  const Ticker lookout(loop_, kLookoutPeriod, [this] {
    if (!hurry_ || !hurry_()) return;
    cut_short_ = true;
    loop_.stop();
  });
  loop_.run();
  if (cut_short_) throw ApiError(0, kCutShort);
  // A former holder may have it still, at an address that this reader has not heard of.
  if (failure && failure->status == 410) {
    const uint64_t known = placement_version_;
    learn_of(*epoch, "");
    if (placement_version_ > known) return get(target);
  }
  if (failure) throw ApiError(failure->status, failure->what());
  return query->finish();
} catch (const http::Error& error) {
  throw ApiError(error.status, error.what());
} catch (const Json::exception& error) {
  throw ApiError::bad_answer("/v1/holders", error.what());
}

}  // namespace quorra::api
