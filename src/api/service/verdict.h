// What the leader makes of a proposed definition. No I/O.
#pragma once

#include "protocol/ledger/state.h"
#include "study/directory/definition.h"

namespace quorra::api {

// What the ledger had when a proposal was read. Its pieces are shared, so any thread may keep it.
struct Standing {
  protocol::Revision revision;
  protocol::Settings settings;
  protocol::Settings settings_of_study_file;
  protocol::Rows rows;                                         // which bind the first definition
  std::map<std::string, study::MeshFingerprint> fingerprints;  // that counted runs gave

  static Standing of(const protocol::LedgerState& ledger);
};

// The table's first `count` rows, or as many as it has.
protocol::Rows rows_of(const study::ParameterTable& table, uint32_t count);
// Throws UserError unless the table begins with those.
void check_rows(const study::ParameterTable& table, const protocol::Rows& rows);

// What a study's file asks of the ledger.
protocol::Replicas replicas_of(const study::ServerSpec& server);
protocol::Terms terms_of(const study::Study& study);

// Whether the ledger has these pieces, and all that `terms` ask for.
bool is_recorded(const Standing& standing, uint64_t digest, const protocol::Terms& terms);

}  // namespace quorra::api
