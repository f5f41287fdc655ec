// Keeps the hosts and the ledger in step with the study's file. Everything here throws UserError.
#pragma once

#include "api/client/access.h"
#include "cluster/roster/roster.h"

namespace quorra::cli {

// Leaves this roster, and those of the hosts that answer, with the same texts of the study. Those
// may yet be out of date: only the ledger's rows can tell. Blocks for up to a few seconds.
void agree_on_texts(cluster::Roster& roster);

// The study as the roster has it, after asking the other hosts if its table lacks the ledger's
// `rows`. Throws if it still does.
study::Study study_with(cluster::Roster& roster, const protocol::Rows& rows);

// Roster::note_runs(), for texts that have the ledger's `rows` and no others. The other hosts are
// told, if it was news.
void announce_runs(cluster::Roster& roster, uint32_t runs, const protocol::Rows& rows);

// The leader's part of api::OtherHosts.
protocol::Rows prepare_extension(const study::StudyDirectory& directory,
                                 const std::string& coordinator, const protocol::Rows& present,
                                 uint32_t runs);
std::optional<protocol::Settings> settings_as_agreed(const study::StudyDirectory& directory,
                                                     const protocol::Rows& rows);

// Throws ApiError.
protocol::Rows ledgers_rows(api::ApiClient& api);

// The study as it was last started, with the table that the other hosts have. It writes nothing.
study::Study study_as_agreed(const study::StudyDirectory& directory);

// What the study file, which is that of the roster, asks of the ledger.
protocol::Settings settings_of(const study::Study& study, const cluster::Roster& roster);

// Gives those to the ledger, which applies those that the file has changed. Returns the number of
// runs that the study then has. Throws ApiError.
uint32_t hand_over(api::ApiClient& api, const study::Study& study, const cluster::Roster& roster);

}  // namespace quorra::cli
