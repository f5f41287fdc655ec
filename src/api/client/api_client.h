// The client of docs/reference/http-api.md that Quorra's own commands use.
#pragma once

#include <chrono>
#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "platform/curl/transfer.h"

namespace quorra::api {

// How to reach one study's coordinators.
struct ApiAccess {
  // Their URLs as last known. Asked again after each failure, since they may move.
  std::function<std::vector<std::string>()> urls;
  std::string secret;
  std::string authority;  // in PEM: the only certificate to trust
  std::function<void(const std::string& url)> note_leader = [](const std::string&) {};
};

// `status` is the HTTP status, or 0 if no coordinator answered, or kBadAnswer.
class ApiError : public std::runtime_error {
 public:
  static constexpr int kBadAnswer = 502;

  ApiError(int status, const std::string& message) : std::runtime_error(message), status(status) {}
  // For an answer that is malformed, or cannot be true. `fault` is like "it has no 'run'".
  static ApiError bad_answer(std::string_view target, std::string_view fault);
  bool temporary() const { return status == 0 || status == kBadAnswer || status == 503; }

  int status;
};

// Finds the leader, and follows it when it changes. It sends its latest bookmark, so it is never
// answered by a leader that lacks what it has already seen. Calls block. Not thread-safe.
//
// Every connection is TLS, whatever the URL says, and nothing is sent on it until the other end has
// shown a certificate from the study's authority. JSON answers have passed read_answer().
//
// A call that meets a temporary error is repeated until `timeout` has passed, and then throws it.
// Any other ApiError is thrown at once. Targets are like "/v1/runs?state=failed".
class ApiClient {
 public:
  // While `hurry` says so, a call gives up after about two seconds, even in the middle of a try.
  explicit ApiClient(ApiAccess access, std::chrono::milliseconds timeout = std::chrono::seconds(30),
                     std::function<bool()> hurry = nullptr);

  nlohmann::json get(const std::string& target);
  nlohmann::json post(const std::string& target, const nlohmann::json& body);
  // For maps and meshes.
  std::string get_bytes(const std::string& target);

  // Takes on a bookmark that another client has seen.
  void note_bookmark(const std::string& bookmark) { bookmark_ = std::max(bookmark_, bookmark); }
  const std::string& bookmark() const { return bookmark_; }

  // The coordinator that answered last.
  const std::string& url() const { return url_; }

 private:
  using Clock = std::chrono::steady_clock;

  std::string call(const std::string& target, const nlohmann::json* body);
  std::string ask(curl::Transfer& transfer, const std::string& url, const std::string& target,
                  const nlohmann::json* body, const curl::Transfer::GiveUp& give_up);
  nlohmann::json greet(curl::Transfer& transfer, const std::string& url,
                       const std::string& query = "");
  // Whether a coordinator leads that did not when the present request was sent.
  bool has_new_leader();
  nlohmann::json read(const std::string& target, const std::string& body);
  bool out_of_time() const;
  void find_leader();
  void complain();

  ApiAccess access_;
  std::chrono::milliseconds timeout_;
  std::function<bool()> hurry_;
  curl::Transfer transfer_;
  curl::Transfer lookout_;  // for greetings while transfer_ waits
  Clock::time_point call_began_;
  std::string url_;
  std::string bookmark_;  // the latest
  bool leads_ = false;
  std::string missed_leader_;  // the one that the standby at url_ names, if it does not answer
  std::optional<Clock::time_point> turned_away_since_;  // for want of that one
};

}  // namespace quorra::api
