// A rank's memory. The plan, the start, an extension and the ranks all take their figures from
// here.
#pragma once

#include "study/memory_budget.h"
#include "study/sizing/plan.h"

namespace quorra::study {

constexpr uint32_t left_by_a_rank(uint32_t ranks) { return std::max(ranks - 1, 1u); }
// The largest of three.
constexpr uint32_t left_by_a_host(uint32_t ranks) { return std::max(2 * ranks / 3, 1u); }

// Figures are bytes, and hold until the study has all its runs. Shards differ, since a small place
// lies in the first few, so a number of shards stands for the largest that there are.
class MemoryPlan {
 public:
  // `study` and `layout` must outlive it.
  MemoryPlan(const Study& study, const Layout& layout, uint32_t runs);

  uint32_t runs() const { return runs_; }
  // The most shards that one of so many ranks is primary of, once they are spread evenly.
  uint32_t primaries_among(uint32_t ranks) const;
  // The staging that one run takes.
  double slot(uint32_t primaries) const { return largest(primaries).slot; }
  // For runs that their solvers keep: what the study file says, or else what pays.
  double buffered_staging(uint32_t primaries) const;

  // The most that a rank's process uses.
  double most(uint32_t primaries, double staging, unsigned threads) const;
  // The same if it could stage more, but only so many runs are in flight.
  double most_if_roomy(uint32_t primaries, double staged, unsigned threads) const;
  // What it uses while all goes well, if its binned fields' runs take `share` of their planned size
  // and end at this pace. Ranks set their budgets by the planned size, so most() remains the limit.
  double usual(uint32_t primaries, double share, double runs_per_s, unsigned threads) const;
  // With one run staged, and one thread unless the study file asks for more.
  double least(uint32_t primaries) const { return most(primaries, 0, fewest_threads()); }
  // Of a stated error's states, the part that grows if runs with like values are retried.
  double markers(uint32_t primaries) const { return largest(primaries).markers; }
  // What a rank uses beyond most(), if they grow by that share.
  double for_overflow(uint32_t primaries, double share) const;
  // With this much, it then leaves no state on disk, and still stages enough runs to fold quickly.
  double for_full_speed(uint32_t primaries, double share, unsigned threads) const;

  // The rest are for a rank that has `memory`. This is 0 if no shard fits.
  uint32_t most_primaries(double memory, unsigned threads) const;
  // What the study file says, or else its part of the cores, as far as it has memory for them.
  unsigned threads(const Machine& machine, Share share) const;
  MemoryBudget divide(double memory, unsigned threads, const MemoryDemand& demand) const;

  // Throws a UserError that names the settings to change. Earlier plans left out the tables, so it
  // never does for the `stored_tables`, in bytes of text, that these ranks have had already.
  void check(const Machine& machine, Share share, size_t stored_tables = 0) const;

 private:
  struct OfCell {  // over all of a field's steps
    double state = 0;
    double dry = 0;
    double markers = 0;
    double growth = 0;
    double overflow = 0;
    double sent = 0;
    double beyond_sent = 0;  // what a run may take on top of that
    double logged_as_sent = 0;
    double on_disk = 0;  // a binned field's histograms, and the codes that one count adds to them
    double bundles = 0;  // of the field in each shard, and not for each cell
  };
  // Of some shards together.
  struct Load {
    double state = 0;
    double bookkeeping = 0;  // for the bundles, whatever their cells
    double dry = 0;          // the part of `state` that constant cells are expected to spare
    double markers = 0;      // the part of the rest that is a stated error's
    double growth = 0;       // and of that, what is due to an extension
    double overflow = 0;     // what retries may add
    double run = 0;
    double kept = 0;            // of one run
    double beyond_sent = 0;     // likewise
    double logged_as_sent = 0;  // likewise
    double on_disk = 0;
    double slot = 0;
    double counted_with_codes = 0;  // the bookkeeping in that which staging counts itself
  };

  void add(Load& load, ShardRange shards) const;
  Load largest(uint32_t shards) const;
  // `load`, but with the states of only so many shards.
  Load with_states_of(uint32_t shards, Load load) const;
  // `load`, if no run has more than this share of the planned codes.
  static Load with_share_of_codes(double share, Load load);
  // How many of the shards of `load` can be in memory while the rest are rebuilt from disk.
  std::optional<uint32_t> states_in_memory(const Load& load, uint32_t most_loaded, double memory,
                                           unsigned threads) const;
  double from_disk(uint32_t primaries, unsigned threads) const;  // with no state kept in memory
  // What a rank must have to be started with so many shards.
  double to_start(uint32_t primaries) const;
  double exact_maps(unsigned threads) const;
  double working_buffers(unsigned threads) const;
  uint32_t being_rebuilt(unsigned threads) const;
  double worst_records_of_run(const Load& load) const;
  double records(const Load& load, double staging) const;
  double with_codes(double records) const;
  double cost_of_overflow(const Load& load) const;
  double links(double slots) const;
  double most(const Load& load, double staging, unsigned threads) const;
  // Up to `wanted`, but at least one run's.
  double staging_within(double memory, const Load& load, double wanted, unsigned threads) const;
  unsigned fewest_threads() const { return std::max(study_.server.threads, 1u); }

  const Study& study_;
  const Layout& layout_;
  uint32_t runs_;
  uint32_t draws_;
  std::vector<OfCell> cells_;     // by field
  double overflow_reserved_ = 0;  // the share of it for which the study file asks
  double widest_state_ = 0;       // of a slab
  double widest_slab_ = 0;        // in one run
  double exact_map_ = 0;          // what a thread needs to make one from kept values
  double largest_summary_ = 0;
  double solvers_links_ = 0;  // how many
  double peers_links_ = 0;
  double tables_ = 0;  // the design's and the weights'
  bool logs_moments_ = false;
};

}  // namespace quorra::study
