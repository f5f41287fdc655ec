// One function for each route in docs/reference/http-api.md; service.cpp has the table.
#pragma once

#include "api/service/gateway.h"

namespace quorra::query {

// status_routes.cpp
void get_status(Gateway& gateway, const CallPtr& call);
void get_metrics(Gateway& gateway, const CallPtr& call);
// The status, as far as a coordinator can tell without the ledger.
Json status_without_ledger(const Catalogue& catalogue, const Health& health);

// run_routes.cpp
void get_snapshot(Gateway& gateway, const CallPtr& call);
void get_epochs(Gateway& gateway, const CallPtr& call);
void get_runs(Gateway& gateway, const CallPtr& call);
void get_attempts(Gateway& gateway, const CallPtr& call);

// write_routes.cpp
void post_claims(Gateway& gateway, const CallPtr& call);
void post_fences(Gateway& gateway, const CallPtr& call);
void post_retries(Gateway& gateway, const CallPtr& call);
void post_settings(Gateway& gateway, const CallPtr& call);
void post_drain(Gateway& gateway, const CallPtr& call);

// Each in a file named after it.
std::unique_ptr<Inquiry> map_inquiry(const Catalogue& catalogue, const Call& call);
std::unique_ptr<Inquiry> accuracy_inquiry(const Catalogue& catalogue, const Call& call);
std::unique_ptr<Inquiry> gauge_inquiry(const Catalogue& catalogue, const Call& call);
std::unique_ptr<Inquiry> convergence_inquiry(const Catalogue& catalogue, const Call& call);

}  // namespace quorra::query
