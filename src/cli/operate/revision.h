// Keeps the hosts and the ledger in step with the study's file. Everything here throws UserError.
#pragma once

#include "api/client/access.h"
#include "cluster/roster/roster.h"

namespace quorra::cli {

// Leaves this roster, and those of the hosts that answer, with the same texts of the study. Once it
// serves, those are the texts with which its runs were launched, since the hosts that serve
// always include one that served before. Blocks for up to a few seconds.
void agree_on_texts(cluster::Roster& roster);

// Roster::note_runs(), after which the other hosts are told, if it was news.
void announce_runs(cluster::Roster& roster, uint32_t runs);

// The study as it was last started, with the table that the other hosts have. It writes nothing.
study::Study study_as_agreed(const study::StudyDirectory& directory);

// What the study file asks of the ledger.
protocol::Settings settings_of(const study::Study& study);

// Gives them to the ledger, which applies those that the file has changed. Returns the number of
// runs that the study then has. Throws ApiError.
uint32_t hand_over(api::ApiClient& api, const protocol::Settings& settings);

}  // namespace quorra::cli
