#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "coordinator/coordinator.h"
#include "platform/base/errors.h"
#include "platform/http/message.h"

namespace quorra::api {

using Json = nlohmann::json;

// One request, until it is answered. Any thread may use it. If it is let go unanswered, as when the
// process stops, the answer is 503. Getters throw http::Error.
class Call {
 public:
  Call(http::Request request, http::Reply reply)
      : request(std::move(request)), reply_(std::move(reply)) {}
  Call(const Call&) = delete;
  ~Call() { fail({503, "this coordinator is stopping. Ask again."}); }

  void reply(http::Response response) const { reply_(std::move(response)); }
  void reply(const Json& body) const { reply_(http::json_response(body)); }
  void fail(const http::Error& error) const { reply_(error.response()); }
  // Runs `step`, and answers with whatever it throws.
  void run_or_fail(const Task& step) const;

  std::optional<std::string> text(const std::string& name) const;
  std::optional<uint64_t> number(const std::string& name, uint64_t most) const;
  bool flag(const std::string& name, bool otherwise) const;
  // The body, which must be an object with no members but these.
  Json body(const std::vector<std::string>& members) const;

  const http::Request request;
  const Time arrived = std::chrono::steady_clock::now();
  std::string argument;        // the last part of a path like /v1/maps/FIELD
  coordinator::Health health;  // when the request arrived

 private:
  http::Reply reply_;
};
using CallPtr = std::shared_ptr<const Call>;

// These throw a 400 that names `what` or the member.
uint64_t parse_whole(std::string_view text, std::string_view what, uint64_t most);
double parse_real(std::string_view text, std::string_view what);
size_t parse_choice(std::string_view text, std::string_view what,
                    const std::vector<std::string>& choices);
void check_members(const Json& object, const std::vector<std::string>& members);
uint32_t whole_member(const Json& object, const std::string& name, uint32_t least = 0);

}  // namespace quorra::api
