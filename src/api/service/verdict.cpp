#include "api/service/verdict.h"

#include <fmt/core.h>

#include <algorithm>

namespace quorra::api {

Standing Standing::of(const protocol::LedgerState& ledger) {
  return {ledger.revision(), ledger.settings(), ledger.settings_of_study_file(), ledger.rows(),
          ledger.fingerprints_of_counted_runs()};
}

protocol::Rows rows_of(const study::ParameterTable& table, uint32_t count) {
  protocol::Rows rows{static_cast<uint32_t>(std::min<size_t>(count, table.rows.size()))};
  if (table.names.empty() || rows.count == 0) return {};
  rows.digest = checksum(encode(table.names));
  // Each row as encode() gives a vector of strings. That takes five times as long, and a first
  // start waits for three of these digests.
  std::string encoded;
  const auto put_size = [&](uint32_t size) {
    encoded.append(reinterpret_cast<const char*>(&size), sizeof size);
  };
  for (const study::TableRow row : table.rows.first(rows.count)) {
    encoded.clear();
    put_size(row.size());
    for (const std::string_view value : row) {
      put_size(value.size());
      encoded += value;
    }
    rows.digest = checksum(bytes_of(encoded), rows.digest);
  }
  return rows;
}

void check_rows(const study::ParameterTable& table, const protocol::Rows& rows) {
  if (rows_of(table, rows.count) == rows) return;
  throw UserError(fmt::format(
      "the study's {} runs have other parameters than the first rows of design.table as this host "
      "has it, so that table was not used.\n  Give `quorra up` the right table, or start a host "
      "that has it. If it is lost, `quorra export NAME.nc` still writes the maps.",
      rows.count));
}

protocol::Replicas replicas_of(const study::ServerSpec& server) {
  return {server.replicas_given ? server.replicas : study::ServerSpec().replicas,
          !server.replicas_given && server.ranks == 1};
}

protocol::Terms terms_of(const study::Study& study) {
  const auto& rates = study.weights.rates;  // which are never for more rows than design.table has
  const size_t rows = rates.empty() ? study.design.given.rows.size() : rates[0].size();
  // With stop_at, the launcher goes on from this count.
  return {.settings = {.run_count = study.runs.count_after(0),
                       .concurrency = study.runs.concurrency,
                       .max_attempts = study.runs.max_attempts},
          .rows = static_cast<uint32_t>(rows),
          .replicas = replicas_of(study.server)};
}

bool is_recorded(const Standing& standing, uint64_t digest, const protocol::Terms& terms) {
  const protocol::Settings& given = standing.settings_of_study_file;
  return standing.revision.number > 0 && standing.revision.digest == digest &&
         standing.settings.run_count >= terms.settings.run_count &&
         (terms.replicas.count == 0 || terms.replicas == standing.revision.terms.replicas) &&
         given.concurrency == terms.settings.concurrency &&
         given.max_attempts == terms.settings.max_attempts;
}

}  // namespace quorra::api
