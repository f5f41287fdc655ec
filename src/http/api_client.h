// The client of docs/http-api.md that Quorra's own commands use.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <stdexcept>
#include <string>
#include <vector>

namespace httplib {
class Client;
}

namespace quorra {

// How to reach one study's coordinators.
struct ApiAccess {
  // Their URLs as last known. Asked again after each failure, since they may move.
  std::function<std::vector<std::string>()> urls;
  std::string secret;
  std::string authority_file;  // the PEM certificate to trust, for https
};

// `status` is the HTTP status, or 0 if no coordinator answered.
class ApiError : public std::runtime_error {
 public:
  ApiError(int status, const std::string& message) : std::runtime_error(message), status(status) {}
  bool temporary() const { return status == 0 || status == 503; }

  int status;
};

// Finds the leader, and follows it when it changes. Calls block. Not thread-safe.
//
// A call that meets a temporary error is repeated until `patience` has passed, and then throws it.
// Any other ApiError is thrown at once. Targets are like "/v1/runs?state=failed".
class ApiClient {
 public:
  explicit ApiClient(ApiAccess access,
                     std::chrono::milliseconds patience = std::chrono::seconds(30));
  ~ApiClient();

  nlohmann::json get(const std::string& target);
  nlohmann::json post(const std::string& target, const nlohmann::json& body);
  // For maps and meshes.
  std::string get_bytes(const std::string& target);

  // The coordinator that answered last.
  const std::string& url() const { return url_; }

 private:
  std::string call(const std::string& target, const nlohmann::json* body);
  std::string call_once(const std::string& target, const nlohmann::json* body);
  void find_leader();

  ApiAccess access_;
  std::chrono::milliseconds patience_;
  std::string url_;
  std::unique_ptr<httplib::Client> connection_;
  bool leads_ = false;
};

}  // namespace quorra
