#include "cli/node/stamp.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "platform/os/files.h"
#include "rank/store/ledger_file.h"
#include "study/directory/high_water_mark.h"
#include "study/directory/spare.h"

namespace quorra::cli {
namespace {

constexpr char kStampName[] = "stamp";

struct Stamp {
  std::string timeline;
  uint64_t starts = 0;
};

// Nothing if it is missing or damaged. A bad sector is damage too.
std::optional<Stamp> stamp_in(const std::filesystem::path& folder) try {
  const auto text = study::unsealed(kStampName, read_file(folder / kStampName).value_or(""));
  if (!text) return std::nullopt;
  Stamp stamp;
  std::istringstream(*text) >> stamp.timeline >> stamp.starts;
  return stamp;
} catch (const FileError& error) {
  if (!means_damage(error.code())) throw;
  return std::nullopt;
}

// Nothing if it cannot be read, and so may hold anything.
std::optional<protocol::Ledger> ledger_in(const std::filesystem::path& folder,
                                          const study::StudyDirectory& directory,
                                          const std::string& rank) try {
  protocol::Ledger ledger(directory.layout().shards());
  for (const char* name : {rank::LedgerFile::kName, rank::LedgerFile::kAsideName}) {
    if (ledger.head().index > 0) break;
    rank::LedgerFile::read(bytes_of(read_file(folder / name).value_or("")),
                           directory.identity().study_id, rank, ledger);
  }
  return ledger;
} catch (const FileError& error) {
  if (!means_damage(error.code())) throw;
  return std::nullopt;
}

bool counts_a_run_after(const protocol::Ledger& ledger, uint64_t index) {
  const protocol::LedgerState& state = ledger.appended();
  return state.epoch() > 0 && state.at(state.epoch()).index > index;
}

}  // namespace

void check_stamp(const cluster::Roster& roster, const cluster::NodeSpec& rank) {
  const study::StudyDirectory& directory = roster.directory();
  const std::filesystem::path folder = roster.data_dir(rank);
  const std::optional<Stamp> stamp = stamp_in(folder);
  if (!stamp || stamp->timeline == directory.timeline() ||
      roster.starts(rank.name) == cluster::Roster::kAnyStarts)
    return;
  const std::optional<protocol::Ledger> ledger = ledger_in(folder, directory, rank.name);
  if (ledger && ledger->head().index == 0) return;
  if (!std::ranges::count(directory.earlier_timelines(), stamp->timeline)) {
    throw UserError(
        fmt::format("{} belongs to another copy of this study, which was restored apart from this "
                    "one, so it was left alone.\n  Put this one's own data there. Only if that "
                    "copy has been deleted, `quorra restore --force` takes the data as it is.",
                    folder.string()));
  }
  // The mark alone would not do, since it trails the ledger if the study was not stopped cleanly.
  if (stamp->starts <= roster.starts(rank.name)) return;
  const uint64_t mark = study::FileHighWaterMark(directory, "").read().value_or(0);
  if (ledger && !counts_a_run_after(*ledger, mark)) return;
  throw UserError(fmt::format(
      "{} {} runs that were counted after the backup that the study was restored from, so it was "
      "left alone.\n  Put its backup in place, or empty it so that it is rebuilt. To keep those "
      "runs instead, put back no rank's data, and give `quorra down` and `quorra restore --force`.",
      folder.string(), ledger ? "has" : "has a ledger that cannot be read, and may have"));
}

void renew_stamp(cluster::Roster& roster, const cluster::NodeSpec& rank) try {
  const std::filesystem::path folder = roster.data_dir(rank);
  const uint64_t recorded = roster.starts(rank.name);
  const uint64_t starts = 1 + std::max(stamp_in(folder).value_or(Stamp()).starts,
                                       recorded == cluster::Roster::kAnyStarts ? 0 : recorded);
  // The roster first, so that no backup has a stamp that is ahead of it.
  roster.set_starts(rank.name, starts);
  if (roster.directory().is_replaced()) return;
  const std::string text = fmt::format("{} {}\n", roster.directory().timeline(), starts);
  replace_file(folder / kStampName, study::sealed(kStampName, text), 0600);
} catch (const FileError& error) {
  spdlog::warn(error.what());
}

}  // namespace quorra::cli
