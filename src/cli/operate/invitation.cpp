#include "cli/operate/invitation.h"

#include <fmt/format.h>

#include <random>
#include <thread>

#include "cli/operate/definition.h"
#include "cli/operate/turn.h"
#include "cluster/roster/assignment.h"
#include "cluster/roster/commission.h"
#include "cluster/roster/gossip.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/high_water_mark.h"
#include "study/directory/origin.h"
#include "study/directory/spare.h"
#include "study/directory/trust.h"

namespace quorra::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kHeading = "quorra invitation, format 3\n";
constexpr std::string_view kSealName = study::name_of(study::Entry::kInvitation);
constexpr auto kWaitForAnAnswer = 15s;

// It has no high-water mark, so that no copy can ever found the study again.
struct Invitation {
  std::string secret;
  std::string identity;
  study::Definition definition;
  std::vector<cluster::MapItem> items;
  std::vector<std::string> earlier_timelines;
  QUORRA_FIELDS(secret, identity, definition, items, earlier_timelines)
};

Invitation read_invitation(const fs::path& file, const study::Trust& trust) {
  const std::string whole = trust.read_secret(file).value_or("");
  const std::string contents = study::unsealed(kSealName, whole).value_or("");
  try {
    if (contents.starts_with(kHeading)) {
      return decode<Invitation>(bytes_of(contents).subspan(kHeading.size()));
    }
  } catch (const CorruptData&) {
  }
  if (whole.starts_with("quorra invitation, format ") && !whole.starts_with(kHeading)) {
    throw UserError(fmt::format(
        "{} was made by another version of Quorra, whose study this one cannot join.\n  Nothing "
        "was changed. Give this host the version that the study's hosts have.",
        file.string()));
  }
  throw UserError(
      fmt::format("{} is missing, or is not a whole invitation.\n  Make one with "
                  "`quorra invite` on a host of the study, and copy it here.",
                  file.string()));
}

void found_directory(const Invitation& invitation, const fs::path& path) {
  study::StudyDirectory::adopt(path, invitation.identity,
                               {invitation.secret, invitation.earlier_timelines});
}

// Calls from a directory that is then removed, so that a refusal leaves `path` free for another
// invitation. Returns the roster with the hosts' news; or nothing, if none answers in time.
std::optional<std::vector<cluster::MapItem>> call_hosts(const Invitation& invitation,
                                                        const fs::path& path) {
  struct ScratchDirectory {
    fs::path path;
    ~ScratchDirectory() {
      std::error_code ignored;
      fs::remove_all(reach(path), ignored);  // which only empties it, if it is held
      fs::remove(reach_name(path), ignored);
    }
  } const scratch{path / fmt::format(".invitation.{:x}", std::random_device()())};
  found_directory(invitation, scratch.path);
  const study::StudyDirectory directory(scratch.path);
  cluster::Roster roster(directory, cluster::Roster::Changes::kInMemory);
  roster.map().merge(invitation.items);
  const auto deadline = std::chrono::steady_clock::now() + kWaitForAnAnswer;
  while (cluster::gossip_once(directory, roster).answering.empty()) {
    if (std::chrono::steady_clock::now() > deadline) return std::nullopt;
    std::this_thread::sleep_for(500ms);
  }
  return roster.map().list();
}

bool a_host_answers(const Invitation& invitation, const fs::path& path) {
  return call_hosts(invitation, path).has_value();
}

std::vector<cluster::MapItem> roster_of_a_live_host(const Invitation& invitation,
                                                    const fs::path& file, const fs::path& path) {
  if (auto items = call_hosts(invitation, path)) return std::move(*items);
  throw UserError(fmt::format(
      "no host of the study answers at the addresses in the invitation {}.\n  Nothing was started. "
      "The study is stopped, gone or out of this machine's reach, or has moved. Start it, and make "
      "a "
      "new invitation with `quorra invite`.",
      file.string()));
}

bool has_bad_sector(const fs::path& file) { return !try_read_file(file) && means_damage(errno); }

// A host may return to a running study with an empty disk, and so also without some of its files.
void drop_files_that_have_no_readable_copy(const Invitation& invitation, const fs::path& path) {
  std::vector<fs::path> lost;
  const auto examine = [&](const fs::path& file, const fs::path& copy) {
    if (has_bad_sector(file) && !try_read_file(copy)) lost.insert(lost.end(), {file, copy});
  };
  examine(path / study::Entry::kDefinition, study::spare_of(path, study::Entry::kDefinition));
  for (const fs::path& item : list_folder(path / study::Entry::kRoster))
    examine(item, study::spare_of(path, study::Entry::kRoster) / item.filename());
  for (const fs::path& mark : list_folder(path / study::Entry::kWitness))
    examine(mark, study::FileHighWaterMark::twin_of(mark));
  if (lost.empty() || !a_host_answers(invitation, path)) return;
  for (const fs::path& file : lost) {
    fmt::print(stderr, "warning: {} cannot be read, so this host does without it.\n",
               file.string());
    remove_file(file);
  }
}

// The start keys are stored last, so a directory that has them has the whole roster.
bool awaits_its_roster(const study::StudyDirectory& directory) {
  return cluster::is_first_start(cluster::Roster(directory, cluster::Roster::Changes::kInMemory));
}

void store_first_roster(const study::StudyDirectory& directory,
                        const std::vector<cluster::MapItem>& items) {
  take_turn(directory.path(), [&] {
    if (!awaits_its_roster(directory)) return;  // another command was faster
    cluster::Roster draft(directory, cluster::Roster::Changes::kInMemory);
    draft.map().merge(items);
    cluster::Roster(directory).store(draft);
  });
}

}  // namespace

void write_invitation(const study::StudyDirectory& directory, const fs::path& file) {
  cluster::Roster roster(directory);
  std::optional<study::Cache> cache = cluster::cached_definition(roster);
  Invitation invitation{directory.secret(), directory.identity_text(),
                        cache ? std::move(cache->definition) : directory.definition()};
  invitation.items = roster.map().list();
  // It has the user's environment.
  std::erase_if(invitation.items,
                [](const auto& item) { return item.key == cluster::kCommissionKey; });
  invitation.earlier_timelines = directory.earlier_timelines();
  const std::string contents = fmt::format("{}{}", kHeading, text_of(encode(invitation)));
  replace_file(file, study::sealed(kSealName, contents), 0600);
}

void withdraw_invitation(const fs::path& file) {
  if (fs::is_regular_file(reach(file)) && read_file(file).value_or("").starts_with(kHeading))
    fs::remove(reach(file));
}

std::vector<cluster::MapItem> accept_invitation(const fs::path& file, const fs::path& path) {
  const Invitation invitation = read_invitation(file, study::Trust(path));
  const study::HeldStudy held = study::take_directory(path);
  std::optional<std::vector<cluster::MapItem>> news;
  if (!study::StudyDirectory::holds_study(path)) {
    study::StudyDirectory::check_vacant(path);
    news = roster_of_a_live_host(invitation, file, path);
    take_turn(path, [&] {
      if (study::StudyDirectory::holds_study(path)) return;  // another command was faster
      study::StudyDirectory::check_vacant(path);
      found_directory(invitation, path);
    });
  }
  const study::StudyDirectory directory(path);
  if (std::ranges::count(invitation.earlier_timelines, directory.timeline())) {
    throw UserError(
        fmt::format("the study has been restored since {} was last part of it.\n  Nothing was "
                    "changed. Put this host's backup there, and use `quorra restore --invitation`.",
                    path.string()));
  }
  // It is from before a restore, and still in a boot line.
  if (std::ranges::count(directory.earlier_timelines(), study::timeline_of(invitation.secret)))
    return {};
  if (directory.secret() != invitation.secret) {
    throw UserError(
        fmt::format("{} holds another study than the one that {} invites to.\n  "
                    "Nothing was changed. Use another --dir.",
                    path.string(), file.string()));
  }
  drop_files_that_have_no_readable_copy(invitation, path);
  if (!study::read_cache(path)) store_with_measures(directory, {invitation.definition});
  // Now, since this command may start nothing, and the next may come without the invitation.
  if (!awaits_its_roster(directory)) return invitation.items;
  // A host that has run nodes may be the first of all to be started again.
  if (!news && is_there(path / study::Entry::kNodes))
    news = call_hosts(invitation, path).value_or(invitation.items);
  store_first_roster(directory, news ? *news : roster_of_a_live_host(invitation, file, path));
  return invitation.items;
}

std::vector<cluster::MapItem> roster_in(const fs::path& file, const fs::path& path) {
  return read_invitation(file, study::Trust(path)).items;
}

std::vector<cluster::MapItem> newest_roster_of(const fs::path& file, const fs::path& path) {
  const Invitation invitation = read_invitation(file, study::Trust(path));
  if (auto items = call_hosts(invitation, path)) return std::move(*items);
  throw UserError(fmt::format(
      "no host answers at the addresses in the invitation {}.\n  Nothing was changed. Start the "
      "host that was restored first, and use the invitation that `quorra restore` wrote there.",
      file.string()));
}

study::Lineage lineage_to_join(const fs::path& file, const study::StudyDirectory& backup) {
  const Invitation invitation = read_invitation(file, study::Trust(backup.path()));
  const std::string timeline = backup.timeline();
  if (timeline != study::timeline_of(invitation.secret) &&
      !std::ranges::count(invitation.earlier_timelines, timeline)) {
    throw UserError(
        fmt::format("{} is not a backup of the study that {} invites to.\n  Nothing was changed. "
                    "Restore every host from backups that were made together.",
                    backup.path().string(), file.string()));
  }
  return {invitation.secret, invitation.earlier_timelines};
}

}  // namespace quorra::cli
