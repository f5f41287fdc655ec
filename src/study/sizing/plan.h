// What a study will need, worked out before anything runs.
#pragma once

#include <filesystem>

#include "study/study.h"

namespace quorra::study {

// In bytes, over all ranks.
struct Needs {
  double run = 0;      // one run, as it is sent
  double state = 0;    // the estimators, at their largest
  double staging = 0;  // enough for every run in flight to be staged whole
  double log = 0;      // one replica's records of every run
  double kept = 0;     // one replica's kept values, which are not in `log`
  double kept_of_run = 0;
  uint32_t shards = 1;
  // The parts that moments and sensitivity take of `state`, and add to the log for each run.
  double moments_state = 0;
  double moments_log = 0;
  double overflow = 0;  // what a stated error may add to `state`, and so to the checkpoints
  // Upper estimates for binned fields: what they add to the checkpoints, and their part of `run`.
  double only_on_disk = 0;
  double logged_as_sent = 0;
};
Needs needs_of(const Study& study, const Layout& layout);

// Enough, for each replica, for the usual records of a batch that fills the staging.
constexpr double kRecordsPerStagedByte = 1.0 / 6;
// The same if the records hold some of a run's bytes as they were sent, and its kept values too.
constexpr double usual_record_share(double run, double logged_as_sent, double kept) {
  const double more = (1 - kRecordsPerStagedByte) * logged_as_sent + kept;
  return kRecordsPerStagedByte + more / std::max(run, 1.0);
}

// What this process may use of the machine that it is on.
struct Machine {
  unsigned cores = 1;
  double memory = 0;
  double free_disk = 0;
};
// `data` need not exist yet.
Machine this_machine(const std::filesystem::path& data);

// A machine that runs `here` of a study's `all` ranks.
struct Share {
  uint32_t here = 0;
  uint32_t all = 1;
};

// It may never come, so it neither refuses a study nor takes the room of logs and handoffs.
Needs without_overflow(Needs needs);

// The most that one of `ranks` ranks keeps in checkpoints and logs, while no epoch is pinned.
double shard_files_of_rank(const Study& study, const Needs& needs, uint32_t ranks,
                           double log_ratio);

// Of the binned fields in one rank's copies.
struct BinnedBytes {
  double states = 0;  // with those that it would inherit
  double run = 0;     // what one run adds to their logs
};

// How a rank divides `room` bytes of disk, so that it can also take its part of a dead rank's
// shards. What the study file says stands, even if it does not fit. Only the data can tell how
// large binned fields are, so for those it goes by what the rank has measured.
struct RankDisk {
  double log_ratio = 0;
  uint64_t handoffs = 0;
  uint64_t reserve = 0;         // for checkpoints and the ledger, should the disk run short
  uint64_t usual_handoffs = 0;  // had the study file not said
};
RankDisk disk_of_rank(const Study& study, const Needs& at_most, uint32_t ranks, double room,
                      BinnedBytes binned = {});
// What the study file says, or else the least that disk_of_rank() will choose.
double least_log_ratio(const Study& study);

// As in `mpirun -n 64` or `srun --ntasks 64`; otherwise 1.
uint32_t solver_ranks_in(const std::vector<std::string>& command);
// How many links one run has to each of the study's first ranks.
std::vector<uint32_t> flows_of_run(const Layout& layout, uint32_t solver_ranks);
// The most that all runs have to one rank, even while another is out.
size_t most_links(const Study& study, const Layout& layout, uint32_t solver_ranks);

// The least `ulimit -n` with which no run waits for descriptors, even while a rank is out.
size_t descriptors_needed(const Study& study, const Layout& layout, uint32_t solver_ranks);
// What to tell the user if `limit` is less than that; otherwise empty.
std::string descriptor_warning(size_t needed, size_t limit);

// What to tell the user if the binned fields may not fit; otherwise empty.
std::string disk_warning(const Study& study, const Needs& needs, const Machine& machine,
                         Share share);
// Empty if a maps.nc of so many bytes fits there too.
std::string maps_warning(const Study& study, const Needs& needs, const Machine& machine,
                         Share share, double maps);

// Each throws a UserError that names the settings to change.
// Binned fields may take next to nothing, so this leaves them out.
void check_disk(const Study& study, const Needs& needs, const Machine& machine, Share share);
// Logs can be fitted to a disk, but kept values cannot. The ranks have room for `runs_before`
// runs'.
void check_room_for_kept_values(const Study& study, const Layout& layout, uint32_t runs_before,
                                const Machine& machine, Share share);
void check_descriptor_limit(size_t limit);
void check_run_count(const Layout& layout, uint32_t runs);

// How many ranks each of so many such machines should begin with, if the study file does not say.
// It is 1 unless the runs are large, and the machine has the cores and the memory for more.
uint32_t ranks_worth_a_host(const Study& study, const Layout& layout, const Machine& machine,
                            uint32_t hosts);

}  // namespace quorra::study
