#include "cli/operate/restore.h"

#include <fmt/format.h>

#include "cli/operate/invitation.h"
#include "cluster/roster/assignment.h"
#include "cluster/roster/gossip.h"
#include "cluster/roster/node_lock.h"
#include "launcher/files/unfinished_runs.h"
#include "launcher/node.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/high_water_mark.h"
#include "study/directory/origin.h"
#include "study/directory/stamp.h"

namespace quorra::cli {
namespace {

namespace fs = std::filesystem;

// As in a copy that is made of hard links.
// What is out of this user's reach cannot be written either, but a look that fails is no answer.
bool leads_to(const fs::path& one, const fs::path& other) try {
  return is_same_file(one, other);
} catch (const FileError& error) {
  if (may_pass(error.code())) throw;
  return false;
}

bool is_shared(const fs::path& lock) {
  return fs::exists(reach(lock)) && fs::hard_link_count(reach(lock)) > 1;
}

void check_stopped(const study::StudyDirectory& backup, const RestoreOptions& options) {
  cluster::Roster roster(backup, cluster::Roster::Changes::kInMemory);
  const std::string path = backup.path();
  const cluster::LockWatch locks(roster.lock_files());
  const auto is_held = [&](const fs::path& lock) {
    return !is_shared(lock) && locks.is_held(lock);
  };
  if (std::ranges::any_of(roster.lock_files(), is_held)) {
    throw UserError(
        fmt::format("the study in {} is running.\n  Nothing was changed. Stop it with `quorra "
                    "down`, put the backup in its place, and then restore that.",
                    path));
  }
  if (options.force) return;
  if (roster.mode().kind != cluster::ServerMode::Kind::kDown) {
    throw UserError(fmt::format(
        "the files in {} say that the study is running.\n  Nothing was changed. If this is the "
        "study itself, even through another mount, stop it with `quorra down` where it runs. If it "
        "is a copy that was made without that, add --force.",
        path));
  }
  if (options.gathered || !options.invitation.empty()) return;
  for (const std::string& host : cluster::gossip_once(backup, roster).answering) {
    if (roster.is_shared_with(host)) continue;
    throw UserError(fmt::format(
        "the study is running on {}, and a restore would leave its newer runs behind.\n  Nothing "
        "was changed. To bring this host back into it, use `quorra boot --dir {}`. To set the "
        "whole "
        "study back, stop it first, or add --force.",
        host, path));
  }
}

bool is_still_there(const study::DataOwner& owner) try {
  return study::StudyDirectory(owner.study.path).timeline() == owner.timeline;
} catch (const FileError& error) {
  return may_pass(error.code());
} catch (const UserError&) {
  return false;
}

// In a --data-dir like /tmp, a stranger may have taken the name that the data had. A folder that
// passes is held until the program exits.
bool may_read_data(const study::StudyDirectory& backup, const fs::path& data_folder) {
  if (data_folder.empty()) return true;
  const FolderOnTrial folder(data_folder);
  return folder && study::Trust(backup.path()).trusts_owner_of(folder) && folder.hold();
}

// An original that has been renamed or restored since the backup is found through its data.
std::optional<fs::path> find_original(const study::StudyDirectory& backup,
                                      const cluster::Roster& roster) {
  if (auto original = study::original_of(backup.path())) return original;
  for (const cluster::NodeSpec& spec : roster.specs()) {
    if (spec.role != cluster::Role::kRank || !roster.is_shared_with(spec.host_config.host) ||
        !may_read_data(backup, spec.host_config.data_dir))
      continue;
    const fs::path data = roster.data_dir(spec);
    const auto owner = study::owner_of(backup.place_outside(data).value_or(data));
    if (owner && !is_same_file(owner->study.path, backup.path()) && is_still_there(*owner))
      return owner->study.path;
  }
  return std::nullopt;
}

// A copy has the same links as its original, so the two would write in the same place.
void check_links(const study::StudyDirectory& backup, const fs::path& original) {
  std::vector<fs::path> entries;
  for (const study::EntryFacts& facts : study::kEntries) {
    if (facts.kind == study::EntryKind::kWorkspace) entries.push_back(backup.path() / facts.entry);
  }
  if (const fs::path nodes = backup.path() / study::Entry::kNodes; !backup.place_outside(nodes)) {
    std::error_code missing;
    entries.insert(entries.end(), fs::recursive_directory_iterator(nodes, missing), {});
  }
  std::string list;
  for (const fs::path& entry : entries) {
    if (fs::is_symlink(entry) &&
        leads_to(entry, original / entry.lexically_relative(backup.path()))) {
      list += fmt::format("\n    {} -> {}", entry.string(), fs::read_symlink(entry).string());
    }
  }
  if (list.empty()) return;
  throw UserError(fmt::format(
      "{} is a copy of {}, and would write in that study's files through these links:{}\n  Nothing "
      "was changed. Put a copy of what each leads to in its place; or, if the original is not "
      "wanted, move it away first.",
      backup.path().string(), original.string(), list));
}

// Empty if the node's data is in the study's directory.
std::string data_folder_now(const cluster::NodeSpec& spec, const RestoreOptions& options) {
  const std::string& before = spec.host_config.data_dir;
  if (options.gathered || before.empty()) return "";
  if (options.data_dir.empty()) return before;
  return fs::absolute(options.data_dir) / fs::path(before).filename();
}

// The nodes that this directory has the data of, as they will be once it is restored.
std::vector<cluster::NodeSpec> restored_specs(const cluster::Roster& roster,
                                              const RestoreOptions& options, bool beside_original) {
  std::vector<cluster::NodeSpec> specs;
  for (cluster::NodeSpec spec : roster.specs()) {
    if (spec.state == cluster::NodeSpec::State::kRetired ||
        !(options.gathered || roster.is_shared_with(spec.host_config.host))) {
      continue;
    }
    spec.host_config.data_dir = data_folder_now(spec, options);
    if (beside_original) spec.host_config.base_port = spec.port = 0;
    specs.push_back(spec);
  }
  return specs;
}

// A restore that was cut short may have changed the copy's own record of that.
fs::path originals_folder(const fs::path& original, const cluster::Roster& copy,
                          const cluster::NodeSpec& rank) {
  try {
    const cluster::Roster roster(study::StudyDirectory(original),
                                 cluster::Roster::Changes::kInMemory);
    if (const auto spec = roster.spec(rank.name)) return roster.data_dir(*spec);
  } catch (const UserError&) {
    // The copy's record is the cautious guess.
  }
  return copy.data_dir(rank);
}

void check_data(const cluster::Roster& roster, const cluster::NodeSpec& spec,
                const RestoreOptions& options, const std::optional<fs::path>& original) {
  const cluster::NodeSpec before = roster.spec(spec.name).value();
  const fs::path now = roster.data_dir(spec);
  const fs::path was = original && !options.data_dir.empty() && roster.data_dir(before) == now
                           ? originals_folder(*original, roster, before)
                           : roster.data_dir(before);
  if (options.gathered && !fs::exists(now)) {
    throw UserError(
        fmt::format("{} is missing.\n  Nothing was changed. Copy the folder of {} there, from the "
                    "backup of {}, and likewise every other rank's.",
                    now.string(), spec.name, spec.host_config.host));
  }
  if (original && !before.host_config.data_dir.empty() && (was == now || leads_to(was, now))) {
    throw UserError(fmt::format(
        "this is a copy of {}, and would take that study's data, such as {}.\n  Nothing was "
        "changed. "
        "Name a copy of the data with --data-dir; or, if the original is not wanted, move it away "
        "first.",
        original->string(), now.string()));
  }
}

// All that a copy says of processes is about the original's. So is etcd's data, since each timeline
// has its own keys there, and fills them from the ranks.
void forget_processes(const study::StudyDirectory& backup, const cluster::Roster& roster) {
  for (const fs::path& lock : roster.lock_files()) {
    if (is_shared(lock)) replace_file(lock, "");
  }
  for (const cluster::NodeSpec& spec : roster.specs()) {
    if (spec.role == cluster::Role::kEtcd)
      fs::remove_all(reach_name(backup.path() / study::Entry::kNodes / spec.name));
  }
  cluster::Roster::forget_processes(backup);
  launcher::forget_jobs(backup);
  fs::remove_all(reach_name(backup.path() / study::Entry::kCoordinators));
}

// How the stop that a rank's folder is from compares with the directory's. Equal if none can tell.
std::strong_ordering stop_of_data(const cluster::Roster& roster, const cluster::NodeSpec& rank) {
  const uint64_t known = roster.starts(rank.name);
  std::optional<study::Stamp> stamp;
  if (rank.role == cluster::Role::kRank && known != cluster::Roster::kAnyStarts &&
      may_read_data(roster.directory(), rank.host_config.data_dir))
    stamp = study::stamp_in(roster.data_dir(rank));
  return stamp ? study::compare_stops(stamp->starts, stamp->stopped, known)
               : std::strong_ordering::equal;
}

// A backup's directory tells how far its ranks' data should go. But --force takes data that has
// gone further, or that has been set back without the study's own directory. Gathered folders may
// be from hosts whose last counts never reached this directory.
void accept_data(const study::StudyDirectory& backup, cluster::Roster& roster,
                 const std::vector<cluster::NodeSpec>& specs, const RestoreOptions& options) {
  const bool in_place = study::examine_origin(backup.path()) != study::Origin::kMaybeCopy;
  if (in_place) study::FileHighWaterMark::lower(backup);
  const auto is_later = [&](const cluster::NodeSpec& spec) {
    return !spec.host_config.data_dir.empty() && stop_of_data(roster, spec) > 0;
  };
  const bool is_forced = options.force && (in_place || std::ranges::any_of(specs, is_later));
  // Ranks that were added after the backup get the same names when they are added again.
  roster.set_starts(cluster::Roster::kOtherRanks, is_forced ? cluster::Roster::kAnyStarts : 0);
  if (!options.gathered && !is_forced) return;
  for (const cluster::NodeSpec& spec : specs) {
    if (spec.role == cluster::Role::kRank)
      roster.set_starts(spec.name, cluster::Roster::kAnyStarts);
  }
}

// The ledger of a later backup would win over the others, whose shards could never catch up with
// it. So each rank must have got as far as the first host's directory says.
void check_hosts_are_of_one_stop(const study::StudyDirectory& backup,
                                 const RestoreOptions& options) {
  if (options.force) return;
  const cluster::Roster own(backup, cluster::Roster::Changes::kInMemory);
  const std::vector<cluster::MapItem> invited = roster_in(options.invitation, backup.path());
  for (cluster::NodeSpec rank : own.specs()) {  // it may have been drained since, too
    const uint64_t starts = own.starts(rank.name);
    const uint64_t known = cluster::Roster::starts_in(invited, rank.name);
    if (rank.role != cluster::Role::kRank || !own.is_shared_with(rank.host_config.host) ||
        starts == cluster::Roster::kAnyStarts || known == cluster::Roster::kAnyStarts)
      continue;
    rank.host_config.data_dir = data_folder_now(rank, options);
    const bool stopped =
        !may_read_data(backup, rank.host_config.data_dir) ||
        study::stamp_in(own.data_dir(rank)).value_or(study::Stamp{.stopped = true}).stopped;
    const std::strong_ordering stop = study::compare_stops(starts, stopped, known);
    if (stop < 0) {
      throw UserError(fmt::format(
          "{} is an earlier backup than the one that the other host was restored from, so the "
          "study might wait for ever for the later runs.\n  Nothing was changed. Restore all hosts "
          "from backups of one stop. If this is all that is left of this host, and every other has "
          "the later backup, add --force.",
          backup.path().string()));
    }
    if (stop == 0) continue;
    const bool is_copy = study::examine_origin(backup.path()) == study::Origin::kMaybeCopy;
    throw UserError(fmt::format(
        "{} is {}, and {} has run since the backup that the other host was restored from.\n  "
        "Nothing was changed. Put in place this host's backup from the same stop. If that other "
        "backup is the older only because its host was off, or because a command was tried here "
        "while the others were stopped, add --force.",
        backup.path().string(), is_copy ? "a later backup" : "no backup", rank.name));
  }
}

// Likewise for a rank's folder that was copied apart from the directory. If a later one was not
// gathered, it may just not have been put back yet, and its rank refuses it when it starts.
void check_data_is_of_one_stop(const cluster::Roster& roster, const cluster::NodeSpec& rank,
                               const RestoreOptions& options) {
  if (options.force ||
      study::examine_origin(roster.directory().path()) != study::Origin::kMaybeCopy)
    return;
  const std::strong_ordering stop = stop_of_data(roster, rank);
  if (stop == 0 || (stop > 0 && !options.gathered)) return;
  throw UserError(fmt::format(
      "{} is from {} stop than {}, so the study might wait for ever for the later runs.\n  Nothing "
      "was changed. Put in place backups of one stop. If this folder is all that is left of {}, "
      "add --force.",
      roster.data_dir(rank).string(), stop < 0 ? "an earlier" : "a later",
      roster.directory().path().string(), rank.name));
}

// With the backup's own secret it would begin no timeline, and so take part beside its original.
// Only a restore that was cut short has that secret already.
void check_is_from_a_restore(const study::StudyDirectory& backup, const study::Lineage& invited,
                             const std::string& invitation) {
  const std::string timeline = backup.timeline();
  if (study::timeline_of(invited.secret) != timeline ||
      read_file(backup.path() / study::Entry::kRestoring) == timeline)
    return;
  throw UserError(fmt::format(
      "the study that {} invites to has not been restored since {} was part of it.\n  Nothing was "
      "changed. Use the invitation that `quorra restore` wrote on the first host. If this host has "
      "been restored already, start it with `quorra boot`.",
      invitation, backup.path().string()));
}

// A directory without ranks has no ledger to show that it is of the backup's time. What it knows of
// later times, such as a drain, would win over the restored roster. So it keeps only its `own`
// nodes.
void take_invitations_roster(const study::StudyDirectory& backup,
                             const std::vector<cluster::NodeSpec>& own,
                             const fs::path& invitation) {
  std::set<std::string> later;
  const cluster::Roster roster(backup, cluster::Roster::Changes::kInMemory);
  for (const auto& [key, item] : roster.map().items()) later.insert(key);
  for (const cluster::NodeSpec& spec : own) later.erase(spec.name + cluster::Roster::kSpecSuffix);
  std::vector<cluster::MapItem> items = roster_in(invitation, backup.path());
  std::erase_if(items, [&](const cluster::MapItem& item) {
    if (!later.contains(item.key)) return true;
    if (roster.map().items().at(item.key).version <= item.version) later.erase(item.key);
    return false;
  });
  cluster::Roster::forget(backup, [&](const std::string& key) { return later.contains(key); });
  cluster::Roster(backup).map().merge(items);
  study::FileHighWaterMark::lower(backup);
}

// Without the note they only begin again.
void pass_on_long_runs(const study::StudyDirectory& backup, const cluster::Roster& roster,
                       const std::string& timeline) try {
  const uint64_t stop = roster.map().version_of(cluster::Roster::kModeKey);
  if (const size_t lost = launcher::pass_on_unfinished_runs(backup, stop, timeline); lost > 0) {
    fmt::print(
        stderr,
        "warning: {} of the runs that were under way will begin again. Their restart folders "
        "in {} are not as the backup's stop left them, or were copied without their files' "
        "times.\n",
        lost, (backup.path() / study::Entry::kRuns).string());
  }
} catch (const std::runtime_error& error) {
  fmt::print(stderr, "warning: the runs that were under way will begin again: {}\n", error.what());
}

study::Lineage new_lineage(const study::StudyDirectory& directory) {
  study::Lineage lineage{study::StudyDirectory::new_secret(), directory.earlier_timelines()};
  lineage.earlier_timelines.push_back(directory.timeline());
  return lineage;
}

}  // namespace

void restore(const study::StudyDirectory& backup, const RestoreOptions& options) {
  check_stopped(backup, options);
  const study::Lineage next = options.invitation.empty()
                                  ? new_lineage(backup)
                                  : lineage_to_join(options.invitation, backup);
  if (!options.invitation.empty()) {
    check_is_from_a_restore(backup, next, options.invitation);
    check_hosts_are_of_one_stop(backup, options);
  }
  cluster::Roster roster(backup);
  const std::optional<fs::path> original = find_original(backup, roster);
  if (original) check_links(backup, *original);
  const std::vector<cluster::NodeSpec> specs =
      restored_specs(roster, options, original.has_value());
  for (const cluster::NodeSpec& spec : specs) {
    if (spec.role != cluster::Role::kRank) continue;
    check_data(roster, spec, options, original);
    check_data_is_of_one_stop(roster, spec, options);
  }

  WriteGuard::check();  // since some of what follows removes files
  pass_on_long_runs(backup, roster, study::timeline_of(next.secret));
  accept_data(backup, roster, specs, options);
  forget_processes(backup, roster);
  for (const cluster::NodeSpec& spec : specs) {
    roster.set(spec);
    // It then counts as a host that has stopped, whose nodes the next start may take over.
    if (spec.role == cluster::Role::kSupervisor) roster.share_with(spec.host_config.host);
  }
  if (!options.invitation.empty() &&
      !std::ranges::count(specs, cluster::Role::kRank, &cluster::NodeSpec::role))
    take_invitations_roster(backup, specs, options.invitation);
  const fs::path stale = backup.path() / study::Entry::kInvitation;
  if (!is_same_file(stale, options.invitation)) withdraw_invitation(stale);
  replace_file(backup.path() / study::Entry::kRestoring, study::timeline_of(next.secret));
  backup.begin_timeline(next);
}

bool has_unfinished_restore(const study::StudyDirectory& directory) {
  return read_file(directory.path() / study::Entry::kRestoring) == directory.timeline() &&
         study::examine_origin(directory.path()) != study::Origin::kMaybeCopy;
}

void finish_restore(const study::StudyDirectory& directory) {
  std::error_code ignored;
  fs::remove(reach(directory.path() / study::Entry::kRestoring), ignored);
}

}  // namespace quorra::cli
