#include "rank/fields/kept_field.h"

#include "rank/fields/exact_maps.h"
#include "rank/fields/kept_codes.h"
#include "rank/fields/kept_values.h"

namespace quorra::rank {
namespace {

// A window may have the end of one step and the start of the next.
void add_field(const study::Field& field, const KeptShape::Field& shape, auto values_of,
               BlockWriter& block) {
  thread_local Bytes partial, spans;
  partial.clear();
  const size_t whole = kWindowSeries * shape.width;
  uint32_t window = shape.first_window;
  for (uint32_t step = 0; shape.series > 0 && step < field.steps; ++step) {
    const std::byte* const values = values_of(field.first_slab + step);
    for (ByteView rest(values, shape.series / field.steps * shape.width); !rest.empty();) {
      const ByteView part = rest.first(std::min(rest.size(), whole - partial.size()));
      rest = rest.subspan(part.size());
      partial.insert(partial.end(), part.begin(), part.end());
      if (partial.size() < whole) continue;
      block.add(window++, spans_of(shape, partial, spans));
      partial.clear();
    }
  }
  if (!partial.empty()) block.add(window, spans_of(shape, partial, spans));
}

bool asks_for_kept_values(const wire::Read& read, const study::Layout& layout, uint32_t runs) {
  const auto& [first_run, count, first_cell, cells, stride] = read.values.value();
  const study::Place& place = layout.place_of(read.field);
  const uint64_t end_cell = place.first_cell(read.shard + 1);
  return uint64_t{first_run} + count <= runs && first_cell >= place.first_cell(read.shard) &&
         first_cell < end_cell && cells > 0 &&
         uint64_t{cells - 1} * stride < end_cell - first_cell &&
         1.0 * read.steps.size() * count * cells * sizeof(double) <= kLargestAnswer;
}

class KeptField final : public FieldArithmetic {
 public:
  KeptField(const ShardArithmetic& owner, uint32_t field,
            std::unique_ptr<const FieldArithmetic> summary)
      : owner_(owner), field_(field), summary_(std::move(summary)) {}

  const estimator::Estimator* resident() const override { return summary_->resident(); }
  bool keeps_runs() const override { return true; }

  estimator::SlabState fold(const BundleRuns& runs, const estimator::SlabState& before,
                            estimator::Foresight& foresight, Bytes& section) const override {
    return summary_->fold(runs, before, foresight, section);
  }

  void keep(const RunValues& run, const KeptShape& shape, BlockWriter& block) const override {
    const study::Field& field = owner_.layout().fields[field_];
    if (field.error) return keep_codes(field, shape.fields[field_], run, block);
    thread_local Bytes scratch;
    const auto values_of = [&](SlabIndex slab) {
      const std::byte* const values = run.of(slab, scratch);
      QUORRA_CHECK(values);
      return values;
    };
    add_field(field, shape.fields[field_], values_of, block);
  }

  void save(ShardId shard, BundleIndex bundle, const estimator::SlabState& state,
            RecipeTables& files, CheckpointWriter& out) const override {
    summary_->save(shard, bundle, state, files, out);
  }

  ReadNeeds needs(const wire::Read& read, uint32_t runs) const override {
    if (read.values) {
      if (!asks_for_kept_values(read, owner_.layout(), runs))
        throw UserError("no such kept values");
      return {.kept = read.values};
    }
    if (is_for_summary(read)) return summary_->needs(read, runs);
    const bool exact = has_exact_maps(read);
    if (exact && !read.weighting && owner_.layout().scenarios.count() > 1)
      throw UserError("that map would mix scenarios");
    ReadNeeds needs;
    if (!has_only_exact_maps(read)) needs = summary_->needs(for_summary(read), runs);
    // A shard that has none of the field's cells may have no archives at all.
    if (exact && owner_.layout().place_of(field_).cells_in({read.shard, read.shard + 1}) > 0)
      needs.kept = {0, runs}, needs.manifest = true;
    return needs;
  }

  FieldAnswer answer(const wire::Read& read, const ReadSources& sources) const override {
    if (read.values) {
      FieldAnswer answer{select_kept_values(owner_, read, sources.kept)};
      for (size_t step = 0; step < read.steps.size(); ++step)
        answer.sizes.push_back(static_cast<uint32_t>(answer.payload.size() / read.steps.size()));
      return answer;
    }
    if (is_for_summary(read)) return summary_->answer(read, sources);
    // If all the maps are exact, the summary has been given no sources. It then answers as before
    // the first run, which only checks the question and lays out the answer.
    FieldAnswer answer = summary_->answer(for_summary(read), sources);
    if (has_exact_maps(read) && sources.manifest)  // or else it has no cells here
      make_maps_exact(owner_, read, sources.kept, *sources.manifest, answer.payload.writable());
    return answer;
  }

  bool is_quick(const wire::Read& read, const ReadSources& sources) const override {
    if (read.values) return read.values->cells <= kCellsOfQuickRead;
    return sources.kept.empty() ? summary_->is_quick(read, sources) : asks_for_few_cells(read);
  }

 private:
  // Kept codes know no more than the histograms do, unless the runs are to be told apart.
  bool is_for_summary(const wire::Read& read) const {
    return owner_.layout().fields[field_].error && !read.weighting;
  }

  const ShardArithmetic& owner_;
  const uint32_t field_;
  const std::unique_ptr<const FieldArithmetic> summary_;
};

}  // namespace

std::unique_ptr<const FieldArithmetic> make_kept_field(
    const ShardArithmetic& owner, uint32_t field, std::unique_ptr<const FieldArithmetic> summary) {
  return std::make_unique<KeptField>(owner, field, std::move(summary));
}

}  // namespace quorra::rank
