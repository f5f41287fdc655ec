#include "launcher/servers.h"

#include <algorithm>
#include <future>
#include <thread>

namespace quorra {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr auto kPatienceInAHurry = 2s;
constexpr std::ptrdiff_t kMostItemsInARequest = 500;

std::vector<Attempt> attempts_in(const json& list) {
  static const std::map<std::string, Attempt::State> kStates = {
      {"claimed", Attempt::State::kClaimed},
      {"live", Attempt::State::kLive},
      {"committed", Attempt::State::kCommitted},
      {"fenced", Attempt::State::kFenced}};
  std::vector<Attempt> attempts;
  for (const json& item : list) {
    attempts.push_back({.run = item.at("run"),
                        .number = item.at("attempt"),
                        .owner = item.value("owner", ""),
                        .state = kStates.at(item.at("state")),
                        .reason = item.value("reason", ""),
                        .counts = item.value("counts", false)});
  }
  return attempts;
}

class HttpServers : public Servers {
 public:
  HttpServers(ApiAccess access, std::function<bool()> hurry)
      : access_(std::move(access)), hurry_(std::move(hurry)) {}

  AttemptNews follow(uint64_t cursor) override {
    const json answer = call("/v1/attempts?cursor=" + std::to_string(cursor));
    const json& settings = answer.at("settings");
    return {.cursor = answer.at("cursor"),
            .ended = attempts_in(answer.at("ended")),
            .open = attempts_in(answer.at("open")),
            .settings = {.run_count = settings.at("run_count"),
                         .concurrency = settings.at("concurrency"),
                         .max_attempts = settings.at("max_attempts"),
                         .paused = settings.at("paused")},
            .waiting = answer.at("runs").at("waiting"),
            .commit_capacity = answer.at("commit_capacity")};
  }

  std::vector<Attempt> claim(const std::vector<Claim>& claims) override {
    json list;
    for (const Claim& claim : claims) {
      list.push_back({{"run", claim.run}, {"attempt", claim.attempt}, {"owner", claim.owner}});
    }
    std::vector<Attempt> granted;
    for (const json& answer : post_in_parts("/v1/claims", "claims", list)) {
      std::ranges::move(attempts_in(answer.at("granted")), std::back_inserter(granted));
    }
    return granted;
  }

  void fence(const std::vector<Fence>& fences) override {
    json list;
    for (const Fence& fence : fences) {
      list.push_back({{"run", fence.run},
                      {"attempt", fence.attempt},
                      {"reason", fence.reason},
                      {"counts", fence.counts}});
    }
    post_in_parts("/v1/fences", "fences", list);
  }

  void pardon(const std::vector<RunId>& runs) override {
    post_in_parts("/v1/retries", "runs", runs);
  }

 private:
  std::vector<json> post_in_parts(const std::string& target, const std::string& key,
                                  const json& list) {
    std::vector<json> answers;
    for (auto first = list.begin(); first != list.end();) {
      const auto end = first + std::min(kMostItemsInARequest, list.end() - first);
      answers.push_back(call(target, {{key, std::vector<json>(first, end)}}));
      first = end;
    }
    return answers;
  }

  // A GET if there is no body. It runs on a thread of its own only so that it can be abandoned.
  json call(const std::string& target, const json& body = nullptr) {
    if (!client_) client_ = std::make_shared<ApiClient>(access_, 0ms);
    std::packaged_task<json()> request([client = client_, target, body] {
      return body.is_null() ? client->get(target) : client->post(target, body);
    });
    std::future<json> answer = request.get_future();
    std::thread(std::move(request)).detach();
    while (answer.wait_for(kPatienceInAHurry) == std::future_status::timeout) {
      if (!hurry_()) continue;
      client_.reset();
      throw ApiError(0, "the servers did not answer in time");
    }
    return answer.get();
  }

  ApiAccess access_;
  std::function<bool()> hurry_;
  std::shared_ptr<ApiClient> client_;
};

}  // namespace

std::unique_ptr<Servers> servers_over_http(ApiAccess access, std::function<bool()> hurry) {
  return std::make_unique<HttpServers>(std::move(access), std::move(hurry));
}

}  // namespace quorra
