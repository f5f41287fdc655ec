#include "cli/operate/definition.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "api/client/definition.h"
#include "cli/operate/given_file.h"
#include "cli/report/status.h"
#include "cluster/roster/assignment.h"
#include "cluster/roster/gossip.h"
#include "platform/os/files.h"
#include "study/config/revision.h"
#include "study/config/study_file.h"
#include "study/directory/names.h"
#include "study/footprint.h"
#include "study/mesh/measuring.h"

namespace quorra::cli {
namespace {

constexpr auto kGraceForStragglers = 10s;
constexpr auto kPoll = 100ms;

// Blocks for up to a few seconds, if any host has a directory of its own.
void call_other_hosts(cluster::Roster& roster) {
  roster.refresh();
  if (!cluster::hosts_apart(roster).empty())
    cluster::gossip_once(roster.directory(), roster, cluster::Tell::kRevision);
}

// The ledger has the truth, so a study runs on a full disk whatever its cache says.
void if_there_is_room(const cluster::Roster& roster, const Task& store) try {
  if (!roster.directory().is_replaced()) store();
} catch (const FileError& error) {
  if (!lacks_room(error.code())) throw;
}

void record_first(api::ApiClient& api, cluster::Roster& roster) {
  if (roster.definition_of_format_7()) call_other_hosts(roster);
  for (std::optional<study::Cache> cache :
       {cluster::cached_definition(roster), study::read_cache(roster.directory().path())}) {
    if (!cache) continue;
    if (cache->definition.meshes.empty())
      cache->definition.meshes = roster.directory().mesh_fingerprints();
    try {
      return api::record_first(api, cache->definition);
    } catch (const api::ApiError& error) {
      if (error.temporary()) throw;
    }
  }
}

cluster::StartKeys start_keys_in(const study::Cache& cache,
                                 const study::StudyDirectory& directory) {
  return cluster::StartKeys::of(study::study_of(cache.definition, directory));
}

// A refusal brings back no rank, so a start leaves this until the ledger has accepted its file.
void drain_to_match(cluster::Roster& roster, uint32_t ranks) {
  const auto differs = [&] { return cluster::start_keys(roster).server.ranks != ranks; };
  if (differs()) call_other_hosts(roster);  // which may have drained some meanwhile
  if (differs()) cluster::keep_only_ranks(roster, ranks);
}

// The ledger may need an edit's new ranks to serve, or to accept it, so they have started already.
void drain_added_ranks(cluster::Roster& roster, const study::Proposal& refused) {
  for (cluster::NodeSpec rank : cluster::active(roster, cluster::Role::kRank)) {
    rank.state = cluster::NodeSpec::State::kLeaving;
    if (std::ranges::count(refused.added_ranks, rank.name) > 0) roster.set(rank);
  }
}

}  // namespace

void take_measures(const study::StudyDirectory& directory, study::PlaceSpec place, uint32_t index,
                   const std::optional<study::MeshFingerprint>& mesh) try {
  for (const std::string& name : study::measures_needed(directory.layout(), index, mesh)) {
    place.mesh = directory.recorded_mesh(place.mesh.value(), mesh);
    const study::CellMeasure measure = study::measure_cells(place, name);
    study::store_measure(directory, mesh.value(), name, measure);
  }
} catch (const UserError& error) {
  spdlog::warn("{}\n  Runs that start from this directory may be refused.", error.what());
}

void store_with_measures(const study::StudyDirectory& directory, const study::Cache& cache) {
  const study::MeshFingerprints& meshes = cache.definition.meshes;
  for (uint32_t place = 0; place < meshes.size(); ++place) {
    if (!meshes[place] || study::measures_needed(directory.layout(), place, meshes[place]).empty())
      continue;
    take_measures(directory, study::study_of(cache.definition, directory).places.at(place), place,
                  meshes[place]);
  }
  directory.store(cache);
}

std::optional<study::Cache> catch_up(api::ApiClient& api, cluster::Roster& roster) {
  const study::StudyDirectory& directory = roster.directory();
  const std::optional<study::Cache> known = study::read_cache(directory.path());
  roster.refresh();
  const std::string announced = roster.revision();
  std::optional<study::Cache> cache = api::fetch_definition(api, known);
  if (!cache) {
    record_first(api, roster);
    cache = api::fetch_definition(api, known);
  }
  if (!cache) return std::nullopt;
  if (known) if_there_is_room(roster, [&] { record_joining(roster, known->definition); });
  if_there_is_room(roster, [&] {
    if (cache != known) store_with_measures(directory, *cache);
    roster.refresh();
    if (!roster.start_keys()) roster.set(start_keys_in(*cache, directory));
    // Otherwise another has announced one meanwhile, which may be later than this.
    if (roster.revision() == announced) roster.set_revision(study::digest_of(cache->definition));
  });
  return cache;
}

void withdraw(cluster::Roster& roster, const study::Proposal& proposal,
              const std::optional<study::Cache>& present, bool is_accepted) {
  const study::StudyDirectory& directory = roster.directory();
  if_there_is_room(roster, [&] {
    if (study::read_proposal(directory.path()).value_or(proposal) != proposal) return;
    if (present) {
      const cluster::StartKeys keys = start_keys_in(*present, directory);
      if (is_accepted) drain_to_match(roster, keys.server.ranks);
      if (!is_accepted && present->definition != proposal.definition)
        drain_added_ranks(roster, proposal);
      roster.set(keys);
    }
    directory.withdraw(proposal);
  });
}

void settle(api::ApiClient& api, cluster::Roster& roster, const study::Proposal& proposal,
            bool has_waited) {
  const uint64_t changes = roster.map().changes();
  // This also has the first definition judged like any other.
  const std::optional<study::Cache> before = catch_up(api, roster);
  const auto conclude = [&](bool is_accepted) {
    const std::optional<study::Cache> cache = catch_up(api, roster);
    if_there_is_room(roster, [&] {
      if (!cache || !is_accepted) return;
      record_given(roster, proposal.given, cache->mark.revision);
      if (before && before->mark != cache->mark) record_lost_values(roster, *before, *cache);
    });
    withdraw(roster, proposal, cache, is_accepted);
  };
  try {
    api::propose(api, {proposal.definition, proposal.edits, proposal.concurrency,
                       has_waited ? proposal.revision : 0});
  } catch (const api::ApiError& error) {
    if (!error.temporary()) conclude(false);
    throw;
  }
  conclude(true);
  if (roster.map().changes() != changes) call_other_hosts(roster);
}

void settle_pending(api::ApiClient& api, cluster::Roster& roster,
                    const std::function<bool()>& give_up) {
  const std::filesystem::path& path = roster.directory().path();
  if (!study::has_proposal(path) || roster.mode().reading || roster.is_running(kModelLock)) return;
  if (roster.is_running(cluster::Roster::kRunLock) && !roster.is_running(cluster::kLauncherName))
    return;
  catch_up(api, roster);  // which throws until the study serves
  for (const auto deadline = std::chrono::steady_clock::now() + kGraceForStragglers;
       !has_all_its_copies(api.get("/v1/status")) && std::chrono::steady_clock::now() < deadline;
       std::this_thread::sleep_for(kPoll)) {
    if (give_up() || !study::has_proposal(path)) return;
  }
  if (const std::optional<study::Proposal> proposal = study::read_proposal(path))
    return settle(api, roster, *proposal, true);
  if (!study::has_proposal(path)) return;
  roster.directory().withdraw({});
  throw UserError(
      "an edit of the study's file was damaged while it waited, and has been dropped.\n  Give "
      "`quorra up` the file again.");
}

study::Study study_to_launch(const study::StudyDirectory& directory) try {
  study::check_linked_runs(directory);
  api::ApiClient api(api::api_access(directory), 0ms);
  return api::published_study(api, directory);
} catch (const api::ApiError&) {
  return study::read_study(directory);
}

}  // namespace quorra::cli
