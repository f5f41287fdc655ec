#include "cluster/custody/stamp.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <ctime>
#include <sstream>

#include "platform/os/files.h"
#include "protocol/ledger/timelines.h"
#include "study/directory/high_water_mark.h"
#include "study/directory/spare.h"
#include "study/directory/stamp.h"

namespace quorra::cluster {
namespace {

using study::kStampName;
using study::Stamp;
using study::stamp_in;

bool counts_a_run_after(const protocol::Ledger& ledger, uint64_t index) {
  const protocol::LedgerState& state = ledger.appended();
  return state.epoch() > 0 && state.at(state.epoch()).index > index;
}

// The mark alone cannot tell, since it trails the ledger if the study was not stopped cleanly.
bool went_on_after_the_backup(const Roster& roster, const NodeSpec& rank,
                              const std::optional<Stamp>& stamp,
                              const std::optional<protocol::Ledger>& ledger) {
  const study::StudyDirectory& directory = roster.directory();
  const std::filesystem::path folder = roster.data_dir(rank);
  const uint64_t mark = study::FileHighWaterMark(directory, "").read().value_or(0);
  if (ledger && !counts_a_run_after(*ledger, mark)) return false;
  if (stamp && stamp->starts > roster.starts(rank.name)) return true;
  // What lies in the directory came with it. A mark of 1 says only that the study was founded.
  if (!directory.place_outside(folder) || mark <= 1) return false;
  // A backup that was made while the rank ran has the same count as the folder that then went on.
  return !stamp ||
         (!stamp->stopped && stamp->file.has_numbers_of(study::Folder::at(folder / kStampName)));
}

}  // namespace

void check_stamp(const Roster& roster, const NodeSpec& rank, const ReadsLedger& read_ledger) {
  QUORRA_CHECK(rank.role == Role::kRank);
  const study::StudyDirectory& directory = roster.directory();
  const std::filesystem::path folder = roster.data_dir(rank);
  const std::optional<Stamp> stamp = stamp_in(folder);
  const std::vector<std::string> earlier = directory.earlier_timelines();
  if ((stamp ? stamp->owner.timeline == directory.timeline() : earlier.empty()) ||
      roster.starts(rank.name) == Roster::kAnyStarts) {
    return;
  }
  const std::optional<protocol::Ledger> ledger = read_ledger();
  if (ledger && ledger->head().index == 0) return;
  if (stamp && !std::ranges::count(earlier, stamp->owner.timeline)) {
    throw UserError(
        fmt::format("{} belongs to another copy of this study, which was restored apart from this "
                    "one, so it was left alone.\n  Put this one's own data there. Only if that "
                    "copy has been deleted, `quorra restore --force` takes the data as it is.",
                    folder.string()));
  }
  const bool is_of_this_timeline =
      !stamp && ledger && ledger->head().term / protocol::kTermsPerTimeline >= earlier.size();
  if (is_of_this_timeline || !went_on_after_the_backup(roster, rank, stamp, ledger)) return;
  throw UserError(fmt::format(
      "{} {} runs that were counted after the backup that the study was restored from, so it was "
      "left alone.\n  Put its backup in place, or empty it so that it is rebuilt. To keep those "
      "runs instead, put back no rank's data, and give `quorra down` and `quorra restore --force`.",
      folder.string(), ledger ? "has" : "has a ledger that cannot be read, and may have"));
}

std::optional<study::DataOwner> stamped_owner(const std::filesystem::path& folder) {
  const std::optional<Stamp> stamp = stamp_in(folder);
  return stamp ? std::optional(stamp->owner) : std::nullopt;
}

void renew_stamp(Roster& roster, const NodeSpec& rank, Occasion occasion) try {
  QUORRA_CHECK(rank.role == Role::kRank);
  const study::StudyDirectory& directory = roster.directory();
  const std::filesystem::path folder = roster.data_dir(rank);
  const uint64_t recorded = roster.starts(rank.name);
  const Stamp before = stamp_in(folder).value_or(Stamp());
  uint64_t starts = 1 + std::max(before.starts, recorded == Roster::kAnyStarts ? 0 : recorded);
  const bool is_same_folder = before.file.has_numbers_of(study::Folder::at(folder / kStampName)) &&
                              Stamp::folder_of(before.starts) == Stamp::folder_of(starts - 1);
  if (occasion == Occasion::kStart && (!is_same_folder || recorded == Roster::kAnyStarts)) {
    // By the clock too, since a forced restore forgets how far other folders have got.
    starts = Stamp::kStartsPerFolder *
             std::max<uint64_t>(Stamp::folder_of(starts) + 1, std::time(nullptr));
  }
  // The roster first, so that no backup has a stamp that is ahead of it.
  roster.set_starts(rank.name, starts);
  if (directory.is_replaced()) return;
  const study::DataOwner owner{directory.timeline(), study::Folder::at(directory.path()),
                               study::Folder::at(folder)};
  const auto describe = [&](int descriptor) {
    const auto file = study::Folder::at(fmt::format("/proc/self/fd/{}", descriptor));
    std::ostringstream text;
    text << owner << ' ' << starts << ' ' << (occasion == Occasion::kStop) << ' ' << file.inode
         << ' ' << file.birth_ns << '\n';
    return study::sealed(kStampName, text.str());
  };
  replace_file(folder / kStampName, describe, 0600);
} catch (const FileError& error) {
  spdlog::warn(error.what());
}

}  // namespace quorra::cluster
