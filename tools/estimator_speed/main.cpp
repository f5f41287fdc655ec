// Times one thread of the estimator alone, over a whole study, and measures its codes. It makes the
// calls that a rank would. With the default sizes, neither the state nor the values fit in a cache.
#include <hwy/targets.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <deque>
#include <iostream>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>
#include <random>

#include "estimator/estimator.h"
#include "estimator/narrow.h"
#include "estimator/stated/promise.h"
#include "synthetic/ensemble.h"

namespace quorra {
namespace {

struct Options {
  std::string family = "normal";
  std::string target;
  std::string kind = "bracketed";
  double error = 0;
  bool float64 = false;
  bool moments = false;
  uint32_t inputs = 0;
  uint32_t runs = 4000;
  uint32_t until = UINT32_MAX;
  uint32_t batch = 1;
  uint32_t ahead = 23;
  double disorder = 0;
  uint32_t wet_percent = 100;
  uint32_t slab_cells = 10'496;  // as in Lockgate
  uint32_t slabs = 16;
  uint32_t copies = 8;
  uint64_t mesh_cells = 250'000;
  uint32_t steps = 20;
};

estimator::EstimatorSpec spec_of(const Options& options) {
  estimator::EstimatorSpec spec{.planned_runs = options.runs};
  if (options.kind == "compact") spec.kind = estimator::EstimatorKind::kCompact;
  if (options.error > 0) estimator::state_error(spec, options.error);
  spec.moments = options.moments || options.inputs > 0;
  for (uint32_t input = 0; input < options.inputs; ++input) {
    spec.inputs.emplace_back(
        [input](uint32_t run) { return estimator::Quantile(checksum(encode(run), input)); });
  }
  return spec;
}

double cpu_seconds(auto work) {
  const std::clock_t start = std::clock();
  work();
  return double(std::clock() - start) / CLOCKS_PER_SEC;
}

// One slab's staged runs, of which the first few are folded.
class Staged final : public estimator::RunSource {
 public:
  size_t folded() const override { return folding; }
  size_t size() const override { return runs.size(); }
  uint64_t id(size_t run) const override { return ids[run]; }
  const std::byte* values(size_t run, Bytes&) const override { return runs[run].data(); }

  std::deque<Buffer> runs;
  std::deque<uint64_t> ids;
  size_t folding = 0;
};

// Slabs from all over the mesh and all steps. Values take longer to draw than to fold, so each
// slab's are copied to several others, which have their rounds at other times.
class Trial {
 public:
  explicit Trial(const Options& options)
      : options_(options),
        precision_(options.float64 ? estimator::Precision::kFloat64
                                   : estimator::Precision::kFloat32),
        estimator_(estimator::make_estimator(spec_of(options), precision_)),
        ensemble_{
            .family = synthetic::Family(std::ranges::find(synthetic::kFamilyNames, options.family) -
                                        synthetic::kFamilyNames.begin()),
            .steps = options.steps,
            .cells = options.mesh_cells,
            .columns = synthetic::default_columns(options.mesh_cells)},
        parts_(size_t{options.slabs} * options.copies) {
    for (uint32_t i = 0; i < parts_.size(); ++i) {
      const uint64_t first =
          (options.mesh_cells - options.slab_cells) * (i % options.slabs) / options.slabs;
      parts_[i].slab = {first / estimator::kTileCells * estimator::kTileCells, options.slab_cells,
                        i};
    }
  }

  nlohmann::ordered_json run() {
    double fold = 0, settle = 0, replay = 0, code_bytes = 0, peak_bytes = 0;
    std::map<uint32_t, double> spent;  // by the first so many runs
    const uint32_t played = std::min(options_.runs, options_.until);
    for (uint32_t done = 0, runs; done < played; done += runs) {
      runs = std::min(options_.batch, played - done);
      while (parts_[0].staged.runs.size() < runs + options_.ahead) stage_next_run();
      for (uint32_t place = 0; place < runs; ++place) finish_a_run(place);
      fold += cpu_seconds([&] {
        for (Part& part : parts_) code_bytes += fold_part(part, runs);
      });
      settle += cpu_seconds([&] {
        for (Part& part : parts_) {
          if (!estimator_->should_settle(part.slab, part.state)) continue;
          part.state = estimator_->settle(part.slab, part.state);
        }
      });
      spent[done + runs] = fold + settle;
      peak_bytes = std::max(peak_bytes, held_bytes());
      if (done + runs == played || done + runs >= parts_[0].replayed.runs() + kReplayed) {
        for (const Part& part : originals()) {
          for (const auto& [count, codes] : part.log) log_checksum_ += checksum(codes.view());
        }
        replay += cpu_seconds([&] { replay_logs(); });
      }
    }
    const double series = double(parts_.size()) * options_.slab_cells;
    const double values = series * played;
    const auto [early_runs, early] = *spent.lower_bound(std::min(played, 100u));
    return {{"fold_ns_per_value", 1e9 * (fold + settle) / values},
            {"of_which_settling", 1e9 * settle / values},
            {"in_first_100_runs", 1e9 * early / (series * early_runs)},
            {"replay_ns_per_value", 1e9 * replay / values * options_.copies},
            {"code_bytes_per_value", code_bytes / values},
            {"map_ns_per_cell", 1e9 * cpu_seconds([&] { read_maps(1); }) / series},
            {"overview_ns_per_cell", 1e9 * cpu_seconds([&] { read_maps(8); }) / series},
            {"state_bytes_per_series", check_replays() / series * options_.copies},
            {"peak_held_bytes_per_series", peak_bytes / series},
            {"state_checksum", state_checksum_},
            {"log_checksum", log_checksum_}};
  }

 private:
  static constexpr uint32_t kReplayed = 200;  // runs at once, as in a rank

  struct Part {
    estimator::Slab slab;
    Staged staged;
    estimator::SlabState state, replayed;
    estimator::Foresight foresight;
    std::vector<estimator::CodedBatch> log;  // not of the copies
  };

  std::span<Part> originals() { return std::span(parts_).first(options_.slabs); }

  void stage_next_run() {
    std::vector<uint64_t> ids(options_.slab_cells);
    std::vector<double> sent(ids.size());
    for (size_t i = 0; Part & part : originals()) {
      std::iota(ids.begin(), ids.end(), part.slab.first_cell);
      ensemble_.generate(staged_runs_, 0, i * 7 % options_.steps, ids, sent.data());
      for (size_t cell = 0; cell < ids.size() && options_.wet_percent < 100; ++cell) {
        if ((ids[cell] * ids[cell] * 0x9e37'79b9'7f4a'7c15 >> 32) % 100 >= options_.wet_percent)
          sent[cell] = 0;
      }
      const Buffer values = Buffer::allocate(ids.size() * estimator::value_bytes(precision_));
      options_.float64 ? void(std::ranges::copy(sent, reinterpret_cast<double*>(values.data())))
                       : void(std::ranges::transform(sent, reinterpret_cast<float*>(values.data()),
                                                     estimator::narrow));
      for (size_t copy = i++; copy < parts_.size(); copy += options_.slabs) {
        if (spare_.empty()) spare_.push_back(Buffer::allocate_pooled(values.size()));
        std::copy_n(values.data(), values.size(), spare_.back().data());
        parts_[copy].staged.runs.push_back(std::move(spare_.back()));
        parts_[copy].staged.ids.push_back(staged_runs_);
        spare_.pop_back();
      }
    }
    ++staged_runs_;
  }

  // Brings the run that really takes this place forward, past some that were foreseen before it.
  void finish_a_run(size_t place) {
    const size_t passed =
        std::geometric_distribution<size_t>(1 / (1.000001 + options_.disorder))(random_);
    const size_t run = std::min(place + passed, parts_[0].staged.size() - 1);
    const auto bring = [&](auto& list) {
      std::rotate(list.begin() + place, list.begin() + run, list.begin() + run + 1);
    };
    for (Part& part : parts_) bring(part.staged.runs), bring(part.staged.ids);
  }

  size_t fold_part(Part& part, uint32_t runs) {
    codes_.clear();
    part.staged.folding = runs;
    part.state = estimator_->fold(part.slab, part.state, part.staged, part.foresight, codes_);
    std::move(part.staged.runs.begin(), part.staged.runs.begin() + runs, back_inserter(spare_));
    part.staged.runs.erase(part.staged.runs.begin(), part.staged.runs.begin() + runs);
    part.staged.ids.erase(part.staged.ids.begin(), part.staged.ids.begin() + runs);
    if (part.slab.step < options_.slabs) part.log.push_back({runs, Buffer::copy_of(codes_)});
    return codes_.size();
  }

  // The states, their backlogs and the codes of runs that were classified ahead, but not the
  // sketches' notes.
  double held_bytes() const {
    double bytes = 0;
    for (const Part& part : parts_) {
      const estimator::Settled& settled = part.state.settled();
      bytes += settled.keys.size() + settled.counts.size() + settled.escapes.size() +
               part.state.backlog_bytes();
      for (const auto& run : part.foresight.runs) bytes += run.coded.size();
    }
    return bytes;
  }

  void replay_logs() {
    for (Part& part : originals()) {
      part.replayed = estimator_->replay(part.slab, part.replayed, std::exchange(part.log, {}));
    }
  }

  // Returns the size of the states.
  double check_replays() {
    double bytes = 0;
    for (const Part& part : originals()) {
      Bytes folded, replayed;
      estimator_->save(part.slab, part.state, folded);
      estimator_->save(part.slab, part.replayed, replayed);
      QUORRA_CHECK(folded == replayed);
      bytes += folded.size();
      state_checksum_ ^= checksum(folded);
    }
    return bytes;
  }

  void read_maps(uint32_t stride) const {
    estimator::MapQuestion question{
        .planes = {estimator::Plane::kEstimate}, .end_cell = options_.mesh_cells, .stride = stride};
    for (const double percentile : estimator::EstimatorSpec().percentiles) {
      question.statistics.push_back({estimator::Statistic::Kind::kPercentile, percentile});
    }
    Bytes maps;
    for (const Part& part : parts_) {
      maps.clear();
      estimator_->answer(part.slab, part.state, {{question}}, maps);
    }
  }

  Options options_;
  estimator::Precision precision_;
  std::unique_ptr<const estimator::Estimator> estimator_;
  synthetic::Ensemble ensemble_;
  std::vector<Part> parts_;
  std::vector<Buffer> spare_;  // for values
  Bytes codes_;
  uint64_t staged_runs_ = 0;
  std::mt19937_64 random_;
  uint64_t state_checksum_ = 0, log_checksum_ = 0;  // show whether a change has kept the bits
};

}  // namespace
}  // namespace quorra

int main(int argc, char** argv) {
  quorra::Options options;
  CLI::App app("Times one thread of the estimator alone, over a whole study.");
  app.option_defaults()->always_capture_default();
  app.add_option("--family", options.family)->check(CLI::IsMember(quorra::synthetic::kFamilyNames));
  app.add_option("--target", options.target, "AVX3, AVX2, ...; by default the best");
  app.add_option("--kind", options.kind)->check(CLI::IsMember({"bracketed", "compact"}));
  app.add_option("--error", options.error, "a stated error, in place of --kind");
  app.add_flag("--float64", options.float64);
  app.add_flag("--moments", options.moments);
  app.add_option("--inputs", options.inputs, "of the sensitivity");
  app.add_option("--runs", options.runs);
  app.add_option("--until", options.until, "plays only the study's first runs");
  app.add_option("--batch", options.batch, "runs in each epoch");
  app.add_option("--ahead", options.ahead, "runs that are staged beyond the epoch's");
  app.add_option("--disorder", options.disorder,
                 "how many foreseen runs each overtakes, on average")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--wet-percent", options.wet_percent,
                 "the other cells, which are scattered, stay 0");
  app.add_option("--slab-cells", options.slab_cells);
  app.add_option("--slabs", options.slabs, "with values of their own");
  app.add_option("--copies", options.copies, "of each of those");
  app.add_option("--mesh-cells", options.mesh_cells);
  CLI11_PARSE(app, argc, argv);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    if (options.target == hwy::TargetName(target)) hwy::SetSupportedTargetsForTest(target);
  }
  std::cout << quorra::Trial(options).run() << "\n";
}
