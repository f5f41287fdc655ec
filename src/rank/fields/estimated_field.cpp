#include "rank/fields/estimated_field.h"

#include <algorithm>
#include <map>

#include "rank/past_states.h"

namespace quorra::rank {
namespace {

constexpr size_t kLinesOfHeading = 4;
constexpr size_t kQuestionsAtOnce = 32;
// Small slabs are rebuilt together, since each rebuilding reads the table of every record.
constexpr uint32_t kCellsAtOnce = 32 << 10;
constexpr uint64_t kFewestCells = 128;

class SlabRuns final : public estimator::RunSource {
 public:
  SlabRuns(std::span<const RunValues> runs, std::span<const RunValues> ahead,
           const estimator::Slab& bundle, std::span<const SlabIndex> layers, size_t width)
      : runs_(runs), ahead_(ahead), bundle_(bundle), layers_(layers), width_(width) {}

  size_t folded() const override { return runs_.size(); }
  size_t size() const override { return runs_.size() + ahead_.size(); }
  uint64_t id(size_t run) const override { return at(run).token(); }
  uint32_t run_id(size_t run) const override { return at(run).id; }
  bool is_slotted() const override { return !runs_.empty() && runs_.front().slotted; }
  const std::byte* values(size_t run, Bytes& scratch) const override {
    const RunValues& one = at(run);
    if (layers_.size() == 1) {
      // The next run's is asked for next, and a sparse part cannot be read without its heading.
      if (const std::byte* next =
              run + 1 < size() ? at(run + 1).part(layers_[0]).data() : nullptr) {
        for (size_t line = 0; line < kLinesOfHeading; ++line)
          __builtin_prefetch(next + line * kCacheLine);
      }
      return one.of(layers_[0], scratch);
    }
    thread_local Bytes expanded;
    const size_t pitch = bundle_.start_of(1) * width_, bytes = bundle_.layer(0).cells * width_;
    scratch.resize(std::max(scratch.size(), layers_.size() * pitch));
    if (bytes < pitch) std::fill_n(scratch.begin(), layers_.size() * pitch, std::byte{});
    for (size_t layer = layers_.size(); layer-- > 0;) {  // the last is the likeliest to be missing
      const std::byte* const values = one.of(layers_[layer], expanded);
      if (!values) return nullptr;
      std::copy_n(values, bytes, &scratch[layer * pitch]);
    }
    return scratch.data();
  }

 private:
  const RunValues& at(size_t run) const {
    return run < runs_.size() ? runs_[run] : ahead_[run - runs_.size()];
  }

  std::span<const RunValues> runs_, ahead_;
  const estimator::Slab& bundle_;
  std::span<const SlabIndex> layers_;
  size_t width_;  // of a value
};

// Asks each bundle about all the steps that are wanted of it, and then puts those back in order.
class Answers {
 public:
  Answers(const ShardArithmetic& arithmetic, const estimator::Estimator& estimator,
          const wire::Read& read, Bytes& scratch)
      : arithmetic_(arithmetic),
        estimator_(estimator),
        read_(read),
        out_(scratch),
        extents_(read.steps.size()) {
    out_.clear();
    for (size_t i = 0; i < read.steps.size(); ++i) wanted_[position_of(i).bundle].push_back(i);
  }

  // Ascending.
  std::vector<BundleIndex> bundles() const {
    std::vector<BundleIndex> indices;
    for (const auto& [index, steps] : wanted_) indices.push_back(index);
    return indices;
  }

  void ask(BundleIndex index, const estimator::SlabState& state) {
    const std::vector<size_t>& steps = wanted_.at(index);
    const estimator::Slab bundle = arithmetic_.bundles().joined(read_.shard, index);
    for (size_t done = 0, all = steps.size() * read_.rows; done < all;) {
      const size_t count = std::min(all - done, kQuestionsAtOnce);
      questions_.resize(std::max(questions_.size(), count), read_.question);
      for (size_t i = 0; i < count; ++i)
        aim(questions_[i], steps[(done + i) / read_.rows], (done + i) % read_.rows);
      size_t start = out_.size();
      for (const size_t end : estimator_.answer(bundle, state.scenario(read_.scenario),
                                                std::span(questions_).first(count), out_)) {
        Extent& extent = extents_[steps[done++ / read_.rows]];
        extent = {end, extent.size + end - std::exchange(start, end)};
      }
      if (out_.size() > kLargestAnswer) throw UserError("the answer is too large; ask for less");
    }
  }

  FieldAnswer finish() const {
    FieldAnswer answer{Buffer::allocate(out_.size())};
    for (std::byte* next = answer.payload.data(); const auto [end, size] : extents_) {
      next = std::copy_n(out_.data() + end - size, size, next);
      answer.sizes.push_back(static_cast<uint32_t>(size));
    }
    return answer;
  }

 private:
  struct Extent {
    size_t end = 0, size = 0;  // in out_
  };

  study::Bundles::Position position_of(size_t step) const {
    return arithmetic_.bundles().position_of(
        arithmetic_.layout().slab_index(read_.field, read_.steps[step]));
  }

  void aim(estimator::Question& question, size_t step, uint64_t row) const {
    std::visit([&](auto& asked) { asked.layer = position_of(step).layer; }, question);
    if (auto* map = std::get_if<estimator::MapQuestion>(&question)) {
      const auto& first_row = std::get<estimator::MapQuestion>(read_.question);
      map->first_cell = first_row.first_cell + row * read_.row_pitch;
      map->end_cell = first_row.end_cell + row * read_.row_pitch;
    }
  }

  const ShardArithmetic& arithmetic_;
  const estimator::Estimator& estimator_;
  const wire::Read& read_;
  Bytes& out_;
  // A step is named here by its place in read_.steps.
  std::map<BundleIndex, std::vector<size_t>> wanted_;
  std::vector<Extent> extents_;
  std::vector<estimator::Question> questions_;
};

class EstimatedField final : public FieldArithmetic {
 public:
  EstimatedField(const ShardArithmetic& owner, const study::Field& field)
      : owner_(owner),
        width_(value_bytes(field.precision)),
        estimator_(estimator::make_estimator(owner.layout().spec_of(field), field.precision)) {}

  const estimator::Estimator* resident() const override { return estimator_.get(); }

  estimator::SlabState fold(const BundleRuns& given, const estimator::SlabState& before,
                            estimator::Foresight& foresight, Bytes& section) const override {
    const estimator::Slab bundle = owner_.bundles().joined(given.shard, given.bundle);
    const SlabRuns runs(given.runs, given.ahead, bundle, owner_.bundles().slabs(given.bundle),
                        width_);
    return estimator_->fold(bundle, before, runs, foresight, section);
  }

  void save(ShardId shard, BundleIndex bundle, const estimator::SlabState& state, RecipeTables&,
            CheckpointWriter& out) const override {
    estimator_->save(owner_.bundles().joined(shard, bundle), state, out.out());
    out.end_section();
  }

  ReadNeeds needs(const wire::Read& read, uint32_t) const override {
    refuse_if_about_kept_values(read);
    return {.state = true};
  }

  // Without a state, the slabs come from the past states, or else are rebuilt from the recipe.
  FieldAnswer answer(const wire::Read& read, const ReadSources& sources) const override {
    const SlabRebuilder rebuilder(owner_, read.shard, sources.state, sources.recipe);
    bool rebuilt = false;
    const auto rebuild = [&](std::span<const BundleIndex> some) {
      rebuilt = true;
      return rebuilder.rebuild(some);
    };
    thread_local Bytes scratch;  // keeps its pages from one answer to the next
    Answers answers(owner_, *estimator_, read, scratch);
    const study::Place& place = owner_.layout().place_of(read.field);
    const uint64_t cells =
        place.cells_in({read.shard, read.shard + 1}) * owner_.layout().bundling.layers(place);
    const size_t at_once = std::max<size_t>(kCellsAtOnce / std::max(cells, kFewestCells), 1);
    const std::vector<BundleIndex> bundles = answers.bundles();
    for (size_t first = 0; first < bundles.size(); first += at_once) {
      const auto some =
          std::span(bundles).subspan(first, std::min(at_once, bundles.size() - first));
      const auto states = cells == 0     ? PastState::Slabs(some.size())
                          : sources.past ? sources.past->get(some, rebuild)
                                         : rebuild(some);
      for (size_t i = 0; i < some.size(); ++i) answers.ask(some[i], states[i]);
    }
    FieldAnswer answer = answers.finish();
    answer.replayed = rebuilt && sources.past;
    return answer;
  }

 private:
  const ShardArithmetic& owner_;
  const size_t width_;  // of a value
  const std::unique_ptr<const estimator::Estimator> estimator_;
};

}  // namespace

std::unique_ptr<const FieldArithmetic> make_estimated_field(const ShardArithmetic& owner,
                                                            uint32_t field) {
  return std::make_unique<EstimatedField>(owner, owner.layout().fields[field]);
}

}  // namespace quorra::rank
