#include "platform/etcd/client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "platform/os/certificates.h"

namespace quorra::inline platform {
namespace {

constexpr Duration kTryFor = 3s;
constexpr Duration kPause = 25ms;
// A repeatable call then goes to the next member as well. The first may be gone, or may have passed
// it on to a leader that is gone; but if etcd is only slow, the first try will be answered first.
constexpr Duration kHedgeAfter = 400ms;
constexpr Duration kTryLimit = 3s;

std::string read_pem(const std::string& file) {
  if (file.empty()) return "";
  std::ostringstream text;
  text << std::ifstream(file).rdbuf();
  if (text.view().find("-----BEGIN ") != std::string_view::npos) return text.str();
  throw UserError(fmt::format(
      "cannot use {} for TLS.\n  No connection can be made without it.\n  Check that it is a "
      "readable PEM file.",
      file));
}

curl::Tls tls_for(const EtcdOptions& options) {
  if (const auto& external = options.external) {
    return {read_pem(external->ca_file), read_pem(external->certificate_file),
            read_pem(external->key_file)};
  }
  const Certificate own = issue_certificate(options.credentials, kEtcdPurpose, {});
  return {own.authority, own.certificate, own.private_key};
}

// The endpoint less any path.
std::string origin_of(const std::string& endpoint) {
  const size_t scheme_end = endpoint.find("://");
  return endpoint.substr(0, endpoint.find('/', scheme_end == endpoint.npos ? 0 : scheme_end + 3));
}

bool mentions(const std::string& message, std::string_view words) {
  return message.find(words) != std::string::npos;
}

}  // namespace

EtcdClient::EtcdClient(OsLoop& loop, EtcdOptions options)
    : loop_(loop), options_(std::move(options)), client_(loop, tls_for(options_)) {}

void EtcdClient::start(Request request, std::function<void(const Json*)> done) {
  const auto call = calls_.emplace(calls_.end());
  call->last_start = loop_.now() + (request.once ? 0s : kTryFor);
  call->request = std::move(request);
  call->done = std::move(done);
  call->next_try.emplace(loop_, 0s, [this, call] { try_once(call); });
}

void EtcdClient::try_once(CallRef call) {
  const auto attempt = call->tries.emplace(call->tries.end());
  attempt->endpoint = choose_endpoint();
  if (attempt->endpoint.empty()) return retry_later(call, attempt, "no member's address is known");

  attempt->limit.emplace(loop_, kTryLimit, [this, call, attempt] {
    // A token names a place in etcd's log, for which a restored etcd would wait in silence.
    token_.clear();
    fail_over(call, attempt, attempt->http->has_sent(), "no answer");
  });
  if (call->request.repeatable && loop_.now() + kHedgeAfter < call->last_start) {
    call->next_try.emplace(loop_, kHedgeAfter, [this, call, url = attempt->endpoint] {
      if (url == endpoint_) endpoint_failed_ = true;
      try_once(call);
    });
  }
  // With the second header, a member that has no leader refuses at once, instead of holding on.
  curl::Request request = {
      .url = origin_of(attempt->endpoint) + "/v3/",
      .headers = {"Content-Type: application/json", "Grpc-Metadata-Hasleader: true"}};
  if (!token_.empty()) request.headers.push_back("Authorization: " + token_);
  attempt->logging_in = token_.empty() && options_.external && !options_.external->user.empty();
  if (attempt->logging_in) {
    request.url += "auth/authenticate";
    request.body =
        Json{{"name", options_.external->user}, {"password", options_.external->password}}.dump();
  } else {
    request.url += call->request.method;
    request.body = call->request.body.dump();
  }
  attempt->http.emplace(
      client_, std::move(request), [this, call, attempt](const curl::Response& response) {
        response.status != 0
            ? on_response(call, attempt, response)
            : fail_over(call, attempt, attempt->http->has_sent(), response.problem);
      });
}

void EtcdClient::on_response(CallRef call, TryRef attempt, const curl::Response& response) {
  Json reply;
  std::string error;
  try {
    reply = parse_reply(response.body);
    // A streaming method, such as a lease's renewal, wraps its error in an object.
    const Json& wrapped = field(reply, "error");
    error = text_field(wrapped.is_object() ? wrapped : reply, "message");
    if (attempt->logging_in) token_ = text_field(reply, "token");
  } catch (const CorruptData& corrupt) {
    return fail_over(call, attempt, true,
                     fmt::format("HTTP {}: {}", response.status, corrupt.what()));
  }
  if (response.status != 200 || !error.empty())
    return on_refusal(call, attempt, response.status, error);
  endpoint_ = attempt->endpoint;
  endpoint_failed_ = false;
  attempt->logging_in ? retry_later(call, attempt, "logging in took too long")
                      : finish(call, &reply);
}

void EtcdClient::on_refusal(CallRef call, TryRef attempt, int status, const std::string& message) {
  if (mentions(message, "invalid auth token") || mentions(message, "auth store is old")) {
    token_.clear();
    return retry_later(call, attempt, message);
  }
  // Every member would say the same of a bad request, a lapsed lease or a wrong password.
  if (status == 400 || status == 403 || status == 404) return give_up(call, message);
  fail_over(call, attempt, !mentions(message, "no leader"), message);
}

void EtcdClient::fail_over(CallRef call, TryRef attempt, bool may_have_acted,
                           const std::string& problem) {
  const std::string url = attempt->endpoint;
  if (url == endpoint_) endpoint_failed_ = true;
  if (may_have_acted && !call->request.repeatable && !attempt->logging_in) {
    return give_up(call, url + ": " + problem);
  }
  retry_later(call, attempt, url + ": " + problem);
}

void EtcdClient::retry_later(CallRef call, TryRef attempt, const std::string& problem) {
  const bool too_late = loop_.now() >= call->last_start;
  if (too_late && call->tries.size() == 1) return give_up(call, problem);
  call->tries.erase(attempt);
  if (too_late) return;
  call->next_try.emplace(loop_, kPause, [this, call] { try_once(call); });
}

void EtcdClient::give_up(CallRef call, const std::string& problem) {
  if (!call->request.once && std::exchange(logged_problem_, problem) != problem) {
    spdlog::warn("etcd did not serve {}: {}", call->request.method, problem);
  }
  finish(call, nullptr);
}

void EtcdClient::finish(CallRef call, const Json* reply) {
  if (reply) logged_problem_.clear();
  const auto done = std::move(call->done);
  calls_.erase(call);
  done(reply);
}

std::string EtcdClient::choose_endpoint() {
  if (endpoint_failed_) {
    std::vector<std::string> endpoints = options_.endpoints();
    std::erase(endpoints, "");
    if (endpoints.empty()) return "";
    std::ranges::sort(endpoints);
    const auto next = std::ranges::upper_bound(endpoints, endpoint_);
    endpoint_ = next == endpoints.end() ? endpoints.front() : *next;
    endpoint_failed_ = false;
  }
  return endpoint_;
}

}  // namespace quorra::inline platform
