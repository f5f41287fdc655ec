#include "api/client/rows.h"

#include <fmt/core.h>

#include <algorithm>

namespace quorra::api {

protocol::Rows rows_of(const study::ParameterTable& table, uint32_t count) {
  protocol::Rows rows{static_cast<uint32_t>(std::min<size_t>(count, table.rows.size()))};
  if (table.names.empty() || rows.count == 0) return {};
  rows.digest = checksum(encode(table.names));
  for (uint32_t run = 0; run < rows.count; ++run)
    rows.digest = checksum(encode(table.rows[run]), rows.digest);
  return rows;
}

bool has_rows(const study::ParameterTable& table, const protocol::Rows& rows) {
  return rows_of(table, rows.count) == rows;
}

void check_rows(const study::ParameterTable& table, const protocol::Rows& rows) {
  if (has_rows(table, rows)) return;
  throw UserError(fmt::format(
      "the study's {} runs have other parameters than the first rows of design.table as this host "
      "has it, so that table was not used.\n  This host has missed an edit. Try again once the "
      "other hosts answer, or give `quorra up` the right table. If that is lost, `quorra export "
      "NAME.nc` still writes the maps.",
      rows.count));
}

void add_rows(nlohmann::json& object, const protocol::Rows& rows) {
  if (rows.count > 0)
    object["table"] = {{"rows", rows.count}, {"digest", fmt::format("{:016x}", rows.digest)}};
}

protocol::Rows rows_in(const nlohmann::json& object) {
  if (!object.contains("table")) return {};
  const nlohmann::json& table = object["table"];
  return {table.at("rows"),
          std::strtoull(table.at("digest").get<std::string>().c_str(), nullptr, 16)};
}

}  // namespace quorra::api
