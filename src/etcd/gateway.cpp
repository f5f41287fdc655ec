#include "etcd/gateway.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace quorra {
namespace {

constexpr Duration kTryFor = 3s;
constexpr Duration kPause = 25ms;
// A repeatable call leaves a silent member sooner, so that a lease can be renewed through another.
constexpr Duration kFirstTryLimit = 1s;
constexpr Duration kTryLimit = 3s;
constexpr size_t kMostIdle = 4;

TlsClientContext tls_for(const EtcdOptions& options) {
  if (const auto& external = options.external) {
    return {external->ca_file, external->certificate_file, external->key_file};
  }
  return TlsClientContext(issue_certificate(options.credentials, kEtcdPurpose, {}));
}

bool mentions(const std::string& message, std::string_view words) {
  return message.find(words) != std::string::npos;
}

}  // namespace

Gateway::Gateway(OsLoop& loop, EtcdOptions options)
    : loop_(loop), options_(std::move(options)), tls_(tls_for(options_)) {}

void Gateway::start(Request request, std::function<void(const Json*)> done) {
  const auto call = calls_.emplace(calls_.end());
  call->last_start = loop_.now() + (request.probe ? 0s : kTryFor);
  call->request = std::move(request);
  call->done = std::move(done);
  loop_.after({}, call->this_try.emplace().guard([this, call] { try_once(call); }));
}

void Gateway::try_once(CallRef call) {
  call->connection = take_connection();
  if (!call->connection) return retry_later(call, "no member's address is known");

  const bool early = call->last_start - loop_.now() > kTryFor - kFirstTryLimit;
  loop_.after(call->request.repeatable && early ? kFirstTryLimit : kTryLimit,
              call->this_try.emplace().guard(
                  [this, call] { fail_over(call, call->connection->has_sent(), "no answer"); }));
  const auto done = [this, call](std::optional<HttpResponse> response, const std::string& problem) {
    response ? on_response(call, *response)
             : fail_over(call, call->connection->has_sent(), problem);
  };
  // With this, a member that has no leader refuses at once, instead of holding the request.
  std::string headers = "Grpc-Metadata-Hasleader: true\r\n";
  if (!token_.empty()) headers += "Authorization: " + token_ + "\r\n";
  call->logging_in = token_.empty() && options_.external && !options_.external->user.empty();
  if (call->logging_in) {
    const Json login{{"name", options_.external->user}, {"password", options_.external->password}};
    return call->connection->post("/v3/auth/authenticate", headers, login.dump(), done);
  }
  call->connection->post("/v3/" + call->request.method, headers, call->request.body.dump(), done);
}

void Gateway::on_response(CallRef call, const HttpResponse& response) {
  Json reply;
  std::string error;
  try {
    reply = parse_reply(response.body);
    // A streaming method, such as a lease's renewal, wraps its error in an object.
    const Json& wrapped = field(reply, "error");
    error = text_field(wrapped.is_object() ? wrapped : reply, "message");
    if (call->logging_in) token_ = text_field(reply, "token");
  } catch (const CorruptData& corrupt) {
    return fail_over(call, true, fmt::format("HTTP {}: {}", response.status, corrupt.what()));
  }
  if (response.status != 200 || !error.empty()) return on_refusal(call, response.status, error);
  if (idle_.size() < kMostIdle) idle_.push_back(std::move(call->connection));
  call->logging_in ? retry_later(call, "logging in took too long") : finish(call, &reply);
}

void Gateway::on_refusal(CallRef call, int status, const std::string& message) {
  if (mentions(message, "invalid auth token") || mentions(message, "auth store is old")) {
    token_.clear();
    return retry_later(call, message);
  }
  // Every member would say the same of a bad request, a lapsed lease or a wrong password.
  if (status == 400 || status == 403 || status == 404) return give_up(call, message);
  fail_over(call, !mentions(message, "no leader"), message);
}

void Gateway::fail_over(CallRef call, bool may_have_acted, const std::string& problem) {
  const std::string url = call->connection->url();
  if (url == endpoint_) endpoint_failed_ = true;
  if (may_have_acted && !call->request.repeatable && !call->logging_in) {
    return give_up(call, url + ": " + problem);
  }
  retry_later(call, url + ": " + problem);
}

void Gateway::retry_later(CallRef call, const std::string& problem) {
  if (loop_.now() >= call->last_start) return give_up(call, problem);
  call->connection.reset();
  loop_.after(kPause, call->this_try.emplace().guard([this, call] { try_once(call); }));
}

void Gateway::give_up(CallRef call, const std::string& problem) {
  if (!call->request.probe && std::exchange(logged_problem_, problem) != problem) {
    spdlog::warn("etcd did not serve {}: {}", call->request.method, problem);
  }
  finish(call, nullptr);
}

void Gateway::finish(CallRef call, const Json* reply) {
  if (reply) logged_problem_.clear();
  const auto done = std::move(call->done);
  calls_.erase(call);
  done(reply);
}

std::unique_ptr<HttpConnection> Gateway::take_connection() {
  if (endpoint_failed_) {
    std::vector<std::string> endpoints = options_.endpoints();
    std::erase(endpoints, "");
    if (endpoints.empty()) return nullptr;
    std::ranges::sort(endpoints);
    const auto next = std::ranges::upper_bound(endpoints, endpoint_);
    endpoint_ = next == endpoints.end() ? endpoints.front() : *next;
    endpoint_failed_ = false;
  }
  for (; !idle_.empty(); idle_.pop_back()) {
    if (idle_.back()->url() != endpoint_ || !idle_.back()->reusable()) continue;
    auto connection = std::move(idle_.back());
    idle_.pop_back();
    return connection;
  }
  return std::make_unique<HttpConnection>(loop_, endpoint_, tls_);
}

}  // namespace quorra
