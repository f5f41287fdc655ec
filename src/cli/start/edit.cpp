#include "cli/start/edit.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "api/client/definition.h"
#include "cli/operate/definition.h"
#include "cli/operate/given_file.h"
#include "cli/start/opening.h"
#include "cluster/roster/assignment.h"
#include "platform/os/files.h"
#include "study/config/merge.h"
#include "study/config/revision.h"
#include "study/config/study_file.h"
#include "study/mesh/solver_file.h"
#include "study/mesh/study_fingerprint.h"

namespace quorra::cli {
namespace {

// Coordinators that ask different ones would each be elected.
void check_same_etcd(const study::ServerSpec& before, const study::ServerSpec& now) {
  if (before.etcd == now.etcd ||
      std::ranges::find_first_of(before.etcd, now.etcd) != before.etcd.end())
    return;
  throw UserError(
      "server.etcd has changed, while the servers are up with the old etcd.\n  Nothing was "
      "changed. Stop them with `quorra down`, and give this command again.");
}

// As far as this directory can tell. The ledger has the last word.
void check_same_study(const study::StudyDirectory& directory, const cluster::Roster& roster,
                      const study::Study& study, bool servers_run) {
  if (servers_run) check_same_etcd(cluster::start_keys(roster).server, study.server);
  const std::optional<study::Cache> cache = cluster::cached_definition(roster);
  if (!cache) return study::check_fits(study, directory.layout(), directory.path());
  if (study::digest_of(cache->definition) == study::digest_of(study)) return;
  const study::Study before = study::study_of(cache->definition, directory);
  study::check_revision(before, study, directory.layout(), cache->mark.runs, directory.path());
}

bool replaces_only_itself(const study::Proposal& proposal) {
  return proposal.edits == std::vector{study::digest_of(proposal.definition)};
}

}  // namespace

Edit::Edit(study::StudyDirectory& directory, const std::filesystem::path& file, study::Study& study,
           const HostStart& start)
    : directory_(directory),
      study_(study),
      of_file_(study),
      given_(given_file(directory, file, study, is_first_start(start.roster))) {
  if (!is_first_start(start.roster)) apply_to_present(start);
  keeps_keys_ = will_be_stale(start.roster);
  check_same_study(directory, start.roster, study, !start.decision.running.empty() && !keeps_keys_);
  const cluster::StartKeys keys = cluster::start_keys(start.roster);
  if (keeps_keys_) study.server = keys.server;
  if (is_first_start(start.roster)) return;
  const size_t ranks = std::max<size_t>(cluster::active(start.roster, cluster::Role::kRank).size(),
                                        ranks_to_begin(start));
  lowers_ranks_ = study.server.ranks != keys.server.ranks && study.server.ranks < ranks;
  if (lowers_ranks_) {
    cluster::Roster fewer = start.roster;
    cluster::keep_only_ranks(fewer, study.server.ranks);
    check_room(directory, fewer, study, start.host_config, 0);
    study.server.ranks = keys.server.ranks;  // until the ledger has accepted the file
  }
  if (study::fewest_replicas(study.server) > keys.server.replicas) {
    fmt::print(stderr,
               "If you have raised replicas before, and did not lower it again, the study's disks "
               "have gone back.\n");
  }
}

// An edit starts from what the ledger has now, if a leader can say. A file that is as this
// directory last had it, on a host that has been away, is no edit.
void Edit::apply_to_present(const HostStart& start) {
  const std::optional<study::Cache> cache = study::read_cache(directory_.path());
  const bool is_unedited = replaces_only_itself(proposal_after(cache)) &&
                           !start.decision.running.contains(start.host_config.host);
  if (!start.decision.running.empty()) {
    try {
      api::ApiClient api(api::api_access(directory_), 0ms, [] { return true; });
      heard_ = api::fetch_definition(api, cache);
    } catch (const api::ApiError&) {
      // The ledger tells later whether the edit was stale.
    }
  }
  if (auto present = heard_ ? heard_ : cluster::cached_definition(start.roster))
    apply_edit(start.roster, given_, std::move(*present), study_, is_unedited);
}

study::Proposal Edit::proposal_after(const std::optional<study::Cache>& seen) const {
  return study::proposal_for({study_.text, study_.table_text}, 0, seen,
                             study::read_proposal(directory_.path()));
}

bool Edit::will_be_stale(const cluster::Roster& roster) const {
  if (heard_ || roster.revision().empty()) return false;
  const study::Proposal proposal = proposal_after(cluster::cached_definition(roster));
  // Without an edit's new etcd there might never be a ledger to ask.
  return study::is_stale(proposal, roster.revision()) &&
         (replaces_only_itself(proposal) ||
          study_.server.etcd == cluster::start_keys(roster).server.etcd);
}

// A study that has begun must start without its mesh's file, which this host may not have.
void Edit::take_mesh(size_t index, std::optional<study::MeshFingerprint>& mesh) try {
  study::PlaceSpec& place = study_.places[index];
  if (!place.mesh) return mesh.reset();
  const study::MeshFingerprint own = study::fingerprint_of(*place.mesh, place.cells);
  if (!place.mesh->is_grid()) {
    if (!has_another_mesh(given_, index, own) && mesh && mesh != own) {
      spdlog::warn("another host has replaced the mesh of {}, and that stands.",
                   place.mesh->file.string());
      place.mesh = directory_.recorded_mesh(*place.mesh, mesh);
      return;
    }
    directory_.store_mesh(*study::read_mesh_file(*place.mesh, place.cells).vtu, own);
  }
  mesh = own;
} catch (const UserError& error) {
  spdlog::warn("{}\n  Until then, the study keeps the mesh as it last was.", error.what());
}

void Edit::store(cluster::Roster& roster, const cluster::Roster& assigned, bool launches) {
  if (heard_ && heard_ != study::read_cache(directory_.path())) directory_.store(*heard_);
  directory_.revise(study_);
  std::optional<study::Cache> cache = cluster::cached_definition(roster);
  const std::optional<study::Proposal> pending = study::read_proposal(directory_.path());
  study::Definition file{study_.text, study_.table_text, {}, study_.source_times};
  const study::Definition* last = pending ? &pending->definition
                                  : cache ? &cache->definition
                                          : nullptr;
  if (last) file.meshes = last->meshes;
  file.meshes.resize(study_.places.size());
  for (size_t place = 0; place < file.meshes.size(); ++place) {
    // The same text gives the same grid, whose fingerprint takes seconds if it is large.
    const std::optional<study::MeshSpec>& mesh = study_.places[place].mesh;
    if (!(last && last->study == file.study && mesh && mesh->is_grid() && file.meshes[place]))
      take_mesh(place, file.meshes[place]);
    take_measures(directory_, study_.places[place], place, file.meshes[place]);
  }
  if (is_first_start(roster) && cache && cache->mark.revision == 0)
    directory_.store(cache.emplace(study::Cache{file}));
  // At once, or a host that has yet to hear of it would take the study for an earlier release's.
  if (is_first_start(roster)) record_given(roster, {given_.keys, {given_.items.back()}}, 0);
  is_an_edit_ = pending || !cache || cache->definition != file;
  changes_a_key_ =
      pending || !cache || cache->definition.meshes != file.meshes ||
      (is_an_edit_ && !std::ranges::is_permutation(study::key_digests(cache->definition),
                                                   study::key_digests(file)));
  proposal_ = study::proposal_for(std::move(file), 0, cache, pending);
  proposal_->given = given_;
  if (pending) proposal_->added_ranks = pending->added_ranks;
  for (const cluster::NodeSpec& rank : cluster::active(assigned, cluster::Role::kRank)) {
    if (!roster.spec(rank.name) && !is_first_start(roster))
      proposal_->added_ranks.push_back(rank.name);
  }
  if (launches) proposal_->concurrency = study_.runs.concurrency;
  is_an_edit_ ? directory_.store(*proposal_) : directory_.renew_mesh_fingerprints();
}

bool Edit::follow_missed_edits(cluster::Roster& roster, bool launches) {
  if (changes_a_key_) return false;
  api::ApiClient api(api::api_access(directory_));
  heard_ = catch_up(api, roster);
  if (!heard_ ||
      !study::is_stale(*proposal_, study::digest_of(heard_->definition), heard_->mark.revision))
    return false;
  directory_.withdraw(*proposal_);
  study::GivenFile given = given_;
  study_ = of_file_;
  apply_edit(roster, given, *heard_, study_, /*is_unedited=*/true);
  store(roster, roster, launches);
  return true;
}

bool Edit::settle(cluster::Roster& roster, bool launches) try {
  api::ApiClient api(api::api_access(directory_));
  cli::settle(api, roster, *proposal_);
  proposal_.reset();
  return is_an_edit_;
} catch (const api::ApiError& error) {
  if (error.status != api::kStaleProposal) throw;
  if (!replaces_only_itself(*std::exchange(proposal_, std::nullopt)) || launches)
    throw UserError(error.what());
  fmt::print(stderr,
             "warning: the study has been edited on another host, and the servers go by that.\n  "
             "Bring your file up to date from those in {}.\n",
             directory_.path().string());
  return is_an_edit_;
}

void Edit::leave_waiting() try {
  // Even a file that is no edit may ask for more than the ledger has, as after a restore.
  if (proposal_ && !is_an_edit_) directory_.store(*proposal_);
} catch (const FileError& error) {
  if (!lacks_room(error.code())) throw;
}

void Edit::withdraw(cluster::Roster& roster) {
  cli::withdraw(roster, *proposal_,
                keeps_keys_ ? std::nullopt : study::read_cache(directory_.path()), false);
}

}  // namespace quorra::cli
