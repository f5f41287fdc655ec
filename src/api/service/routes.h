// One function for each route in docs/reference/http-api.md; service.cpp has the table.
#pragma once

#include "api/service/route_context.h"

namespace quorra::api {

// status_routes.cpp
void get_status(RouteContext& context, const CallPtr& call);
void get_metrics(RouteContext& context, const CallPtr& call);
// The status, as far as a coordinator can tell without the ledger.
Json status_without_ledger(const StudyInfo& study_info, const coordinator::Health& health);

// epoch_routes.cpp
void get_manifest(RouteContext& context, const CallPtr& call);
void get_snapshot(RouteContext& context, const CallPtr& call);
void get_holders(RouteContext& context, const CallPtr& call);
void get_epochs(RouteContext& context, const CallPtr& call);

// weights.cpp
void get_weights(RouteContext& context, const CallPtr& call);

// run_routes.cpp
void get_table(RouteContext& context, const CallPtr& call);
void get_runs(RouteContext& context, const CallPtr& call);
void get_attempts(RouteContext& context, const CallPtr& call);

// write_routes.cpp
void post_claims(RouteContext& context, const CallPtr& call);
void post_fences(RouteContext& context, const CallPtr& call);
void post_cancellations(RouteContext& context, const CallPtr& call);
void post_retries(RouteContext& context, const CallPtr& call);
void post_settings(RouteContext& context, const CallPtr& call);
void post_drain(RouteContext& context, const CallPtr& call);

// lease_routes.cpp
void get_launcher(RouteContext& context, const CallPtr& call);
void post_leases(RouteContext& context, const CallPtr& call);
// Runs `step`, but answers 409 if that owner is of a launcher's term which a later one has ended.
void unless_superseded(RouteContext& context, const CallPtr& call, const std::string& owner,
                       const Task& step);

// definition_routes.cpp
void get_definition(RouteContext& context, const CallPtr& call);
void post_pieces(RouteContext& context, const CallPtr& call);
void post_proposals(RouteContext& context, const CallPtr& call);

// growth.cpp. Throws a 400 unless the ranks that are up have room for a study of `count` runs.
void check_growth(uint32_t count, const protocol::LedgerState& ledger, const RouteContext& context);

// Each in a file named after it.
std::unique_ptr<Query> map_query(const StudyInfo& study_info, const Call& call);
std::unique_ptr<Query> accuracy_query(const StudyInfo& study_info, const Call& call);
std::unique_ptr<Query> gauge_query(const StudyInfo& study_info, const Call& call);
std::unique_ptr<Query> values_query(const StudyInfo& study_info, const Call& call);
std::unique_ptr<Query> hazard_query(const StudyInfo& study_info, const Call& call);
std::unique_ptr<Query> tolerance_query(const StudyInfo& study_info, const Call& call);
std::unique_ptr<Query> convergence_query(const StudyInfo& study_info, const Call& call);

}  // namespace quorra::api
