// Reads and edits the ledger's definition of the study. Everything here throws ApiError.
#pragma once

#include "api/client/api_client.h"
#include "study/directory/definition.h"
#include "study/directory/directory.h"

namespace quorra::api {

// The HTTP status with which a stale proposal is refused.
constexpr int kStaleProposal = 409;

// Nothing if the ledger has none yet. What is `known` already is not sent again.
std::optional<study::Cache> fetch_definition(ApiClient& api,
                                             const std::optional<study::Cache>& known);

// Whether the ledger's is no longer the one that fetch_definition() gave.
bool has_been_edited(ApiClient& api, const std::optional<study::Cache>& fetched);

// The study from which runs are launched and exported. Until the ledger has a definition, it is as
// it was last started here; so compare its digest with the `definition` of the leader's answers.
study::Study published_study(ApiClient& api, const study::StudyDirectory& directory);

// Returns once the ledger has the proposal's definition, and what that asks of the settings.
void propose(ApiClient& api, const study::Proposal& proposal);

// Gives a ledger that has no definition this one, and changes no setting.
void record_first(ApiClient& api, const study::Definition& definition);

}  // namespace quorra::api
