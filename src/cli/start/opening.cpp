#include "cli/start/opening.h"

#include <fmt/format.h>

#include "api/export/export.h"
#include "cli/start/scout.h"
#include "cluster/roster/assignment.h"
#include "cluster/roster/host_config.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "study/config/study_file.h"
#include "study/directory/high_water_mark.h"
#include "study/directory/names.h"
#include "study/directory/trust.h"
#include "study/directory/whereabouts.h"
#include "study/mesh/measuring.h"
#include "study/mesh/solver_file.h"
#include "study/mesh/study_fingerprint.h"
#include "study/sizing/memory.h"

namespace quorra::cli {
namespace {

namespace fs = std::filesystem;

void check_vacant(const fs::path& path, const study::Study& study) {
  if (is_there(path / study::Entry::kNodes) || is_there(path / study::Entry::kRoster)) {
    throw UserError(
        fmt::format("{} holds a study's data, but its file `identity` is missing.\n  Nothing was "
                    "changed. Restore that file, or use another --dir.",
                    path.string()));
  }
  if (read_file(path / study::Entry::kStudyFile).value_or(study.text) != study.text) {
    throw UserError(fmt::format(
        "{} has a study.toml of its own, which would be taken for this study's.\n  Nothing was "
        "changed. Use another --dir.",
        path.string()));
  }
  study::StudyDirectory::check_vacant(path);
  study::check_no_study_is_missing(path);
}

void set_count(cluster::Roster& roster, cluster::Role role, size_t wanted,
               const std::vector<cluster::HostConfig>& host_configs) {
  for (size_t count = cluster::active(roster, role).size(); count < wanted; ++count) {
    cluster::add_node(roster, role, cluster::least_busy(roster, role, host_configs), false);
  }
  // Coordinators and etcd members that are not needed simply become spares.
  if (role == cluster::Role::kRank) cluster::keep_only_ranks(roster, wanted);
}

// The file's count, less those that were drained from hosts that stay, unless the file has changed.
size_t count_wanted(const cluster::Roster& roster, cluster::Role role, size_t now, size_t before) {
  const size_t drained = std::ranges::count_if(roster.specs(), [&](const cluster::NodeSpec& spec) {
    return spec.role == role && spec.state == cluster::NodeSpec::State::kRetired &&
           !cluster::active(roster, cluster::Role::kSupervisor, spec.host_config.host).empty();
  });
  return now == before ? now - std::min(now, drained) : now;
}

// Where runs are packed beside the servers, a host without a rank would only cost them a core.
size_t hosts_to_use(const study::Study& study, const HostOptions& host_options) {
  if (host_options.server_nodes != 0) return host_options.server_nodes;
  const bool shared =
      host_options.are_an_allocation && study.runs.scheduler == study::SchedulerKind::kPacked;
  return shared ? std::max<size_t>(cluster::kHostsForQuorum, study.server.ranks) : SIZE_MAX;
}

std::vector<cluster::HostConfig> listed_hosts(const cluster::Roster& roster,
                                              const study::Study& study,
                                              const HostOptions& host_options) {
  cluster::HostConfig host_config = asked_host_config(study, host_options);
  std::vector<cluster::HostConfig> host_configs;
  for (const std::string& host : host_options.hosts) {
    if (host_configs.size() == hosts_to_use(study, host_options)) break;
    host_config.host = host;
    const cluster::HostConfig complete = cluster::complete_host_config(roster, host_config);
    if (!std::ranges::count(host_configs, complete.host, &cluster::HostConfig::host))
      host_configs.push_back(complete);
  }
  return host_configs;
}

study::Machine machine_of_ranks(const study::StudyDirectory& directory,
                                const cluster::HostConfig& host_config) {
  return study::this_machine(host_config.data_dir.empty() ? directory.path()
                                                          : fs::path(host_config.data_dir));
}

// The hosts are taken to be like this machine, if it is one of them. Packed runs need the
// cores themselves.
uint32_t ranks_unasked(const study::Study& study, const study::Layout& layout,
                       const std::vector<cluster::HostConfig>& host_configs) {
  const auto hosts = static_cast<uint32_t>(host_configs.size());
  const uint32_t fewest =
      hosts >= cluster::kHostsForQuorum ? cluster::kHostsForQuorum : study.server.ranks;
  if (study.runs.scheduler == study::SchedulerKind::kPacked ||
      std::ranges::none_of(host_configs, cluster::is_this_machine, &cluster::HostConfig::host))
    return fewest;
  const uint32_t each = study::ranks_worth_a_host(study, layout, study::this_machine("."), hosts);
  return each > 1 ? std::max(each * hosts, fewest) : fewest;
}

// Before the directory is made, which would fix the very sizes that a refusal asks to lower.
void check_room_to_begin(const fs::path& path, const study::Study& study,
                         const study::Layout& layout, const HostOptions& host_options) {
  const std::string& data_dir = host_options.host_config.data_dir;
  const study::Machine machine = study::this_machine(data_dir.empty() ? path : fs::path(data_dir));
  const study::Needs needs = study::needs_of(study, layout);
  const std::vector<std::string>& hosts = host_options.hosts;
  study::Share share{host_options.ranks.value_or(study.server.ranks), study.server.ranks};
  if (!hosts.empty()) {
    const auto used =
        static_cast<uint32_t>(std::min(hosts.size(), hosts_to_use(study, host_options)));
    const auto here = std::find_if(hosts.begin(), hosts.begin() + used, cluster::is_this_machine);
    const auto turn = static_cast<uint32_t>(here - hosts.begin());
    share.here = turn == used ? 0 : (share.here + used - 1 - turn) / used;
  }
  study::MemoryPlan(study, layout, study.runs.count).check(machine, share);
  if (!hosts.empty() && data_dir.empty()) share.here = share.all;  // the directory is shared
  study::check_disk(study, needs, machine, share);
  fmt::print(stderr, "{}", study::disk_warning(study, needs, machine, share));
  if (!data_dir.empty()) share.here = 0;
  fmt::print(stderr, "{}",
             study::maps_warning(study, needs, study::this_machine(path), share,
                                 double(api::maps_file_bytes(study, layout))));
  study::check_descriptor_limit(descriptor_limit());
}

// Likewise, what prepare_start() would refuse only once there is a study.
void check_options(const fs::path& path, const study::Study& study,
                   const HostOptions& host_options) {
  const cluster::HostConfig asked = asked_host_config(study, host_options);
  cluster::check_first_host(asked);
  if (!host_options.group.empty()) study::group_to_open_to(path, host_options.group);
  if (asked.data_dir.empty()) return;
  const study::Trust trust(path);
  trust.check_data_dir(fs::absolute(asked.data_dir));
  trust.check_way_to_make(fs::path(asked.data_dir) / ".");
}

// Another host's directory might know better than this one's.
bool is_yet_to_begin(const cluster::Roster& roster) {
  return study::FileHighWaterMark(roster.directory(), "").read() == 0 &&
         std::ranges::all_of(roster.specs(), [&](const cluster::NodeSpec& spec) {
           return roster.is_shared_with(spec.host_config.host);
         });
}

// Or its ranks would be dealt out like those whose folders are here, and would start empty.
void check_may_be_listed(const cluster::Roster& roster, const std::string& host) {
  if (cluster::active(roster, cluster::Role::kSupervisor, host).empty() ||
      roster.is_shared_with(host)) {
    return;
  }
  throw UserError(
      fmt::format("{0} has a directory of its own, so it cannot be started from this one.\n  "
                  "Nothing was changed. Leave it out of --hosts, and then give `quorra boot --host "
                  "{0}` there.",
                  host));
}

// Ranks are added or drained to match `server` only with `recount`.
void deal(cluster::Roster& roster, const study::ServerSpec& server, bool recount,
          const HostOptions& host_options, const std::vector<cluster::HostConfig>& host_configs,
          const HostStart& start) {
  const bool listed = !host_options.hosts.empty();
  const bool on_new_host =
      cluster::active(roster, cluster::Role::kSupervisor, start.host_config.host).empty();
  const bool has_no_data = is_yet_to_begin(roster);
  Scout scout(roster, listed ? host_configs : std::vector<cluster::HostConfig>(),
              host_options.remote_shell);
  const cluster::FindsData finds_data = [&](const std::string& host,
                                            const cluster::NodeSpec& rank) {
    return has_no_data || scout.finds_data(host, rank);
  };

  for (const cluster::HostConfig& host_config : host_configs) {
    if (host_config.host != start.host_config.host) check_may_be_listed(roster, host_config.host);
    cluster::configure_host(roster, host_config);
    cluster::give_back_nodes(roster, host_config.host, finds_data);
  }
  // A host that the study has already is only resuming, and the others may be about to boot.
  if (!host_options.ranks && (listed || on_new_host))
    cluster::adopt_abandoned_nodes(roster, host_configs, start.decision.running, finds_data);
  cluster::configure_host(roster, start.host_config);
  const study::ServerSpec before = cluster::start_keys(roster).server;
  const auto top_up = [&](cluster::Role role, size_t now, size_t was) {
    const std::vector<cluster::HostConfig> hosts =
        now == was ? cluster::hosts_open_to(roster, role, host_configs) : host_configs;
    set_count(roster, role, std::max(count_wanted(roster, role, now, was), hosts.size()), hosts);
  };
  top_up(cluster::Role::kCoordinator, server.coordinators, before.coordinators);
  if (server.etcd.empty()) top_up(cluster::Role::kEtcd, server.etcd_members, before.etcd_members);
  if (recount) set_count(roster, cluster::Role::kRank, server.ranks, host_configs);
  for (const cluster::HostConfig& host_config : host_configs)
    cluster::keep_enough_ranks(roster, host_config.host, study::fewest_replicas(server));
  if (!listed) return;
  cluster::spread_nodes(roster, host_configs, start.decision.running, finds_data,
                        [&](const std::string& host) { return scout.can_start(host); });
}

void borrow_to_read(cluster::Roster& roster, const HostStart& start) {
  const cluster::HostConfig& here = start.host_config;
  const bool on_new_host = cluster::active(roster, cluster::Role::kSupervisor, here.host).empty();
  cluster::configure_host(roster, here);
  if (on_new_host) {
    cluster::NodeSpec supervisor = roster.spec(cluster::supervisor_name(here.host)).value();
    supervisor.home = cluster::Home();
    roster.set(supervisor);
  }
  if (!start.decision.was_up) cluster::borrow_nodes(roster, here, start.decision.running);
}

}  // namespace

study::StudyDirectory open_or_create(const fs::path& path, const study::Study& study,
                                     const HostOptions& host_options) {
  if (study::StudyDirectory::holds_study(path)) {
    const study::StudyDirectory directory(path);
    study::check_run_count(directory.layout(), study.runs.count);
    study::check_name(path);  // again, now that it is held
    study::note_name(path, directory);
    return directory;
  }
  check_vacant(path, study);
  for (const auto& [name, cells, mesh] : study.places) {
    if (mesh && !mesh->is_grid()) study::read_checked_mesh(*mesh, cells);
  }
  const study::Layout layout = study.fresh_layout();
  for (uint32_t place = 0; place < study.places.size(); ++place) {
    for (const std::string& name : study::measures_used(layout, place))
      study::measure_cells(study.places[place], name);
  }
  study::check_run_count(layout, study.runs.count);
  check_room_to_begin(path, study, layout, host_options);
  check_options(path, study, host_options);
  fmt::print(stderr, "{}", study::Trust(path).warning_about_folders_above(path));
  auto directory = study::StudyDirectory::create(path, study);
  study::note_name(path, directory);
  return directory;
}

cluster::HostConfig asked_host_config(const study::Study& study, const HostOptions& host_options) {
  cluster::HostConfig asked = host_options.host_config;
  if (asked.host.empty()) asked.host = study.server.host;
  if (asked.base_port == 0) asked.base_port = study.server.base_port;
  return asked;
}

std::string host_for_jobs(const study::Study& study, const study::StudyDirectory& directory) {
  const study::SchedulerKind kind = study.runs.scheduler;
  const bool run_elsewhere = study::kSchedulers[static_cast<size_t>(kind)].uses_other_machines;
  return run_elsewhere ? cluster::host_in_place_of_loopback(cluster::Roster(directory)) : "";
}

uint32_t ranks_to_begin(const HostStart& start) {
  const study::StudyDirectory& directory = start.roster.directory();
  const bool is_new =
      start.others_mark == 0 && study::FileHighWaterMark(directory, "").heed_notes().read() == 0;
  return is_new ? directory.layout().home_ranks : 0;
}

Assignment assign_nodes(const study::Study& study, const HostOptions& host_options,
                        Request::Command command, const HostStart& start, bool lowers_ranks) {
  const cluster::HostConfig& here = start.host_config;
  const study::StudyDirectory& directory = start.roster.directory();
  cluster::Roster roster = start.roster;
  std::vector<cluster::HostConfig> host_configs =
      host_options.hosts.empty() ? std::vector{here} : listed_hosts(roster, study, host_options);
  const bool founding = is_first_start(roster);
  const cluster::StartKeys before = cluster::start_keys(roster);

  if (!start.decision.was_up) cluster::give_back_nodes(roster);
  if (command == Request::Command::kRead && !founding) {
    borrow_to_read(roster, start);
  } else {
    const bool recount = founding || study.server.ranks != before.server.ranks;
    study::ServerSpec server = study.server;
    if (founding && !server.ranks_given)
      server.ranks = ranks_unasked(study, directory.layout(), host_configs);
    if (founding) server.ranks = host_options.ranks.value_or(server.ranks);
    deal(roster, server, recount, host_options, host_configs, start);
    while (lowers_ranks &&
           cluster::active(roster, cluster::Role::kRank).size() < ranks_to_begin(start))
      cluster::add_node(roster, cluster::Role::kRank,
                        cluster::least_busy(roster, cluster::Role::kRank, host_configs), false);
  }
  check_room(directory, roster, study, here, 0);
  // Hosts that are started together, and have no data folders, all write to the study's directory.
  const bool one_disk = !host_options.hosts.empty() && here.data_dir.empty();
  const uint32_t on_this_disk =
      one_disk ? study.server.ranks
               : cluster::active(roster, cluster::Role::kRank, here.host).size();
  study::check_room_for_kept_values(
      study, directory.layout(),
      founding ? 0
               : std::max(before.runs,
                          study::read_cache(directory.path()).value_or(study::Cache()).mark.runs),
      machine_of_ranks(directory, here), {on_this_disk, study.server.ranks});

  std::erase_if(host_configs, [&](const cluster::HostConfig& host_config) {
    return host_config.host == here.host;
  });
  host_configs.insert(host_configs.begin(), here);
  return {std::move(roster), std::move(host_configs)};
}

void check_room(const study::StudyDirectory& directory, const cluster::Roster& roster,
                const study::Study& study, const cluster::HostConfig& host_config, uint32_t more) {
  const uint32_t here =
      cluster::active(roster, cluster::Role::kRank, host_config.host).size() + more;
  const uint32_t all = std::max<uint32_t>(
      cluster::active(roster, cluster::Role::kRank).size() + more, study.server.ranks);
  const auto stored = more == 0 ? cluster::cached_definition(roster) : std::nullopt;
  study::MemoryPlan(study, directory.layout(), study.runs.count)
      .check(study::this_machine(directory.path()), {here, all},
             stored ? stored->definition.table.view().size() : 0);
  study::check_room_for_kept_values(study, directory.layout(), 0,
                                    machine_of_ranks(directory, host_config), {more, all});
  study::check_descriptor_limit(descriptor_limit());
  if (here == 0) return;
  const size_t needed = study::descriptors_needed(study, directory.layout(),
                                                  study::solver_ranks_in(study.runs.command));
  fmt::print(stderr, "{}", study::descriptor_warning(needed, descriptor_limit()));
}

}  // namespace quorra::cli
