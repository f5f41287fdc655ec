#include "cli/operate/restore.h"

#include <fmt/format.h>

#include <thread>

#include "cli/operate/invitation.h"
#include "cluster/roster/assignment.h"
#include "platform/env/loop.h"
#include "platform/os/files.h"
#include "study/directory/origin.h"

namespace quorra::cli {
namespace {

namespace fs = std::filesystem;

constexpr auto kWaitForOldProcesses = 30s;

std::vector<cluster::NodeSpec> serving(const cluster::Roster& roster) {
  std::vector<cluster::NodeSpec> specs = roster.specs();
  std::erase_if(specs, [](const cluster::NodeSpec& spec) {
    return spec.state == cluster::NodeSpec::State::kRetired;
  });
  return specs;
}

// Those whose data is on another disk or host, and has not been put in nodes/ by hand.
std::vector<cluster::NodeSpec> ranks_outside(const cluster::Roster& roster) {
  std::vector<cluster::NodeSpec> ranks = serving(roster);
  std::erase_if(ranks, [&](cluster::NodeSpec spec) {
    const bool kept_here = std::exchange(spec.host_config.data_dir, {}).empty() &&
                           cluster::uses_this_directory(roster, spec.host_config.host);
    return spec.role != cluster::Role::kRank || kept_here || fs::exists(roster.data_dir(spec));
  });
  return ranks;
}

std::string list_of(const cluster::Roster& roster, const std::vector<cluster::NodeSpec>& ranks) {
  std::string list;
  for (const cluster::NodeSpec& rank : ranks) {
    list += fmt::format("\n    {}: on {}, in {}", rank.name, rank.host_config.host,
                        rank.host_config.data_dir.empty() ? "that host's own directory"
                                                          : roster.data_dir(rank).string());
  }
  return list;
}

// The links, among the folders that servers and jobs write in, that lead out of the directory. A
// copy has the same links as its original, so the two would write in the same place.
std::vector<fs::path> links_out_of(const study::StudyDirectory& directory) {
  std::vector<fs::path> entries;
  for (const char* folder :
       {"nodes", "roster", "locks", "witness", "coordinators", "launcher", "runs", "logs"}) {
    entries.push_back(directory.path() / folder);
  }
  if (const fs::path nodes = directory.path() / "nodes"; !directory.place_outside(nodes)) {
    std::error_code missing;
    entries.insert(entries.end(), fs::recursive_directory_iterator(nodes, missing), {});
  }
  std::erase_if(entries, [&](const fs::path& entry) {
    return !fs::is_symlink(entry) || !directory.place_outside(entry);
  });
  return entries;
}

void refuse_links(const study::StudyDirectory& copy, const std::vector<fs::path>& links) {
  if (links.empty()) return;
  std::string list;
  for (const fs::path& link : links) {
    list += fmt::format("\n    {} -> {}", link.string(), fs::read_symlink(link).string());
  }
  throw UserError(fmt::format(
      "{} is a copy of a study's directory, with links that lead out of it:{}\n  Nothing was "
      "changed, since the original may be using what they lead to. Put a copy of that in place of "
      "each link; or, if the original is not wanted, move it away and use `quorra restore`.",
      copy.path().string(), list));
}

void check_links_are_not_the_originals(const study::StudyDirectory& backup) {
  const std::optional<fs::path> original = study::original_of(backup.path());
  if (!original) return;
  std::vector<fs::path> shared = links_out_of(backup);
  std::erase_if(shared, [&](const fs::path& link) {
    std::error_code missing;
    return !fs::equivalent(link, *original / link.lexically_relative(backup.path()), missing);
  });
  refuse_links(backup, shared);
}

// Every host now counts as one that has stopped, whose nodes the next start may take over.
void move_all_nodes_inside(cluster::Roster& roster, bool keep_ports) {
  for (cluster::NodeSpec spec : serving(roster)) {
    spec.host_config.data_dir.clear();
    if (!keep_ports) spec.host_config.base_port = spec.port = 0;
    roster.set(spec);
    if (spec.role == cluster::Role::kSupervisor) FileLock::try_take(roster.lock_file(spec.name));
  }
}

void repoint_data(cluster::Roster& roster, const fs::path& data_dir) {
  for (cluster::NodeSpec spec : serving(roster)) {
    if (spec.host_config.data_dir.empty() ||
        !cluster::uses_this_directory(roster, spec.host_config.host))
      continue;
    spec.host_config.data_dir =
        fs::absolute(data_dir) / fs::path(spec.host_config.data_dir).filename();
    roster.set(spec);
  }
}

// Processes of a study that the copy was written over stop by themselves.
void await_lock(const cluster::Roster& roster, const std::string& name) {
  const fs::path lock = roster.lock_file(name);
  std::error_code missing;
  if (fs::hard_link_count(lock, missing) > 1 && !missing) replace_file(lock, "");  // the original's
  const auto deadline = std::chrono::steady_clock::now() + kWaitForOldProcesses;
  while (const std::optional<int> pid = FileLock::holder(lock)) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw UserError(
          fmt::format("{} is held by process {}, of the study that was here before.\n  Nothing was "
                      "changed. End that process, on whichever host it runs.",
                      lock.string(), *pid));
    }
    std::this_thread::sleep_for(50ms);
  }
}

// All that a copy says of processes is about the original's. So is etcd's data, since each timeline
// has its own keys there, and fills them from the ranks.
void forget_processes(const study::StudyDirectory& directory) {
  const cluster::Roster roster(directory);
  await_lock(roster, cluster::Roster::kRunLock);
  for (const cluster::NodeSpec& spec : roster.specs()) await_lock(roster, spec.name);
  for (cluster::NodeSpec spec : roster.specs()) {
    spec.host_config.data_dir.clear();
    if (spec.role == cluster::Role::kEtcd) fs::remove_all(roster.data_dir(spec));
  }
  cluster::Roster::forget_processes(directory);
  fs::remove_all(directory.path() / "coordinators");
}

study::Lineage new_lineage(const study::StudyDirectory& directory) {
  study::Lineage lineage{study::StudyDirectory::new_secret(), directory.earlier_timelines()};
  lineage.earlier_timelines.push_back(directory.timeline_on_disk());
  return lineage;
}

void make_self_contained(const study::StudyDirectory& directory) {
  const bool original_is_here = study::original_of(directory.path()).has_value();
  forget_processes(directory);
  cluster::Roster roster(directory);
  move_all_nodes_inside(roster, !original_is_here);
  directory.begin_timeline(new_lineage(directory));
}

void check_data_is_not_the_originals(const study::StudyDirectory& backup,
                                     const RestoreOptions& options) {
  const std::optional<fs::path> original = study::original_of(backup.path());
  if (!original) return;
  const cluster::Roster roster(backup);
  std::vector<cluster::NodeSpec> shared = ranks_outside(roster);
  std::erase_if(shared, [&](const cluster::NodeSpec& rank) {
    std::error_code ignored;
    const fs::path was = fs::path(rank.host_config.data_dir).parent_path();
    return was.empty() || !cluster::uses_this_directory(roster, rank.host_config.host) ||
           (!options.data_dir.empty() && !fs::equivalent(options.data_dir, was, ignored));
  });
  if (shared.empty()) return;
  throw UserError(fmt::format(
      "{} is a copy of {}, and would take that study's data:{}\n  Nothing was changed. Name a copy "
      "of the data with --data-dir; or, if the original is not wanted, move it away first.",
      backup.path().string(), original->string(), list_of(roster, shared)));
}

}  // namespace

void separate_copy(const study::StudyDirectory& copy) {
  refuse_links(copy, links_out_of(copy));
  const cluster::Roster roster(copy);
  if (const std::vector<cluster::NodeSpec> outside = ranks_outside(roster); !outside.empty()) {
    throw UserError(fmt::format(
        "{0} is a copy of a study's directory, without the data of these ranks:{1}\n  Nothing was "
        "started, since the original may be using that data. Copy each of those folders into "
        "{0}/nodes; or, if the copy is to replace the original, use `quorra restore`.",
        copy.path().string(), list_of(roster, outside)));
  }
  make_self_contained(copy);
  fmt::print(stderr,
             "note: {} is a copy, or has come from another disk. It is now a study of its own, "
             "with a new secret, and lacks any run that the original has counted since.\n",
             copy.path().string());
}

void restore(const study::StudyDirectory& backup, const RestoreOptions& options) {
  const cluster::Roster before(backup);
  const auto runs = [&](const cluster::NodeSpec& spec) {
    return FileLock::holder(before.lock_file(spec.name)).has_value();
  };
  if (!backup.is_copy() && std::ranges::any_of(before.specs(), runs)) {
    throw UserError(
        fmt::format("the study in {} is running.\n  Nothing was changed. Stop it with `quorra "
                    "down`, put the backup in its place, and then restore that.",
                    backup.path().string()));
  }
  check_links_are_not_the_originals(backup);
  if (options.invitation.empty() && ranks_outside(before).empty()) {
    return make_self_contained(backup);
  }
  const study::Lineage next = options.invitation.empty()
                                  ? new_lineage(backup)
                                  : lineage_to_join(options.invitation, backup);
  check_data_is_not_the_originals(backup, options);

  forget_processes(backup);
  cluster::Roster roster(backup);
  if (!options.data_dir.empty()) repoint_data(roster, options.data_dir);
  if (!options.invitation.empty()) {
    backup.begin_timeline(next);
    return accept_invitation(options.invitation, backup.path());
  }
  // Kept, since a start tells by it that a rank has had data, and must not begin empty.
  for (const cluster::NodeSpec& spec : before.specs()) {
    roster.set(spec.name, cluster::NodeStatus{.dir = before.node_status(spec.name).dir});
  }
  backup.begin_timeline(next);
}

}  // namespace quorra::cli
