#include "http/api_client.h"

#include <fmt/core.h>
#include <httplib.h>

#include <algorithm>
#include <thread>

#include "http/tokens.h"

namespace quorra {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// A coordinator says who leads at once, so one that does not is frozen or cut off.
constexpr auto kGreetingTimeout = 2s;
// Longer than a leader holds back an answer, unless it is gathering one from the ranks.
constexpr auto kAnswerTimeout = 15s;

bool gathers_from_ranks(std::string_view target) {
  return target.starts_with("/v1/maps") || target.starts_with("/v1/accuracy");
}

std::string body_of(httplib::Result result, const std::string& url) {
  if (!result) {
    throw ApiError(0, fmt::format("the coordinator at {} did not answer ({} error)", url,
                                  httplib::to_string(result.error())));
  }
  if (result->status == 200) return std::move(result->body);
  const auto error = nlohmann::json::parse(result->body, nullptr, false);
  throw ApiError(result->status, error.contains("error")
                                     ? error["error"].get<std::string>()
                                     : fmt::format("{} answered {}", url, result->status));
}

// Returns a connection that carries a session token, and whether its coordinator leads.
std::pair<std::unique_ptr<httplib::Client>, bool> greet(const ApiAccess& access,
                                                        const std::string& url) {
  auto connection = std::make_unique<httplib::Client>(url);
  connection->set_keep_alive(true);
  connection->set_tcp_nodelay(true);
  connection->set_url_encode(false);
  connection->set_connection_timeout(kGreetingTimeout);
  connection->set_read_timeout(kGreetingTimeout);
  if (url.starts_with("https")) connection->set_ca_cert_path(access.authority_file);

  httplib::Result challenge = connection->Get("/v1/leader");
  if (!challenge) body_of(std::move(challenge), url);
  connection->set_bearer_token_auth(
      session_token(access.secret, url, challenge->get_header_value(kInstanceHeader)));
  const auto opinion =
      nlohmann::json::parse(body_of(connection->Get("/v1/leader"), url), nullptr, false);
  return {std::move(connection), opinion.contains("leading") && opinion["leading"] == true};
}

}  // namespace

ApiClient::ApiClient(ApiAccess access, std::chrono::milliseconds patience)
    : access_(std::move(access)), patience_(patience) {}

ApiClient::~ApiClient() = default;

nlohmann::json ApiClient::get(const std::string& target) {
  return nlohmann::json::parse(call(target, nullptr));
}

nlohmann::json ApiClient::post(const std::string& target, const nlohmann::json& body) {
  return nlohmann::json::parse(call(target, &body));
}

std::string ApiClient::get_bytes(const std::string& target) { return call(target, nullptr); }

std::string ApiClient::call(const std::string& target, const nlohmann::json* body) {
  Clock::time_point deadline = Clock::now() + patience_;
  for (std::chrono::milliseconds pause = 20ms;; pause = std::min(2 * pause, 500ms)) {
    const bool fresh = !leads_;
    const Clock::time_point asked = Clock::now();
    try {
      return call_once(target, body);
    } catch (const ApiError& error) {
      if (!error.temporary()) throw;
      // Either it has frozen, which greeting it will show, or asking again joins its work.
      if (leads_ && error.status == 0 && gathers_from_ranks(target) &&
          Clock::now() - asked >= kAnswerTimeout) {
        deadline = Clock::now() + patience_;
      }
      leads_ = false;
      if (!fresh && error.status == 0) continue;  // the leader that we knew has gone
      if (Clock::now() + pause > deadline) throw;
    }
    std::this_thread::sleep_for(pause);
  }
}

std::string ApiClient::call_once(const std::string& target, const nlohmann::json* body) {
  if (!leads_) find_leader();
  connection_->set_read_timeout(kAnswerTimeout);
  // Reasons quote solvers' output, which need not be UTF-8.
  constexpr auto kReplace = nlohmann::json::error_handler_t::replace;
  httplib::Result result =
      body ? connection_->Post(target, body->dump(-1, ' ', false, kReplace), "application/json")
           : connection_->Get(target);
  if (result && result->status == 401) throw ApiError(0, url_ + " is no longer the same process");
  return body_of(std::move(result), url_);
}

// Settles for a standby if nobody leads, since that can at least say why.
void ApiClient::find_leader() {
  connection_.reset();
  std::vector<std::string> urls = access_.urls();
  std::ranges::stable_partition(urls, [this](const std::string& url) { return url != url_; });
  std::string trouble = "no coordinator of this study is running";
  for (const std::string& url : urls) {
    try {
      std::tie(connection_, leads_) = greet(access_, url);
      url_ = url;
      if (leads_) return;
    } catch (const ApiError& error) {
      trouble = error.what();
    }
  }
  if (!connection_) throw ApiError(0, trouble);
}

}  // namespace quorra
