// Launching runs, and writing the final maps, is a role that one host at a time leases from the
// leader. Each holder has a *term*, which is greater than any before it. The leader refuses the
// claims and renewals of earlier terms, so safety rests on no clock. See journal/launcher-lease.md.
#pragma once

#include <optional>

#include "api/client/api_client.h"
#include "platform/base/errors.h"

namespace quorra::api {

constexpr int kSuperseded = 409;
constexpr std::chrono::seconds kLeaseRenewal{2};
// Another host may take a lease that a leader has not had renewed for so long.
constexpr std::chrono::seconds kLeaseLapse{10};

// How the owner of every launcher's attempts begins.
constexpr std::string_view kFirstOwner = "quorra launcher";
// The owner of a term's attempts. A later one's sorts last.
std::string owner_of_term(uint64_t term);
std::optional<uint64_t> term_of_owner(std::string_view owner);

// A later term has the lease.
class Superseded : public UserError {
 public:
  Superseded();
};

struct LeaseRequest {
  uint64_t known = 0;           // the latest term that the caller knows of
  bool resumes = false;         // that term was this host's, and is kept if there is no later one
  bool only_if_lapsed = false;  // otherwise it is taken from a holder that is alive
};

// These throw ApiError, and the first two Superseded.
uint64_t take_lease(ApiClient& api, const LeaseRequest& request);
// With `is_sure`, a leader that has been deposed cannot answer.
void renew_lease(ApiClient& api, uint64_t term, bool is_sure = false);
std::chrono::seconds silence_of_launcher(ApiClient& api);

}  // namespace quorra::api
