#include "cli/operate/opening.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "cli/operate/restore.h"
#include "cluster/roster/assignment.h"
#include "cluster/roster/host_config.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "study/config/design_keys.h"
#include "study/config/revision.h"
#include "study/config/study_file.h"
#include "study/directory/trust.h"
#include "study/mesh/mesh.h"
#include "study/mesh/study_fingerprint.h"
#include "study/sizing/plan.h"

namespace quorra {
namespace {

namespace fs = std::filesystem;

// The roster's copy comes first, because the user's own file may be the one in the directory.
Study last_started(const StudyDirectory& directory, const Roster& roster) {
  const std::optional<StudyTexts> texts = roster.study_texts();
  return parse_study(texts ? texts->study : directory.study_text(), directory.study_file(),
                     directory.identity().home, directory.table_file());
}

// A study that has begun must start without its mesh's file, which this host may not have.
std::optional<MeshFingerprint> take_mesh(const StudyDirectory& directory, const Study& study,
                                         const Roster& roster) {
  if (!study.mesh) return std::nullopt;
  try {
    const MeshFingerprint fingerprint = fingerprint_of(*study.mesh, study.cells);
    if (!study.mesh->is_grid()) directory.store_mesh(study.mesh->file, fingerprint);
    return fingerprint;
  } catch (const UserError& error) {
    spdlog::warn("{}\n  Until then, the study keeps the mesh as it last was.", error.what());
    return roster.study_texts().value_or(StudyTexts()).mesh;
  }
}

void check_vacant(const fs::path& path, const Study& study) {
  if (fs::exists(path / "nodes") || fs::exists(path / "roster")) {
    throw UserError(
        fmt::format("{} holds a study's data, but its file `identity` is missing.\n  Nothing was "
                    "changed. Restore that file, or use another --dir.",
                    path.string()));
  }
  if (read_file(path / "study.toml").value_or(study.text) != study.text) {
    throw UserError(
        fmt::format("{} has a study.toml of its own, which would be overwritten.\n  Nothing was "
                    "changed. Use another --dir.",
                    path.string()));
  }
}

void set_count(Roster& roster, Role role, size_t wanted,
               const std::vector<HostConfig>& host_configs) {
  std::vector<NodeSpec> present = active(roster, role);
  for (size_t count = present.size(); count < wanted; ++count) {
    add_node(roster, role, least_busy(roster, role, host_configs), false);
  }
  // Coordinators and etcd members that are not needed simply become spares.
  for (; role == Role::kRank && present.size() > wanted; present.pop_back()) {
    present.back().state = NodeSpec::State::kLeaving;
    roster.set(present.back());
  }
}

HostConfig asked_host_config(const Study& study, const HostOptions& host_options) {
  HostConfig asked = host_options.host_config;
  if (asked.host.empty()) asked.host = study.server.host;
  if (asked.base_port == 0) asked.base_port = study.server.base_port;
  return asked;
}

std::vector<HostConfig> server_host_configs(const Roster& roster, const HostOptions& host_options,
                                            HostConfig host_config) {
  if (host_options.hosts.empty()) return {complete_host_config(roster, host_config)};
  std::vector<HostConfig> host_configs;
  for (const std::string& host : host_options.hosts) {
    host_config.host = host;
    host_configs.push_back(complete_host_config(roster, host_config));
  }
  return host_configs;
}

}  // namespace

StudyDirectory open_or_create(const fs::path& path, const Study& study,
                              const HostOptions& host_options) {
  if (StudyDirectory::holds_study(path)) {
    const StudyDirectory directory(path);
    const Study before = last_started(directory, Roster(directory));
    check_revision(before, study, directory.path());
    check_parameters_unchanged(before, study, directory.layout().estimator.planned_runs);
    check_run_count(directory.layout(), study.runs.count);
    if (!directory.is_copy()) return directory;
    separate_copy(directory);
    return StudyDirectory(path);
  }
  check_vacant(path, study);
  if (study.mesh && !study.mesh->is_grid()) read_mesh(study.mesh->file, study.cells);
  const Layout layout = study.fresh_layout();
  check_run_count(layout, study.runs.count);
  if (host_options.hosts.empty()) {
    const std::string& data_dir = host_options.host_config.data_dir;
    const Machine machine = this_machine(data_dir.empty() ? path : fs::path(data_dir));
    const Share share{host_options.ranks.value_or(study.server.ranks), study.server.ranks};
    check_memory(study, needs_of(study, layout), machine, share);
    check_disk(needs_of(study, layout), machine, share);
  }
  return StudyDirectory::create(path, study);
}

HostConfig host_config_here(const Roster& roster, const Study& study,
                            const HostOptions& host_options) {
  return local_host_config(roster, asked_host_config(study, host_options));
}

std::vector<HostConfig> assign_nodes(StudyDirectory& directory, Roster& roster, const Study& study,
                                     const HostOptions& host_options,
                                     const std::set<std::string>& answering) {
  const HostConfig here = host_config_here(roster, study, host_options);
  std::vector<HostConfig> host_configs =
      server_host_configs(roster, host_options, asked_host_config(study, host_options));
  const bool founding = !roster.study_texts();
  const uint32_t ranks_before = last_started(directory, roster).server.ranks;

  for (const HostConfig& host_config : host_configs) settle(roster, host_config);
  if (!host_options.ranks) adopt_abandoned_nodes(roster, host_configs, answering);
  settle(roster, here);
  set_count(roster, Role::kCoordinator,
            std::max<size_t>(study.server.coordinators, host_configs.size()), host_configs);
  if (study.server.etcd.empty()) {
    set_count(roster, Role::kEtcd, std::max<size_t>(study.server.etcd_members, host_configs.size()),
              host_configs);
  }
  if (founding) {
    set_count(roster, Role::kRank, host_options.ranks.value_or(study.server.ranks), host_configs);
  } else if (study.server.ranks != ranks_before) {
    set_count(roster, Role::kRank, study.server.ranks, host_configs);
  }
  check_room(directory, roster, study, here, 0);
  directory.revise(study);
  const std::optional<MeshFingerprint> mesh = take_mesh(directory, study, roster);
  roster.set(StudyTexts{study.text, study.table_text, mesh});
  directory.store_mesh_fingerprint(mesh);

  std::erase_if(host_configs,
                [&](const HostConfig& host_config) { return host_config.host == here.host; });
  host_configs.insert(host_configs.begin(), here);
  return host_configs;
}

void prepare_data_dir(const StudyDirectory& directory, const HostConfig& host_config) {
  // If it cannot be created, each node that needs it says so.
  if (!host_config.data_dir.empty()) Trust(directory.path()).make_checked(host_config.data_dir);
}

void check_room(const StudyDirectory& directory, const Roster& roster, const Study& study,
                const HostConfig& host_config, uint32_t more) {
  const uint32_t here = active(roster, Role::kRank, host_config.host).size() + more;
  const uint32_t all = active(roster, Role::kRank).size() + more;
  check_memory(study, needs_of(study, directory.layout()), this_machine(directory.path()),
               {here, std::max(all, study.server.ranks)});
  check_descriptor_limit(descriptor_limit());
  if (here == 0) return;
  const size_t needed =
      descriptors_needed(study, directory.layout(), solver_ranks_in(study.runs.command));
  fmt::print(stderr, "{}", descriptor_warning(needed, descriptor_limit()));
}

}  // namespace quorra
