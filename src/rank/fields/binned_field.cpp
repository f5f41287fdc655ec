#include "rank/fields/binned_field.h"

#include <map>
#include <numeric>

#include "rank/fields/binned_files.h"
#include "rank/fields/strip_maps.h"
#include "study/binned_spec.h"

namespace quorra::rank {
namespace {

namespace binned = estimator::binned;
using binned::kChainSteps;

// The steps of one chain that a read asks for.
struct AskedChain {
  binned::StepSet steps;
  binned::ByStep<std::vector<size_t>> places;  // of each in the read's steps, which may repeat
};
using AskedChains = std::map<uint32_t, AskedChain>;  // by first layer

std::map<BundleIndex, AskedChains> chains_asked(const ShardArithmetic& arithmetic,
                                                const wire::Read& read) {
  std::map<BundleIndex, AskedChains> asked;
  for (size_t place = 0; place < read.steps.size(); ++place) {
    const auto [bundle, layer] = arithmetic.bundles().position_of(
        arithmetic.layout().slab_index(read.field, read.steps[place]));
    AskedChain& chain = asked[bundle][layer - layer % kChainSteps];
    chain.steps.set(layer % kChainSteps);
    chain.places[layer % kChainSteps].push_back(place);
  }
  return asked;
}

// Only a scan tells how many runs the read's scenario has, and the question is checked again then.
// Until then, a map is taken at its word, and any other question may have every scenario's runs.
uint32_t runs_presumed(const wire::Read& read, const Recipe& recipe) {
  if (const auto* map = std::get_if<estimator::MapQuestion>(&read.question))
    return map->regression.runs;
  if (!recipe.records.empty()) return recipe.records.back()->label().runs;
  return recipe.checkpoint ? recipe.checkpoint->label().runs : 0;
}

// What each kind of question, but for a map's, is answered with.
estimator::AccuracySummary blank_answer(const estimator::AccuracyQuestion&) { return {}; }
std::vector<estimator::KeptSeries> blank_answer(const estimator::KeptQuestion&) { return {}; }
std::vector<estimator::Confidence> blank_answer(const estimator::ConfidenceQuestion&) { return {}; }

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
    if (!read.steps.empty()) summaries_->check(read.question, runs_presumed(read, sources.recipe));
    RecipeTables files(sources.recipe);
    return std::visit([&](const auto& question) { return answer(read, question, files); },
                      read.question);
  }

 private:
  void save_chain(BinnedScan& scan, uint32_t scenario, uint32_t first_layer, uint32_t count,
                  CheckpointWriter& out) const {
    thread_local binned::ByStep<Bytes> counted;  // keeps its pages from one strip to the next
    const binned::StepSet steps((1u << count) - 1);
    scan.with_history(scenario, first_layer, steps, [&](const binned::History& history) {
      summaries_->count(history, steps, counted);
    });
    for (const Bytes& summary : std::span(counted).first(count)) {
      out.out().insert(out.out().end(), summary.begin(), summary.end());
      out.end_section();
    }
  }

  // Calls use(strip, chain, history) for each of those strips and chains.
  void for_each_history(const wire::Read& read, RecipeTables& files, BundleIndex bundle,
                        std::span<const uint32_t> strips, const AskedChains& chains,
                        auto use) const {
    if (strips.empty()) return;
    BinnedScan scan(owner_, read.shard, bundle, files, strips, summaries_->needs_run_ids());
    summaries_->check(read.question, scan.runs_by_scenario()[read.scenario]);
    for (const uint32_t strip : strips) {
      scan.next();
      for (const auto& asked : chains) {
        scan.with_history(
            read.scenario, asked.first, asked.second.steps,
            [&](const binned::History& history) { use(strip, asked.second, history); });
      }
    }
  }

  FieldAnswer answer(const wire::Read& read, const estimator::MapQuestion& question,
                     RecipeTables& files) const {
    StripMaps maps(owner_.layout(), read);
    const auto put = [&](uint32_t strip, const AskedChain& chain, const binned::History& history) {
      thread_local Bytes scratch;
      scratch.clear();
      summaries_->map(history, chain.steps, question, maps.cells_of(strip), scratch);
      const size_t bytes = maps.bytes_of(strip);
      QUORRA_CHECK(scratch.size() == chain.steps.count() * bytes);
      for (ByteView rest = scratch; const std::vector<size_t>& places : chain.places) {
        for (const size_t place : places) maps.put(strip, place, rest.first(bytes));
        if (!places.empty()) rest = rest.subspan(bytes);
      }
    };
    const std::vector<uint32_t> strips = maps.strips();
    for (const auto& [bundle, chains] : chains_asked(owner_, read))
      for_each_history(read, files, bundle, strips, chains, put);
    return maps.answer();
  }

  // Those that add anything to the answer at any of these steps.
  std::vector<uint32_t> strips_concerned(const wire::Read& read, BundleIndex bundle,
                                         const AskedChains& chains) const {
    const estimator::Slab slab =
        owner_.layout().slab(read.shard, owner_.bundles().slabs(bundle).front());
    std::vector<uint32_t> strips;
    for (uint32_t strip = 0; strip < binned::strips_in(slab.cells); ++strip) {
      const auto is_concerned = [&](const AskedChains::value_type& chain) {
        const binned::Strip whole = strip_of(slab, strip, chain.first);
        for (uint32_t step = 0; step < kChainSteps; ++step) {
          if (chain.second.steps[step] && summaries_->concerns(read.question, whole, step))
            return true;
        }
        return false;
      };
      if (std::ranges::any_of(chains, is_concerned)) strips.push_back(strip);
    }
    return strips;
  }

  FieldAnswer answer(const wire::Read& read, const auto& question, RecipeTables& files) const {
    std::vector answers(read.steps.size(), blank_answer(question));
    const auto add = [&](uint32_t, const AskedChain& chain, const binned::History& history) {
      for (uint32_t step = 0; step < kChainSteps; ++step) {
        if (!chain.steps[step] || !summaries_->concerns(read.question, history.strip, step))
          continue;
        for (const size_t place : chain.places[step])
          summaries_->add(history, step, question, answers[place]);
      }
    };
    for (const auto& [bundle, chains] : chains_asked(owner_, read))
      for_each_history(read, files, bundle, strips_concerned(read, bundle, chains), chains, add);
    Bytes bytes;
    std::vector<uint32_t> sizes;
    for (const auto& one : answers) {
      const size_t start = bytes.size();
      Encoder(bytes).put(one);
      if (bytes.size() > kLargestAnswer) throw UserError("the answer is too large; ask for less");
      sizes.push_back(static_cast<uint32_t>(bytes.size() - start));
    }
    return {Buffer::copy_of(bytes), std::move(sizes)};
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
