#include "api/client/definition.h"

#include <fmt/core.h>

#include <set>

#include "protocol/ledger/revision.h"
#include "study/config/revision.h"

namespace quorra::api {
namespace {

using nlohmann::json;

// A new leader has none of the pieces that the last was sent.
constexpr int kMostRounds = 10;

// Those that cut_into_pieces() would make of the definition's bytes, without a copy of its table.
void for_each_piece(const study::Definition& definition, auto take) {
  const std::string_view table = definition.table.view();
  const size_t whole = table.size() / protocol::kPieceBytes * protocol::kPieceBytes;
  const std::string rest = std::string(table.substr(whole)) + study::bytes_after_table(definition);
  for (const std::string_view part : {table.substr(0, whole), std::string_view(rest)}) {
    for (size_t at = 0; at < part.size(); at += protocol::kPieceBytes)
      take(part.substr(at, protocol::kPieceBytes));
  }
}

void send(ApiClient& api, const study::Definition& definition, json request) {
  for_each_piece(definition, [&](std::string_view piece) {
    request["pieces"].push_back(checksum(bytes_of(piece)));
  });
  for (int round = 0; round < kMostRounds; ++round) {
    const json missing = api.post("/v1/proposals", request).at("missing");
    if (missing.empty()) return;
    std::set<size_t> wanted = missing;
    for_each_piece(definition, [&, index = size_t{0}](std::string_view piece) mutable {
      if (wanted.erase(index++)) api.post("/v1/pieces", json::binary({piece.begin(), piece.end()}));
    });
    if (!wanted.empty()) throw ApiError::bad_answer("/v1/proposals", "of a piece too many");
  }
  throw ApiError(503, "no leader has lasted until it had the study's file and table. Try again.");
}

}  // namespace

std::optional<study::Cache> fetch_definition(ApiClient& api,
                                             const std::optional<study::Cache>& known) try {
  std::string target = "/v1/definition";
  if (known) {
    uint64_t digest = 0;  // as protocol::digest_of() gives it
    for_each_piece(known->definition,
                   [&](std::string_view piece) { digest = checksum(bytes_of(piece), digest); });
    target += fmt::format("?unless={}", digest);
  }
  const std::string body = api.get_bytes(target);
  Decoder decoder(bytes_of(body));
  const auto mark = decoder.next<study::Mark>();
  if (mark.revision == 0) return std::nullopt;
  if (known && decoder.rest().empty()) return study::Cache{known->definition, mark};
  return study::Cache{study::definition_in(text_of(decoder.rest())), mark};
} catch (const CorruptData& fault) {
  throw ApiError::bad_answer("/v1/definition", fault.what());
} catch (const ApiError& error) {
  if (error.status != 404) throw;
  throw ApiError(404,
                 "the study's servers are of an earlier release of Quorra.\n  Nothing was changed. "
                 "Stop them with `quorra down`, and give this command again.");
}

bool has_been_edited(ApiClient& api, const std::optional<study::Cache>& fetched) {
  const std::optional<study::Cache> now = fetch_definition(api, fetched);
  return now && (!fetched || now->mark.revision != fetched->mark.revision);
}

study::Study published_study(ApiClient& api, const study::StudyDirectory& directory) {
  const auto cache = fetch_definition(api, study::read_cache(directory.path()));
  return study::study_of(cache ? cache->definition : directory.definition(), directory);
}

void propose(ApiClient& api, const study::Proposal& proposal) {
  send(api, proposal.definition,
       {{"edits", proposal.edits},
        {"revision", proposal.revision},
        {"concurrency", proposal.concurrency}});
}

void record_first(ApiClient& api, const study::Definition& definition) {
  send(api, definition, {{"first", true}});
}

}  // namespace quorra::api
