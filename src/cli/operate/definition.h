// Takes a directory's proposal to the ledger, and brings back what the ledger has. Everything here
// throws UserError or ApiError.
#pragma once

#include "api/client/access.h"
#include "cluster/roster/roster.h"

namespace quorra::cli {

// Held by a `quorra up` whose edit changes the model. Only that command can refuse the edit for
// this, since the ledger judges a definition without regard to the model.
constexpr char kModelLock[] = "model";

// Stores what the study's expressions use of that place's mesh. It only warns if it cannot.
void take_measures(const study::StudyDirectory& directory, study::PlaceSpec place, uint32_t index,
                   const std::optional<study::MeshFingerprint>& mesh);
// Stores a definition that has come from another host, with those.
void store_with_measures(const study::StudyDirectory& directory, const study::Cache& cache);

// Leaves the ledger's definition in the directory's cache, and has the other hosts look for it. A
// ledger that has none is first given the newest that the hosts have. Nothing if that is refused,
// for lack of the runs' rows.
std::optional<study::Cache> catch_up(api::ApiClient& api, cluster::Roster& roster);

// Ends a proposal: the start keys and the ranks become those of the ledger's `present` definition.
void withdraw(cluster::Roster& roster, const study::Proposal& proposal,
              const std::optional<study::Cache>& present, bool is_accepted);

// Has the ledger judge the proposal. Unless the error that it throws is temporary, the proposal is
// then withdrawn, and the cache and the start keys are the ledger's. One whose command has gone may
// be older than it seems, so it does not replace a text that has been changed and changed back.
void settle(api::ApiClient& api, cluster::Roster& roster, const study::Proposal& proposal,
            bool has_waited = false);

// The same for the directory's own, if it has one, once the ranks have said what room they have.
// It is left waiting while the study is only being read, or a `quorra run` is starting, or
// kModelLock is held.
void settle_pending(
    api::ApiClient& api, cluster::Roster& roster,
    const std::function<bool()>& give_up = [] { return false; });

// The study from which to launch runs. If no leader answers, it is as last started here, and the
// launcher finds out whether that is right.
study::Study study_to_launch(const study::StudyDirectory& directory);

}  // namespace quorra::cli
