// The routes by which Quorra's own programs read and edit the ledger's definition of the study.
#include <fmt/core.h>

#include "api/client/definition.h"
#include "api/service/routes.h"
#include "api/service/verdict.h"
#include "platform/http/framing.h"
#include "study/config/merge.h"
#include "study/config/reliance.h"
#include "study/config/revision.h"

namespace quorra::api {
namespace {

using protocol::Piece;

// Every rank keeps a definition in memory, and gets the whole ledger in one message.
constexpr size_t kMostPieces = (size_t{512} << 20) / protocol::kPieceBytes;

struct Request {
  std::vector<uint64_t> checksums;  // of its pieces
  bool first = false;
  study::Proposal proposal;  // without its definition
};

Request request_in(const Call& call) {
  const Json body = call.body({"pieces", "first", "edits", "revision", "concurrency"});
  const auto is_digest = [](const Json& value) { return value.is_number_unsigned(); };
  const Json& pieces = body.at("pieces");
  if (!std::all_of(pieces.begin(), pieces.end(), is_digest) ||
      (body.contains("edits") && body.at("edits").is_number_float())) {
    throw http::Error(400, "a digest must be a whole number of 64 bits.");
  }
  Request request{pieces, body.value("first", false)};
  if (request.checksums.size() > kMostPieces) {
    throw http::Error(400,
                      "the study's file and its table have over 512 MiB, so they were not "
                      "recorded. Leave out the columns or rows that no run needs.");
  }
  if (request.first) return request;
  request.proposal = {
      {}, body.at("edits"), whole_member(body, "concurrency"), whole_member(body, "revision")};
  return request;
}

// From those that were sent, and those of the ledger. Nothing if any are `missing`.
std::optional<std::vector<Piece>> gather(const Request& request, std::map<uint64_t, Piece> known,
                                         const protocol::Revision& present, Json& missing) {
  for (const Piece& piece : present.pieces) known.emplace(checksum(bytes_of(piece.view())), piece);
  std::vector<Piece> pieces;
  for (size_t index = 0; index < request.checksums.size(); ++index) {
    const auto found = known.find(request.checksums[index]);
    found == known.end() ? missing.push_back(index) : pieces.push_back(found->second);
  }
  return missing.empty() ? std::optional(pieces) : std::nullopt;
}

// Throws unless the pieces may replace the definition that stands. Parsing may take seconds.
protocol::Terms judge(Request request, const std::vector<Piece>& pieces, const Standing& standing,
                      const StudyInfo& study_info) try {
  const protocol::Revision proposed{.digest = protocol::digest_of(pieces), .pieces = pieces};
  const bool is_defined = standing.revision.number > 0;
  const bool is_same = is_defined && proposed.digest == standing.revision.digest;
  const auto before = is_defined ? study_info.study_of(standing.revision) : nullptr;
  if (before && !is_same) {
    request.proposal.definition = study::definition_in(proposed.bytes());
    if (study::is_stale(request.proposal, study::digest_of(*before), standing.revision.number)) {
      throw http::Error(kStaleProposal,
                        "the study has been edited on another host, which this edit had not "
                        "seen.\n  Give the command again. It applies only what you have changed.");
    }
  }
  const auto revised = study_info.study_of(proposed);
  if (!is_defined) {
    study::check_fits(*revised, study_info.layout, study_info.path());
    check_rows(revised->design.given, standing.rows);
  } else if (!is_same) {
    study::check_revision(*before, *revised, study_info.layout, standing.settings.run_count,
                          study_info.path());
    study::check_what_runs_relied_on(standing.fingerprints, *before, *revised,
                                     study::definition_in(standing.revision.bytes()).meshes,
                                     request.proposal.definition.meshes);
  }
  protocol::Terms terms = terms_of(*revised);
  if (const uint32_t last = standing.settings_of_study_file.concurrency;
      !study::has_key(*revised, "runs.concurrency")) {
    // The default follows the machine that launches the runs, until `quorra concurrency` is given.
    const bool is_an_edit = !before || study::has_key(*before, "runs.concurrency");
    if (request.proposal.concurrency > 0) terms.settings.concurrency = request.proposal.concurrency;
    if (!is_an_edit && (request.proposal.concurrency == 0 || standing.settings.concurrency != last))
      terms.settings.concurrency = last;
  }
  if (request.first) terms = {standing.settings_of_study_file, terms.rows};
  if (terms.rows > 0 && terms.rows < standing.settings.run_count)
    throw UserError(fmt::format("design.table has only {} rows.", terms.rows));
  return terms;
} catch (const UserError& error) {
  throw http::Error(400, error.what());
} catch (const CorruptData&) {
  throw http::Error(400, "the pieces make no definition.");
}

void accept(const CallPtr& call) { call->reply(Json{{"missing", Json::array()}}); }

// If the file has changed nothing, nothing is written, so that a study starts on full disks too.
void record(RouteContext& context, const CallPtr& call, const Standing& judged,
            const std::vector<Piece>& pieces, const protocol::Terms& terms) {
  const uint64_t digest = protocol::digest_of(pieces);
  if (is_recorded(judged, digest, terms)) return accept(call);
  const auto operations =
      protocol::redefine(judged.revision, judged.settings.run_count, pieces, terms);
  const auto confirm = [=, &context](const protocol::LedgerState& ledger) {
    if (!is_recorded(Standing::of(ledger), digest, terms))
      throw http::Error(503, "another change came between. Try again.");
    context.pieces.clear();
    accept(call);
  };
  const auto submit = [=, &context](const protocol::LedgerState& ledger) {
    if (ledger.revision().number != judged.revision.number) return confirm(ledger);
    if (ledger.fingerprints_of_counted_runs() != judged.fingerprints) return confirm(ledger);
    // Several hosts may propose the same at once, and every rank would keep each copy for ever.
    if (!context.defining.expired()) throw http::Error(503, "another edit is being recorded.");
    if (terms.settings.run_count > ledger.settings().run_count)
      check_growth(terms.settings.run_count, ledger, context);
    const auto turn = std::make_shared<Standing>();
    context.defining = turn;
    context.submit(call, operations, [turn, confirm](const auto& later) { confirm(later); });
  };
  context.after({}, call, [=, &context] { context.read(call, submit); });
}

}  // namespace

void get_definition(RouteContext& context, const CallPtr& call) {
  if (call->request.from_guest)
    throw http::Error(403, "a viewer's token may not read the study's file.");
  context.read(call, [&context, call](const protocol::LedgerState& ledger) {
    context.offload(call, [call, standing = Standing::of(ledger)] {
      const protocol::Revision& revision = standing.revision;
      const study::Mark mark{revision.number, revision.entry, standing.settings.run_count};
      std::string body(text_of(encode(mark)));
      if (call->number("unless", UINT64_MAX) != revision.digest) body += revision.bytes();
      call->reply(http::Response{.content_type = http::kFramedType, .text = std::move(body)});
    });
  });
}

void post_pieces(RouteContext& context, const CallPtr& call) {
  const Piece piece(call->request.body);
  if (piece.view().size() > protocol::kPieceBytes) throw http::Error(400, "the piece is too long.");
  if (context.pieces.size() >= kMostPieces) context.pieces.clear();  // of refused proposals
  context.pieces.emplace(checksum(bytes_of(piece.view())), piece);
  call->reply(Json::object());
}

void post_proposals(RouteContext& context, const CallPtr& call) {
  context.read(call, [=, &context, request = request_in(*call)](const auto& ledger) {
    if (request.first && ledger.revision().number > 0) return accept(call);
    context.offload(call, [=, &context, sent = context.pieces, standing = Standing::of(ledger)] {
      Json missing = Json::array();
      const auto pieces = gather(request, sent, standing.revision, missing);
      if (!pieces) return call->reply(Json{{"missing", missing}});
      record(context, call, standing, *pieces,
             judge(request, *pieces, standing, context.study_info));
    });
  });
}

}  // namespace quorra::api
