#include "launcher/lease.h"

#include <thread>

#include "api/client/access.h"

namespace quorra::launcher {

Lease::Lease(const study::StudyDirectory& directory, const Site& site,
             const std::atomic<bool>& stop)
    : directory_(directory), term_(site.term), successor_(site.successor), stop_(stop) {}

nlohmann::json Lease::call(api::ApiClient& api, const std::string& target,
                           const nlohmann::json& body) try {
  renew(api, api::kLeaseRenewal);
  return body.is_null() ? api.get(target) : api.post(target, body);
} catch (const api::ApiError& error) {
  if (error.status == api::kSuperseded && target == "/v1/claims") throw api::Superseded();
  throw;
}

void Lease::confirm() {
  constexpr auto kSurelyHeld = api::kLeaseLapse / 2;
  while (term_ != 0 && !(renewed_ && Clock::now() - *renewed_ < kSurelyHeld)) {
    check();
    if (stop_) return;
    try {
      api::ApiClient api(api::api_access(directory_), {}, [this] { return stop_.load(); });
      renew(api, {});
    } catch (const api::ApiError& error) {
      if (!error.temporary()) throw;
      std::this_thread::sleep_for(std::chrono::milliseconds(200));
    }
  }
}

void Lease::check() const {
  if (successor_().has_value()) throw api::Superseded();
}

void Lease::renew(api::ApiClient& api, Clock::duration if_older_than) {
  const Clock::time_point now = Clock::now();
  if (term_ == 0 || stop_ || (renewed_ && now - *renewed_ < if_older_than)) return;
  api::renew_lease(api, term_);
  renewed_ = now;
}

}  // namespace quorra::launcher
