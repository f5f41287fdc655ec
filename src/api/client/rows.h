// The ledger has a digest of the rows of design.table that its runs were given. A host's copy of
// the table may be out of date, so it is compared with that before anything is taken from it.
#pragma once

#include <nlohmann/json.hpp>

#include "protocol/ledger/entry.h"
#include "study/sampling/table.h"

namespace quorra::api {

// The table's first `count` rows, or as many as it has.
protocol::Rows rows_of(const study::ParameterTable& table, uint32_t count);

// Whether the table begins with those rows.
bool has_rows(const study::ParameterTable& table, const protocol::Rows& rows);
// Throws UserError unless it does.
void check_rows(const study::ParameterTable& table, const protocol::Rows& rows);

// As the member "table" of a request or an answer, which is left out if there are no rows.
void add_rows(nlohmann::json& object, const protocol::Rows& rows);
protocol::Rows rows_in(const nlohmann::json& object);

}  // namespace quorra::api
