#include "rank/fields/binned_field.h"

#include <numeric>

#include "platform/base/scratch.h"
#include "rank/fields/binned_files.h"
#include "rank/fields/binned_reads.h"
#include "study/binned_spec.h"
#include "study/log_limits.h"

namespace quorra::rank {
namespace {

namespace binned = estimator::binned;
using binned::kChainSteps;

class BinnedField final : public FieldArithmetic {
 public:
  BinnedField(const ShardArithmetic& owner, uint32_t field)
      : owner_(owner),
        place_(owner.layout().place_of(field)),
        summaries_(binned::make_summaries(
            study::binned_spec(owner.layout(), owner.layout().fields[field]))) {}

  const estimator::Estimator* resident() const override { return nullptr; }

  estimator::SlabState fold(const BundleRuns& runs, const estimator::SlabState&,
                            estimator::Foresight&, Bytes& section) const override {
    write_binned_section(owner_, runs, section);
    return {};
  }

  void save(ShardId shard, BundleIndex bundle, const estimator::SlabState&, RecipeTables& files,
            CheckpointWriter& out) const override {
    const auto layers = static_cast<uint32_t>(owner_.bundles().slabs(bundle).size());
    const uint32_t scenarios = owner_.layout().scenarios.count();
    std::vector<uint32_t> strips(binned::strips_in(place_.cells_in({shard, shard + 1})));
    std::iota(strips.begin(), strips.end(), 0);
    std::optional<BinnedScan> scan;
    if (!strips.empty()) {
      scan.emplace(owner_, shard, bundle, files, strips, summaries_->needs_run_ids());
      Encoder(out.out()).put(scan->runs_by_scenario());
    }
    out.end_section();
    for (size_t strip = 0; strip < strips.size(); ++strip) {
      scan->next();
      for (uint32_t scenario = 0; scenario < scenarios; ++scenario) {
        for (uint32_t first = 0; first < layers; first += kChainSteps)
          save_chain(*scan, scenario, first, std::min(kChainSteps, layers - first), out);
      }
    }
    // Every shard has as many sections as the widest.
    const size_t absent = binned::strips_in(place_.shard_cells) - strips.size();
    for (size_t i = 0; i < absent * scenarios * layers; ++i) out.end_section();
  }

  ReadNeeds needs(const wire::Read& read, uint32_t) const override {
    refuse_if_about_kept_values(read);
    return {.recipe = true};
  }

  FieldAnswer answer(const wire::Read& read, const ReadSources& sources) const override {
    return answer_from_bins(owner_, *summaries_, read, sources);
  }

  bool is_quick(const wire::Read& read, const ReadSources& sources) const override {
    return is_quick_from_bins(owner_, read, sources);
  }

 private:
  void save_chain(BinnedScan& scan, uint32_t scenario, uint32_t first_layer, uint32_t count,
                  CheckpointWriter& out) const {
    thread_local binned::ByStep<Bytes> counted;  // keeps its pages from one strip to the next
    for (binned::StepSet left((1u << count) - 1); left.any();) {
      const binned::StepSet steps = scan.first_together(scenario, first_layer, left);
      scan.with_history(scenario, first_layer, steps, [&](const binned::History& history) {
        summaries_->count(history, steps, counted);
      });
      for (uint32_t step = 0; step < count; ++step) {
        if (!steps[step]) continue;
        out.out().insert(out.out().end(), counted[step].begin(), counted[step].end());
        clear_scratch(counted[step], binned::kScratchOfSummary);
        out.end_section();
        trim_scratch(out.out(), study::kSummaryBytesTogether);
      }
      left ^= steps;
    }
  }

  const ShardArithmetic& owner_;
  const study::Place& place_;
  const std::unique_ptr<const binned::Summaries> summaries_;
};

}  // namespace

std::unique_ptr<const FieldArithmetic> make_binned_field(const ShardArithmetic& owner,
                                                         uint32_t field) {
  return std::make_unique<BinnedField>(owner, field);
}

}  // namespace quorra::rank
