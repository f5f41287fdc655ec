#include "launcher/servers.h"

#include <algorithm>

#include "platform/http/message.h"

namespace quorra::launcher {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr std::ptrdiff_t kMostItemsInARequest = 500;

std::vector<protocol::Attempt> attempts_in(const json& list) {
  static const std::map<std::string, protocol::Attempt::State> kStates = {
      {"claimed", protocol::Attempt::State::kClaimed},
      {"live", protocol::Attempt::State::kLive},
      {"committed", protocol::Attempt::State::kCommitted},
      {"fenced", protocol::Attempt::State::kFenced}};
  std::vector<protocol::Attempt> attempts;
  for (const json& item : list) {
    attempts.push_back({.run = item.at("run"),
                        .number = item.at("attempt"),
                        .owner = item.value("owner", ""),
                        .state = kStates.at(item.at("state")),
                        .reason = item.value("reason", ""),
                        .counts = item.value("counts", false),
                        .final = item.value("final", false),
                        .doubtful = item.value("doubtful", false)});
  }
  return attempts;
}

class HttpServers : public Servers {
 public:
  HttpServers(ApiCall call, std::string_view owner)
      : call_(std::move(call)),
        as_owner_(owner.empty() ? "" : "&owner=" + http::percent_encoded(owner)) {}

  AttemptNews follow(uint64_t cursor) override {
    const json answer = call_("/v1/attempts?cursor=" + std::to_string(cursor) + as_owner_, nullptr);
    const json& settings = answer.at("settings");
    std::set<RunId> kept_waiting;
    std::map<RunId, double> renewed_s_ago;
    for (const json& attempt : answer.at("open")) {
      if (attempt.contains("kept_waiting")) kept_waiting.insert(attempt.at("run").get<RunId>());
      if (attempt.contains("renewed_s_ago"))
        renewed_s_ago[attempt.at("run")] = attempt.at("renewed_s_ago");
    }
    return {.cursor = answer.at("cursor"),
            .ended = attempts_in(answer.at("ended")),
            .open = attempts_in(answer.at("open")),
            .settings = {.run_count = settings.at("run_count"),
                         .concurrency = settings.at("concurrency"),
                         .max_attempts = settings.at("max_attempts"),
                         .paused = settings.at("paused")},
            .waiting = answer.at("runs").at("waiting"),
            .commit_capacity = answer.at("commit_capacity"),
            .kept_waiting = std::move(kept_waiting),
            .renewed_s_ago = std::move(renewed_s_ago)};
  }

  std::vector<protocol::Attempt> claim(const std::vector<protocol::Claim>& claims) override {
    json list;
    for (const protocol::Claim& claim : claims) {
      list.push_back({{"run", claim.run}, {"attempt", claim.attempt}, {"owner", claim.owner}});
    }
    std::vector<protocol::Attempt> granted;
    for (const json& answer : post_in_parts("/v1/claims", "claims", list)) {
      std::ranges::move(attempts_in(answer.at("granted")), std::back_inserter(granted));
    }
    std::map<RunId, uint32_t> asked;
    for (const protocol::Claim& claim : claims) asked[claim.run] = claim.attempt;
    for (const protocol::Attempt& attempt : granted) {
      if (std::exchange(asked[attempt.run], 0) == attempt.number && attempt.open()) continue;
      throw api::ApiError::bad_answer("/v1/claims", "it grants an attempt that was not claimed");
    }
    return granted;
  }

  void fence(const std::vector<protocol::Fence>& fences) override {
    json list;
    for (const protocol::Fence& fence : fences) {
      list.push_back({{"run", fence.run},
                      {"attempt", fence.attempt},
                      {"reason", fence.reason},
                      {"counts", fence.counts},
                      {"doubtful", fence.doubtful}});
    }
    post_in_parts("/v1/fences", "fences", list);
  }

  void reset_failures(const std::vector<RunId>& runs) override {
    post_in_parts("/v1/retries", "runs", runs);
  }

  ToleranceVerdict judge() override {
    const json answer = call_("/v1/tolerances", nullptr);
    return {answer.at("runs"), answer.at("met"), answer.at("verdict")};
  }

  void extend(uint32_t run_count) override { call_("/v1/settings", {{"run_count", run_count}}); }

 private:
  std::vector<json> post_in_parts(const std::string& target, const std::string& key,
                                  const json& list) {
    std::vector<json> answers;
    for (auto first = list.begin(); first != list.end();) {
      const auto end = first + std::min(kMostItemsInARequest, list.end() - first);
      answers.push_back(call_(target, {{key, std::vector<json>(first, end)}}));
      first = end;
    }
    return answers;
  }

  ApiCall call_;
  const std::string as_owner_;
};

}  // namespace

std::unique_ptr<Servers> servers_through(ApiCall call, std::string_view owner) {
  return std::make_unique<HttpServers>(std::move(call), owner);
}

}  // namespace quorra::launcher
