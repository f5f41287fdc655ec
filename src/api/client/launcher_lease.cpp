#include "api/client/launcher_lease.h"

#include <fmt/core.h>

#include <charconv>

namespace quorra::api {
namespace {

uint64_t ask_for_lease(ApiClient& api, const nlohmann::json& body) try {
  return api.post("/v1/leases", body).at("term");
} catch (const ApiError& error) {
  if (error.status != kSuperseded) throw;
  throw Superseded();
}

}  // namespace

std::string owner_of_term(uint64_t term) { return fmt::format("{} #{:016x}", kFirstOwner, term); }

std::optional<uint64_t> term_of_owner(std::string_view owner) {
  uint64_t term = 0;
  const std::string_view digits = owner.substr(owner.rfind('#') + 1);
  std::from_chars(digits.data(), digits.data() + digits.size(), term, 16);
  return owner == owner_of_term(term) ? std::optional(term) : std::nullopt;
}

Superseded::Superseded() : UserError("another host has taken over the launching.") {}

uint64_t take_lease(ApiClient& api, const LeaseRequest& request) {
  const char* const action = request.only_if_lapsed ? "inherit"
                             : request.resumes      ? "resume"
                                                    : "take";
  return ask_for_lease(api, {{"action", action}, {"term", request.known}});
}

void renew_lease(ApiClient& api, uint64_t term, bool is_sure) {
  ask_for_lease(api, {{"action", is_sure ? "confirm" : "renew"}, {"term", term}});
}

std::chrono::seconds silence_of_launcher(ApiClient& api) {
  return std::chrono::seconds(api.get("/v1/launcher").at("silent_s").get<uint32_t>());
}

}  // namespace quorra::api
