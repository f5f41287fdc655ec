#include "api/client/definition.h"

#include <fmt/core.h>

#include <boost/algorithm/hex.hpp>

#include "protocol/ledger/revision.h"
#include "study/config/revision.h"

namespace quorra::api {
namespace {

using nlohmann::json;

// A new leader has none of the pieces that the last was sent.
constexpr int kMostRounds = 10;

void send(ApiClient& api, const study::Definition& definition, json request) {
  const auto pieces = protocol::cut_into_pieces(study::bytes_for_ledger(definition));
  for (const protocol::Piece& piece : pieces)
    request["pieces"].push_back(checksum(bytes_of(piece.view())));
  for (int round = 0; round < kMostRounds; ++round) {
    const json missing = api.post("/v1/proposals", request).at("missing");
    if (missing.empty()) return;
    for (const size_t index : missing) {
      if (index >= pieces.size())
        throw ApiError::bad_answer("/v1/proposals", "of a piece too many");
      api.post("/v1/pieces", {{"hex", boost::algorithm::hex(std::string(pieces[index].view()))}});
    }
  }
  throw ApiError(503, "no leader has lasted until it had the study's file and table. Try again.");
}

}  // namespace

std::optional<study::Cache> fetch_definition(ApiClient& api,
                                             const std::optional<study::Cache>& known) try {
  std::string target = "/v1/definition";
  if (known) {
    const auto pieces = protocol::cut_into_pieces(study::bytes_for_ledger(known->definition));
    target += fmt::format("?unless={}", protocol::digest_of(pieces));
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
